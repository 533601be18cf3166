- hosts: all
  gather_facts: false
  connection: latchkey.tokens.ssh
  tasks:
    - ansible.builtin.ping:
    - ansible.builtin.copy:
        content: "for {{ inventory_hostname }}"
        dest: ~/copied
    - ansible.builtin.command: cp copied to-fetch
    - ansible.builtin.fetch:
        src: ~/to-fetch
        dest: "{{ lookup('env', 'HOME') }}/fetched/{{ inventory_hostname }}"
        flat: true
