# For 'promtool test rules': each alert fires on its fault, and a brief one raises none.
rule_files: [../../../../../deploy/prometheus/alerts.yaml]
evaluation_interval: 1m
tests:
  - name: faults that last
    interval: 1m
    input_series:
      - {series: 'latchkey_state{instance="a",region="west",state="cut"}', values: 0 1x5}
      - {series: 'latchkey_state{instance="b",region="east",state="unsure"}', values: 0 1x5}
      - {series: 'latchkey_confirmation_age_seconds{instance="a",region="west"}', values: 7100+60x6}
      - {series: 'latchkey_staleness_ceiling_seconds{instance="a",region="west"}', values: 14400x6}
      - {series: 'latchkey_member_state{instance="a",member="west-directory",state="waiting"}', values: 0 1x5}
      - {series: 'latchkey_member_state{instance="a",member="n",state="unreachable"}', values: 0 1x5}
      - {series: 'latchkey_redemptions_total{instance="a",outcome="already_used"}', values: 0 1x5}
      - {series: 'latchkey_disconnects_total{instance="a",outcome="nak"}', values: 0 1x5}
      - {series: 'latchkey_cannot_revoke{instance="a"}', values: 0 1x5}
      - {series: 'latchkey_state{instance="c",region="central",state="current"}', values: 1x6}
      - {series: 'latchkey_local_locks{instance="c"}', values: 1x6}
      - {series: 'latchkey_audit_damaged_files{instance="a",process="n"}', values: 0 1x5}
      - {series: 'latchkey_member_unwell{instance="a",member="n"}', values: 0 1x5}
      - {series: 'latchkey_export_lag_seconds{instance="a",sink="kafka"}', values: 290+60x6}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="LatchkeyRegionCut"}', value: 1}
          - {labels: '{alertname="LatchkeyCannotRevoke"}', value: 1}
          - {labels: '{alertname="LatchkeyLocalLockHeld"}', value: 1}
          - {labels: '{alertname="LatchkeyMemberUnwell"}', value: 1}
          - {labels: '{alertname="LatchkeyCeilingNear"}', value: 1}
          - {labels: '{alertname="LatchkeyServerRefusing"}', value: 1}
          - {labels: '{alertname="LatchkeyMemberWaiting"}', value: 1}
          - {labels: '{alertname="LatchkeyDirectoryWaitsWithNoMajority"}', value: 1}
          - {labels: '{alertname="LatchkeyMemberUnreachable"}', value: 1}
          - {labels: '{alertname="LatchkeyExportBehind"}', value: 1}
          - {labels: '{alertname="LatchkeyAuditFileDamaged"}', value: 1}
          - {labels: '{alertname="LatchkeyTokenReuse"}', value: 1}
          - {labels: '{alertname="LatchkeyDisconnectFailed"}', value: 1}

  - name: an emergency, step by step
    interval: 1m
    input_series:
      - {series: 'latchkey_emergency_sign_ins_total{instance="a",region="west",outcome="refused"}', values: 0x19 1x80}
      - {series: 'latchkey_emergency_sign_ins_total{instance="a",region="west",outcome="ok"}', values: 0x21 1x78}
      - {series: 'latchkey_extension_requests_total{instance="a",region="west",state="waiting"}', values: 0x39 1x60}
      - {series: 'latchkey_extension_requests_total{instance="a",region="west",state="extended"}', values: 0x41 1x58}
      - {series: 'latchkey_extension_left_seconds{instance="a",region="west"}', values: 0x41 2400-60x40 0x17}
      - {series: 'latchkey_extension_left_seconds{instance="b",region="west"}', values: 0x100}
    promql_expr_test:
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples: []
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 21m
        exp_samples:
          - {labels: '{alertname="LatchkeyEmergencySignInRefused",region="west"}', value: 1}
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 23m
        exp_samples:
          - {labels: '{alertname="LatchkeyEmergencySignInRefused",region="west"}', value: 1}
          - {labels: '{alertname="LatchkeyEmergencySignIn",region="west"}', value: 1}
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 41m
        exp_samples:
          - {labels: '{alertname="LatchkeyExtensionRequested",region="west"}', value: 1}
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="LatchkeyExtended",region="west"}', value: 1}
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 75m
        exp_samples:
          - {labels: '{alertname="LatchkeyExtended",region="west"}', value: 1}
          - {labels: '{alertname="LatchkeyExtensionEnding",region="west"}', value: 1}
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 85m
        exp_samples: []

  - name: an emergency that the cut hid
    interval: 1m
    input_series:
      - {series: 'latchkey_emergency_sign_ins_total{instance="a",region="west",outcome="ok"}', values: 0x10 _x60 2x30}
      - {series: 'latchkey_extension_requests_total{instance="a",region="west",state="extended"}', values: 0x10 _x60 1x30}
    promql_expr_test:
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 73m
        exp_samples:
          - {labels: '{alertname="LatchkeyEmergencySignIn",region="west"}', value: 1}
          - {labels: '{alertname="LatchkeyExtensionRequested",region="west"}', value: 1}
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 95m
        exp_samples: []

  - name: restarts and ordinary traffic
    interval: 1m
    input_series:
      - {series: 'latchkey_state{instance="a",region="west",state="cut"}', values: 0 1 0x4}
      - {series: 'latchkey_state{instance="b",region="west",state="unsure"}', values: 0 1 0x4}
      - {series: 'latchkey_cannot_revoke{instance="a"}', values: 0 1 0x4}
      - {series: 'latchkey_cannot_revoke{instance="b"}', values: 1x6}
      - {series: 'latchkey_member_unwell{instance="a",member="n"}', values: 0 1 1 0x3}
      - {series: 'latchkey_confirmation_age_seconds{instance="a",region="west"}', values: 0.2x6}
      - {series: 'latchkey_confirmation_age_seconds{instance="b",region="west"}', values: 14400x6}
      - {series: 'latchkey_staleness_ceiling_seconds{instance="a",region="west"}', values: 14400x6}
      - {series: 'latchkey_staleness_ceiling_seconds{instance="b",region="west"}', values: 14400x6}
      - {series: 'latchkey_member_state{instance="a",member="west-directory",state="waiting"}', values: 0 1 1 0x3}
      - {series: 'latchkey_redemptions_total{instance="a",outcome="ok"}', values: 0+100x6}
      - {series: 'latchkey_redemptions_total{instance="a",outcome="already_used"}', values: 3 3 0x4}
      - {series: 'latchkey_disconnects_total{instance="a",outcome="ok"}', values: 0+1x6}
      - {series: 'latchkey_export_lag_seconds{instance="a",sink="kafka"}', values: 2 60 120 2x3}
    promql_expr_test:
      - expr: count(max_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 5m
        exp_samples: []

  - name: disks and waits that stay bad
    interval: 1m
    input_series:
      - {series: 'latchkey_audit_full{instance="a"}', values: 1x40}
      - {series: 'latchkey_audit_low{instance="a"}', values: 1x40}
      - {series: 'latchkey_audit_until_full_seconds{instance="a",process="a"}', values: 7200x40}
      - {series: 'latchkey_audit_own_disk_bad{instance="a"}', values: 1x40}
      - {series: 'latchkey_audit_unrecorded_total{instance="a"}', values: 0+1x40}
      - {series: 'latchkey_audit_copies_owed{instance="a"}', values: 9x40}
      - {series: 'latchkey_wait_seconds_bucket{instance="a",request="login",le="1.0"}', values: 0+2x40}
      - {series: 'latchkey_wait_seconds_bucket{instance="a",request="login",le="2.0"}', values: 0+12x40}
      - {series: 'latchkey_wait_seconds_bucket{instance="a",request="login",le="+Inf"}', values: 0+12x40}
      - {series: 'latchkey_member_commit_seconds_bucket{instance="a",member="m",le="0.5"}', values: 0+2x40}
      - {series: 'latchkey_member_commit_seconds_bucket{instance="a",member="m",le="2.0"}', values: 0+12x40}
      - {series: 'latchkey_member_commit_seconds_bucket{instance="a",member="m",le="+Inf"}', values: 0+12x40}
      - {series: 'latchkey_member_sync_seconds_bucket{instance="a",member="m",le="0.25"}', values: 0+2x40}
      - {series: 'latchkey_member_sync_seconds_bucket{instance="a",member="m",le="2.0"}', values: 0+12x40}
      - {series: 'latchkey_member_sync_seconds_bucket{instance="a",member="m",le="+Inf"}', values: 0+12x40}
      - {series: 'latchkey_dropped_packets_total{instance="a",protocol="radius"}', values: 0+60x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="LatchkeyAuditFull"}', value: 1}
          - {labels: '{alertname="LatchkeyAuditDiskLow"}', value: 1}
          - {labels: '{alertname="LatchkeyAuditDiskFilling"}', value: 1}
          - {labels: '{alertname="LatchkeyAuditDiskBad"}', value: 1}
          - {labels: '{alertname="LatchkeyEventsUnrecorded"}', value: 1}
          - {labels: '{alertname="LatchkeyAuditCopiesOwed"}', value: 1}
          - {labels: '{alertname="LatchkeyRequestsSlow"}', value: 1}
          - {labels: '{alertname="LatchkeyCommitsSlow"}', value: 1}
          - {labels: '{alertname="LatchkeySyncsSlow"}', value: 1}
          - {labels: '{alertname="LatchkeyPacketsDropped"}', value: 1}

  - name: disks and waits that are bad for a moment
    interval: 1m
    input_series:
      - {series: 'latchkey_audit_full{instance="a"}', values: 0x40}
      - {series: 'latchkey_audit_low{instance="a"}', values: 0 1 1 0x37}
      - {series: 'latchkey_audit_until_full_seconds{instance="a",process="a"}', values: 7200x10 +Inf +Inf 900000x27}
      - {series: 'latchkey_audit_own_disk_bad{instance="a"}', values: 0 1 1 0x37}
      - {series: 'latchkey_audit_unrecorded_total{instance="a"}', values: 3x40}
      - {series: 'latchkey_audit_copies_owed{instance="a"}', values: 9x10 0 9x10 0x18}
      - {series: 'latchkey_wait_seconds_bucket{instance="a",request="login",le="1.0"}', values: 0+1000x40}
      - {series: 'latchkey_wait_seconds_bucket{instance="a",request="login",le="2.0"}', values: 0+1001x40}
      - {series: 'latchkey_wait_seconds_bucket{instance="a",request="login",le="+Inf"}', values: 0+1001x40}
      - {series: 'latchkey_member_commit_seconds_bucket{instance="a",member="m",le="0.5"}', values: 0+1000x40}
      - {series: 'latchkey_member_commit_seconds_bucket{instance="a",member="m",le="2.0"}', values: 0+1001x40}
      - {series: 'latchkey_member_commit_seconds_bucket{instance="a",member="m",le="+Inf"}', values: 0+1001x40}
      - {series: 'latchkey_member_sync_seconds_bucket{instance="a",member="m",le="0.25"}', values: 0+1000x40}
      - {series: 'latchkey_member_sync_seconds_bucket{instance="a",member="m",le="2.0"}', values: 0+1001x40}
      - {series: 'latchkey_member_sync_seconds_bucket{instance="a",member="m",le="+Inf"}', values: 0+1001x40}
      - {series: 'latchkey_dropped_packets_total{instance="a",protocol="radius"}', values: 0+1x40}
    promql_expr_test:
      - expr: count(max_over_time(ALERTS{alertstate="firing"}[40m]))
        eval_time: 35m
        exp_samples: []

  - name: names and certificates
    interval: 1m
    input_series:
      - {series: 'latchkey_unresolved_names{instance="a",process="bad"}', values: 2x10}
      - {series: 'latchkey_unresolved_names{instance="a",process="good"}', values: 0x7 1 1 1}
      - {series: 'latchkey_certificate_expiry_timestamp_seconds{instance="a",process="bad"}', values: 1728000x10}
      - {series: 'latchkey_certificate_expiry_timestamp_seconds{instance="a",process="good"}', values: 1900800x10}
    promql_expr_test:
      - expr: count by (alertname, process) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="LatchkeyNamesDoNotResolve",process="bad"}', value: 1}
          - {labels: '{alertname="LatchkeyCertificateExpiring",process="bad"}', value: 1}
