# An invented platform, a device of it, and a role that adds to its replies.
# Try it: latchkey apply --dry-run --lab DIR examples/platform.yaml
platforms:
  - name: acme-os
    title: Acme OS
    line: shared
    longest_user_name: 24
    services: [acme-cli]
    start_commands: [session opened]
    stop_commands: [session closed*]
    grammar:
      traits: [chains, redirects]
      filters:
        - name: only
        - {name: top, arguments: " [0-9]+"}
      writers: [keep]
    replies:
      - tacacs: [acme-level=$privilege]
        radius: [{vendor: 32473, type: 1, number: $privilege}]
      - privilege: 15
        tacacs: [acme-mode*full]

devices:
  - {name: acme-1, address: 127.251.0.1, platform: acme-os, region: west, groups: [acme], secret: only-for-this-example}

roles:
  - name: acme-viewer
    privilege: 3
    rules:
      - permit: list( .*)?
    attributes:
      - platform: acme-os
        tacacs: [acme-view=ports]
        radius: [{vendor: 32473, type: 2, text: ports}]

grants:
  - {name: noc-sees-acme, principal_groups: [noc], device_groups: [acme], role: acme-viewer}
