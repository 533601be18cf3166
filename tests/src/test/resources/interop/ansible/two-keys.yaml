- hosts: all
  gather_facts: false
  connection: latchkey.tokens.network_cli
  vars:
    ansible_network_os: cisco.ios.ios
    ansible_network_cli_ssh_type: paramiko
  tasks:
    - &first
      ansible.netcommon.cli_command:
        command: show version
    - &second
      <<: *first
      vars:
        latchkey_key: "{{ other_key }}"
    - *first
    - ansible.builtin.meta: reset_connection
    - *second
