- hosts: all
  gather_facts: false
  connection: latchkey.tokens.network_cli
  vars:
    ansible_network_os: cisco.ios.ios
    ansible_network_cli_ssh_type: paramiko
    home: "{{ lookup('env', 'HOME') }}"
  tasks:
    - cisco.ios.ios_command:
        commands: show version
    - cisco.ios.ios_config:
        lines: ip domain name lab.example
    - name: Compare and then copy, with a login for each
      ansible.netcommon.net_put:
        src: "{{ home }}/image"
        dest: flash:image
    - name: Shorten the idle time-out
      cisco.ios.ios_command:
        commands: show version
      vars:
        ansible_connect_timeout: 5
    - name: Wait for it
      ansible.builtin.raw: while [ -n "$(ls ~/.ansible/pc)" ]; do sleep 0.1; done
      connection: local
    - cisco.ios.ios_command:
        commands: show running-config
      register: shown
      failed_when: "'ip domain name lab.example' not in shown.stdout[0]"
