# Alert rules for Latchkey's servers. docs/monitoring.md says what to do about each.
groups:
  - name: latchkey
    rules:
      - alert: LatchkeyRegionCut
        expr: max by (region) (latchkey_state{state="cut"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} is cut off. It serves, but learns of no new revocation."

      # The freshest server speaks for the region: one that has just started reports the ceiling.
      - alert: LatchkeyCeilingNear
        expr: >-
          min by (region) (latchkey_confirmation_age_seconds / latchkey_staleness_ceiling_seconds)
          > 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} is over half way to the ceiling, where it refuses everything."

      - alert: LatchkeyServerRefusing
        expr: latchkey_state{state=~"unsure|stale"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is {{ $labels.state }}, and refuses logins and commands."

      - alert: LatchkeyMemberWaiting
        expr: max by (member) (latchkey_member_state{state="waiting"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} does not vote yet. 'latchkey status' says what it waits for."

      - alert: LatchkeyDirectoryWaitsWithNoMajority
        expr: >-
          max by (member) (latchkey_member_state{member=~".+-directory", state="waiting"} == 1
          and on (instance) latchkey_state{state=~"cut|stale"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.member }} waits, and the directory has no majority without it. After a power loss, see 'latchkey vouch'."

      - alert: LatchkeyMemberUnreachable
        expr: min by (member) (latchkey_member_state{state="unreachable"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} answers no server of its region."

      - alert: LatchkeyUpgradeDue
        expr: min(latchkey_level_supported) > max(latchkey_level_committed)
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "The new release's features stay off until an admin runs 'latchkey upgrade'."

      - alert: LatchkeyTokenReuse
        expr: increase(latchkey_redemptions_total{outcome="already_used"}[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refused a token's second use. Its audit log says whose."

      - alert: LatchkeyDisconnectFailed
        expr: sum by (instance) (increase(latchkey_disconnects_total{outcome!="ok"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A revoked RADIUS shell may still be open. See 'latchkey logins --unstoppable'."
