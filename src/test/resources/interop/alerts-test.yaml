# For 'promtool test rules': each alert fires on its fault, and a brief one raises none.
rule_files: [../../../../deploy/prometheus/alerts.yaml]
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
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="LatchkeyRegionCut"}', value: 1}
          - {labels: '{alertname="LatchkeyCeilingNear"}', value: 1}
          - {labels: '{alertname="LatchkeyServerRefusing"}', value: 1}
          - {labels: '{alertname="LatchkeyMemberWaiting"}', value: 1}
          - {labels: '{alertname="LatchkeyDirectoryWaitsWithNoMajority"}', value: 1}
          - {labels: '{alertname="LatchkeyMemberUnreachable"}', value: 1}
          - {labels: '{alertname="LatchkeyTokenReuse"}', value: 1}
          - {labels: '{alertname="LatchkeyDisconnectFailed"}', value: 1}

  - name: restarts and ordinary traffic
    interval: 1m
    input_series:
      - {series: 'latchkey_state{instance="a",region="west",state="cut"}', values: 0 1 0x4}
      - {series: 'latchkey_state{instance="b",region="west",state="unsure"}', values: 0 1 0x4}
      - {series: 'latchkey_confirmation_age_seconds{instance="a",region="west"}', values: 0.2x6}
      - {series: 'latchkey_confirmation_age_seconds{instance="b",region="west"}', values: 14400x6}
      - {series: 'latchkey_staleness_ceiling_seconds{instance="a",region="west"}', values: 14400x6}
      - {series: 'latchkey_staleness_ceiling_seconds{instance="b",region="west"}', values: 14400x6}
      - {series: 'latchkey_member_state{instance="a",member="west-directory",state="waiting"}', values: 0 1 1 0x3}
      - {series: 'latchkey_redemptions_total{instance="a",outcome="ok"}', values: 0+100x6}
      - {series: 'latchkey_redemptions_total{instance="a",outcome="already_used"}', values: 3 3 0x4}
      - {series: 'latchkey_disconnects_total{instance="a",outcome="ok"}', values: 0+1x6}
    promql_expr_test:
      - expr: count(max_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 5m
        exp_samples: []
