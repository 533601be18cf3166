- hosts: all
  gather_facts: false
  connection: latchkey.tokens.ssh
  vars:
    latchkey_device: "{{ inventory_hostname_short }}"
    ansible_user: nobody
  tasks:
    - ansible.builtin.raw: show version
      vars:
        ansible_ssh_args: -o ControlMaster=auto -o ControlPersist=1s
    - name: Wait for the idle time-out
      ansible.builtin.raw: while [ -n "$(ls ~/.ansible/cp)" ]; do sleep 0.1; done
      delegate_to: localhost
    - ansible.builtin.ping:
    - ansible.builtin.meta: reset_connection
    - ansible.builtin.ping:
