# Each connection mints a token of its own. This needs the collection in clients/ansible, and a
# sign-in: run `latchkey login`, or set LATCHKEY_SERVERS, LATCHKEY_CA and LATCHKEY_KEY.
#
#   ansible-playbook -i core-1, playbook.yaml
- name: Read from devices
  hosts: all
  gather_facts: false
  connection: latchkey.tokens.ssh
  tasks:
    - name: Show the version
      ansible.builtin.raw: show version
      changed_when: false

    - name: Show the clock
      ansible.builtin.raw: show clock
      changed_when: false
