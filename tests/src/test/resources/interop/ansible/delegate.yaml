- hosts: host-0
  gather_facts: false
  connection: latchkey.tokens.ssh
  tasks:
    - ansible.builtin.ping:
      delegate_to: "{{ item }}"
      loop: [host-1, alias]
