# Ansible evaluates the lookup again for each task, so each task has a token of its own. Use only
# tasks that connect once, as `raw` does: a second connection would repeat the token, and be refused.
# It needs sshpass, and a sign-in: run `latchkey login`, or set LATCHKEY_SERVERS, _CA and _KEY.
#
#   ansible-playbook -i core-1, playbook.yaml
- name: Read from devices
  hosts: all
  gather_facts: false
  vars:
    # On most switches the name has a tag that belongs to the sign-in. The command keeps its
    # sign-in, so the name from one lookup fits the token from the other.
    ansible_user: "{{ (lookup('pipe', 'latchkey token --json ' ~ (inventory_hostname | quote)) | from_json).user }}"
    ansible_password: "{{ lookup('pipe', 'latchkey token ' ~ (inventory_hostname | quote)) }}"
    ansible_ssh_args: -o ControlPath=none -o PubkeyAuthentication=no
  tasks:
    - name: Show the version
      ansible.builtin.raw: show version
      changed_when: false

    - name: Show the clock
      ansible.builtin.raw: show clock
      changed_when: false
