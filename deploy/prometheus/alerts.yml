# Add this file to `rule_files`, and scrape the `metrics_address` of every node of one cluster.
# Every control node counts every event, so the rules take the maximum over them.
groups:
  - name: splice-clients
    rules:
      - alert: SpliceStateLost
        # The count is stored, so a restarted node starts from 0 and jumps to it. `increase` would count that.
        expr: max(max_over_time(splice_control_takeovers_total[1m])) - min_over_time(max(max_over_time(splice_control_takeovers_total[1m]))[10m:5s]) > 0
        labels: { severity: critical }
        annotations:
          summary: Services restarted empty, after a failure, a restart or a forced move.
          description: "`splice audit` names them. `--replicas 1` keeps a service through the loss of its host."
      - alert: SpliceMassResets
        expr: sum(increase(splice_gateway_closes_total{reason=~"takeover|connect_timeout|unknown_tunnel|gateway_lost"}[5m])) > 100
        labels: { severity: critical }
        annotations:
          summary: The cluster reset over 100 clients in 5 minutes.
          description: The gateways' logs name each client and the reason.
      # A gateway that crashes cannot count its resets. The second case is one that restarts between two scrapes.
      # Its subquery outlasts `for` at a scrape interval of up to a minute.
      # Control knows of a drain that ended after the gateway's last scrape.
      - alert: SpliceGatewayLostClients
        expr: |
          (
            (last_over_time(splice_gateway_connections[5m]) > 100 and on (instance) up == 0)
            or last_over_time((
              splice_gateway_connections offset 2m > 100
              and min_over_time(splice_gateway_connections[2m]) < splice_gateway_connections offset 2m / 2
              and resets(splice_gateway_worker_busy_seconds_total[2m]) > 0
              and max_over_time(splice_gateway_predecessors[2m]) == 0
              and sum_over_time(splice_gateway_draining[2m]) <= 1
            )[2m:15s])
          ) unless on (instance) (
            last_over_time(splice_node_info[5m]) and on (name) last_over_time(splice_control_gateway_drained[5m])
          )
        # The leader may be scraped after the gateway.
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Gateway {{ $labels.instance }} failed while it had clients.
      - alert: SpliceProtocolFault
        expr: sum(increase(splice_gateway_closes_total{reason=~"offset_mismatch|link_protocol"}[10m])) > 0
        labels: { severity: critical }
        annotations:
          summary: A gateway and an instance disagreed, and reset a stream rather than alter it.
      - alert: SpliceServiceUnavailable
        expr: max(splice_control_unavailable_services) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Services cannot serve clients.
          description: "`splice status` names what they wait for."
      - alert: SpliceServiceUnprotected
        expr: max(splice_control_unprotected_services) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Services have no replica in sync, and would not survive the loss of their host.
          description: "`splice status` names them, and the reason."
      - alert: SpliceSlowMoves
        expr: histogram_quantile(0.99, sum by (le) (rate(splice_gateway_stall_seconds_bucket[10m]))) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The p99 stall of moves is above 250 ms.

  - name: splice-cluster
    rules:
      - alert: SpliceNoControlNode
        expr: absent(splice_control_has_quorum)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No control node answers. Traffic flows, but no move, failover or takeover can start.
      - alert: SpliceNoQuorum
        expr: max(splice_control_has_quorum) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The control nodes have no quorum. Traffic flows, but no move, failover or takeover can start.
      - alert: SpliceCriticalProblem
        expr: max(splice_control_critical_problems) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "`splice status` lists a critical problem."
      - alert: SpliceReshuffleHalted
        expr: max(splice_control_policy_halted) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The reshuffle policy has halted, so private addresses no longer change.
          description: "`splice status` has the reason. Setting the policy again resumes it."
      - alert: SpliceGatewayMapStale
        expr: splice_gateway_map_stale == 1 and on () max(splice_control_has_quorum) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Gateway {{ $labels.instance }} is cut off from control.
      - alert: SpliceReloadRefused
        expr: splice_config_reload_failed == 1 or splice_gateway_invalid_public_certificates > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refused a new configuration or certificate. Its log has the reason."
      # A node renews its certificate of 90 days after 30.
      - alert: SpliceCertificateExpiring
        expr: splice_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has failed to renew its cluster certificate."
      - alert: SplicePublicCertificateExpiring
        expr: (splice_gateway_public_certificate_expiry_timestamp_seconds > 0) - time() < 7 * 86400
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A certificate that gateway {{ $labels.instance }} shows to clients expires within 7 days.
