# Alert rules for Latchkey's servers. docs/monitoring.md says what to do about each.
groups:
  - name: latchkey
    rules:
      # Regions stay current while the directory's members answer, even if they can write nothing.
      - alert: LatchkeyCannotRevoke
        expr: min(latchkey_cannot_revoke) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No revocation can be saved through any server. 'latchkey status' shows the directory's members."

      - alert: LatchkeyLocalLockHeld
        expr: max by (region) (latchkey_state{state="current"} * ignoring (region, state) group_left latchkey_local_locks) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} has a local lock that the directory will not save. 'latchkey status' lists it."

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

      - alert: LatchkeyMemberUnwell
        expr: max by (member) (latchkey_member_unwell) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} is unwell, so its group has no member to spare. 'latchkey status' says why."

      - alert: LatchkeyNamesDoNotResolve
        expr: max by (process) (latchkey_unresolved_names) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} cannot look up some host names, and uses their last addresses."

      - alert: LatchkeyCertificateExpiring
        expr: min by (process) (latchkey_certificate_expiry_timestamp_seconds) - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.process }} expires within 21 days. 'latchkey status' says which."

      - alert: LatchkeyUpgradeDue
        expr: min(latchkey_level_supported) > max(latchkey_level_committed)
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "The new release's features stay off until an admin runs 'latchkey upgrade'."

      - alert: LatchkeyExportBehind
        expr: latchkey_export_lag_seconds > 300
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is over 5 minutes behind with {{ $labels.sink }}. It keeps the records, and its log says why."

      # A cut hides a server from Prometheus, so these three also count what it shows on its return.
      - alert: LatchkeyEmergencySignIn
        expr: |
          sum by (region) (
            (latchkey_emergency_sign_ins_total{outcome="ok"} unless latchkey_emergency_sign_ins_total{outcome="ok"} offset 15m)
            or increase(latchkey_emergency_sign_ins_total{outcome="ok"}[15m])
          ) > 0
        labels: {severity: critical}
        annotations:
          summary: "Somebody signed in to {{ $labels.region }} by SSH key. See 'latchkey audit --event emergency_sign_in'."

      - alert: LatchkeyEmergencySignInRefused
        expr: |
          sum by (region) (
            (latchkey_emergency_sign_ins_total{outcome="refused"} unless latchkey_emergency_sign_ins_total{outcome="refused"} offset 15m)
            or increase(latchkey_emergency_sign_ins_total{outcome="refused"}[15m])
          ) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} refused a sign-in by SSH key. See 'latchkey audit --event emergency_sign_in'."

      - alert: LatchkeyExtensionRequested
        expr: |
          sum by (region) (
            (latchkey_extension_requests_total{state=~"waiting|extended"} unless latchkey_extension_requests_total{state=~"waiting|extended"} offset 15m)
            or increase(latchkey_extension_requests_total{state=~"waiting|extended"}[15m])
          ) > 0
        labels: {severity: critical}
        annotations:
          summary: "Somebody asked to extend {{ $labels.region }} past the ceiling. See 'latchkey audit --event extend'."

      - alert: LatchkeyExtended
        expr: max by (region) (latchkey_extension_left_seconds) > 0
        labels: {severity: critical}
        annotations:
          summary: "Emergency grants work in {{ $labels.region }} past the ceiling, though it learns of no revocation."

      - alert: LatchkeyExtensionEnding
        expr: max by (region) (latchkey_extension_left_seconds) > 0 < 900
        labels: {severity: warning}
        annotations:
          summary: "The extension of {{ $labels.region }} ends within 15 minutes. Two people can extend it again."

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

      - alert: LatchkeyAuditFull
        expr: latchkey_audit_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no room for audit records, and refuses new sign-ins, tokens and changes."

      - alert: LatchkeyAuditDiskLow
        expr: latchkey_audit_low == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An audit disk in the region of {{ $labels.instance }} is full or nearly so."

      - alert: LatchkeyAuditDiskFilling
        expr: min by (process) (latchkey_audit_until_full_seconds) < 24 * 3600
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The audit disk of {{ $labels.process }} will be full in {{ $value | humanizeDuration }}."

      - alert: LatchkeyAuditDiskBad
        expr: latchkey_audit_own_disk_bad == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The audit disk of {{ $labels.instance }} is full, failing or slow."

      - alert: LatchkeyAuditFileDamaged
        expr: max by (process) (latchkey_audit_damaged_files) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} has found a damaged audit file. Its disk is failing, or somebody changed the file."

      - alert: LatchkeyEventsUnrecorded
        expr: increase(latchkey_audit_unrecorded_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} could not keep some audit records. Its log says why."

      - alert: LatchkeyAuditCopiesOwed
        expr: latchkey_audit_copies_owed > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Some audit records of {{ $labels.instance }} have had only one copy for 15 minutes."

      - alert: LatchkeyRequestsSlow
        expr: histogram_quantile(0.99, rate(latchkey_wait_seconds_bucket[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "At {{ $labels.instance }}, over 1% of {{ $labels.request }} requests wait more than a second."

      - alert: LatchkeyCommitsSlow
        expr: >-
          histogram_quantile(0.5, sum by (member, le) (rate(latchkey_member_commit_seconds_bucket[5m])))
          > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} keeps taking over half a second to commit."

      - alert: LatchkeySyncsSlow
        expr: >-
          histogram_quantile(0.5, sum by (member, le) (rate(latchkey_member_sync_seconds_bucket[5m])))
          > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} keeps taking over 250 ms to write its log."

      - alert: LatchkeyPacketsDropped
        expr: rate(latchkey_dropped_packets_total[5m]) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps dropping {{ $labels.protocol }} packets. Its log says whose, and why."
