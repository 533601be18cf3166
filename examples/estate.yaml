# Policy for a small network. Try it: latchkey apply --dry-run --lab DIR examples/estate.yaml
roles:
  - name: viewer
    privilege: 1
    rules:
      - deny: show running-config( .*)?
      - permit: (show|ping|traceroute|terminal|exit)( .*)?
  - name: maintainer
    privilege: 15
    rules:
      - deny: (reload|erase)( .*)?
      - permit: .*

grants:
  - name: noc-sees-everything
    principal_groups: [noc]
    device_groups: ["*"]
    role: viewer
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
    groups: [noc]
