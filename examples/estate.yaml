# Policy for a small network. Try it: latchkey apply --dry-run --lab DIR examples/estate.yaml
roles:
  # Sees the state of every platform, but no configuration, which holds secrets.
  - name: viewer
    privilege: 1
    rules:
      - deny: show (run|start|conf|derived|tech|archive|file|checkpoint|system rollback).*
      - deny: display (current|saved|conf|this|diag).*
      - &look
        permit: (show|display|ping|traceroute|tracert|exit|quit|logout)( .*)?
      - &terminal
        permit: terminal (length|width|pager|monitor|no monitor|dont-ask|exec prompt)( .*)?
      - &junos-terminal
        permit: set cli (screen-length|screen-width|complete-on-space) .*
      - &no-paging
        permit: screen-length 0 temporary|screen-width [0-9]+|no page
      - &sros-terminal
        permit: (//)?environment (no more|more false|console width [0-9]+|command-completion space false)
      # Linux asks about each program of a pipeline. These take a pattern or a count, and no file.
      - permit: 'grep( -[iv]+)* [^ -][^ ]*|(head|tail)( -n)?( -?[0-9]+)?|wc( -l)?'
  # Reads configurations too. At privilege 15 it could write them over NETCONF on IOS-XE.
  - name: backup
    privilege: 5
    rules:
      - *look
      - *terminal
      - *junos-terminal
      - *no-paging
      - *sros-terminal
      - permit: admin (display-config|show configuration)( .*)?
      - permit: more system:running-config|file (type|show) (bootlog\.txt|config\.dbg)
  # Does anything but restart or wipe a device.
  - name: maintainer
    privilege: 15
    rules:
      - deny: (admin )?(reload|erase|write erase|format|hw-module .*reload)( .*)?
      - deny: request (system|vmhost) (reboot|halt|power-off|zeroize)( .*)?
      - deny: ((fast|warm|soft)-)?reboot( .*)?|(systemctl )?(halt|poweroff|reboot)( .*)?
      - deny: (sudo shutdown|shutdown now|config reload|reset-factory)( .*)?|shutdown -.*
      - deny: (admin|schedule) reboot( .*)?|boot system( primary| secondary)?
      - deny: (reset (saved|factory)-configuration|configure factory-default|clear configure all)( .*)?
      - permit: .*

grants:
  - name: noc-sees-everything
    principal_groups: [noc]
    device_groups: ["*"]
    role: viewer
  - name: backups-read-everything
    principal_groups: [backups]
    device_groups: ["*"]
    role: backup
  - name: backbone-runs-the-core
    principal_groups: [backbone]
    device_groups: [core]
    role: maintainer

principals:
  - name: alice
    kind: engineer
    groups: [noc, backbone]
  - name: config-backup
    kind: job
    groups: [backups]
