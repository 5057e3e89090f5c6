# Cases for `promtool test rules` that a live cluster cannot reach in a test's time.
rule_files: [../deploy/prometheus/alerts.yml]
evaluation_interval: 15s
tests:
  - name: a control node restarts, and jumps to the stored count of takeovers
    interval: 15s
    input_series:
      - { series: 'splice_control_takeovers_total{instance="1"}', values: "7x10 stale 0 7x20 8x60" }
      - { series: 'splice_control_has_quorum{instance="1"}', values: "1x100" }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 8m, exp_samples: [] }
      - expr: count by (alertname, alertstate) (ALERTS)
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="SpliceStateLost",alertstate="firing"}', value: 1 }]
      - { expr: ALERTS, eval_time: 22m, exp_samples: [] }

  - name: gateways restart between two scrapes, after a crash, a drain and an upgrade
    interval: 15s
    input_series:
      - { series: splice_control_has_quorum, values: "1x20" }
      - { series: 'splice_gateway_connections{instance="crash"}', values: "5000x11 40x8" }
      - { series: 'splice_gateway_connections{instance="drain"}', values: "5000x8 3000 1000 0x9" }
      - { series: 'splice_gateway_connections{instance="upgrade"}', values: "5000x11 1500x8" }
      - { series: 'splice_gateway_draining{instance="crash"}', values: "0x11 1 0x7" }
      - { series: 'splice_gateway_draining{instance="drain"}', values: "0x8 1x2 0x8" }
      - { series: 'splice_gateway_draining{instance="upgrade"}', values: "0x20" }
      - { series: 'splice_gateway_predecessors{instance="crash"}', values: "0x20" }
      - { series: 'splice_gateway_predecessors{instance="drain"}', values: "0x20" }
      - { series: 'splice_gateway_predecessors{instance="upgrade"}', values: "0x11 1x8" }
      - { series: 'splice_gateway_worker_busy_seconds_total{instance="crash"}', values: "9+1x11 0+1x8" }
      - { series: 'splice_gateway_worker_busy_seconds_total{instance="drain"}', values: "9+1x11 0+1x8" }
      - { series: 'splice_gateway_worker_busy_seconds_total{instance="upgrade"}', values: "9+1x11 0+1x8" }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m15s
        exp_samples: [{ labels: '{alertname="SpliceGatewayLostClients",instance="crash"}', value: 1 }]

  - name: a gateway restarts between two scrapes that are a minute apart
    interval: 1m
    input_series:
      - { series: splice_control_has_quorum, values: "1x12" }
      - { series: 'splice_gateway_connections{instance="crash"}', values: "5000x5 40 3000 5000x4" }
      - { series: 'splice_gateway_draining{instance="crash"}', values: "0x12" }
      - { series: 'splice_gateway_predecessors{instance="crash"}', values: "0x12" }
      - { series: 'splice_gateway_worker_busy_seconds_total{instance="crash"}', values: "9+1x5 0+1x6" }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{ labels: '{alertname="SpliceGatewayLostClients",instance="crash"}', value: 1 }]

  - name: gateways vanish between two scrapes, after a crash and after a whole drain
    interval: 15s
    input_series:
      - { series: splice_control_has_quorum, values: "1x20" }
      - { series: 'splice_control_gateway_drained{name="b"}', values: "_x10 1x10" }
      - { series: 'splice_node_info{instance="crash",name="a"}', values: "1x8 stale" }
      - { series: 'splice_node_info{instance="drain",name="b"}', values: "1x8 stale" }
      - { series: 'splice_gateway_connections{instance="crash"}', values: "5000x8 stale" }
      - { series: 'splice_gateway_connections{instance="drain"}', values: "5000x8 stale" }
      - { series: 'up{instance="crash"}', values: "1x8 0x11" }
      - { series: 'up{instance="drain"}', values: "1x8 0x11" }
    promql_expr_test:
      - expr: count by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[5m]))
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="SpliceGatewayLostClients",instance="crash"}', value: 1 }]

  - name: lasting conditions fire, and a rebuild after a move does not
    interval: 15s
    input_series:
      - { series: splice_control_has_quorum, values: "1x50 0x10" }
      - { series: splice_control_unprotected_services, values: "0 3 0 1 1 0x40 2x15" }
      - { series: 'splice_certificate_expiry_timestamp_seconds{instance="old"}', values: "86400x60" }
      - { series: 'splice_certificate_expiry_timestamp_seconds{instance="new"}', values: "7776000x60" }
      - { series: splice_gateway_public_certificate_expiry_timestamp_seconds, values: "0x60" }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 1m, exp_samples: [] }
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="SpliceCertificateExpiring",instance="old"}', value: 1 }
          - { labels: '{alertname="SpliceNoQuorum"}', value: 1 }
          - { labels: '{alertname="SpliceServiceUnprotected"}', value: 1 }
