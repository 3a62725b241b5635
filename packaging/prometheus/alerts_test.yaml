# Run with `promtool test rules`.
rule_files: [alerts.yaml]
evaluation_interval: 10s

tests:
  - name: a healthy deployment raises no alert
    interval: 10s
    input_series:
      - {series: 'spillway_origin_quorum{node="origin-1"}', values: 1x60}
      - {series: 'spillway_origin_recovered{node="origin-1"}', values: 1x60}
      - {series: 'spillway_origin_recovered{node="origin-2"}', values: 1x60}
      - {series: 'spillway_origin_recovered{node="origin-3"}', values: 1x60}
      - {series: 'spillway_origin_lost_files{node="origin-1"}', values: 0x60}
      - {series: 'spillway_origin_free_bytes{node="origin-1"}', values: 1000x60}
      - {series: 'spillway_relay_fetch_attempts_total{node="edge-1", result="corrupt"}', values: 0x60}
      - {series: 'spillway_relay_confirmation_age_seconds{node="edge-1"}', values: 0.5x60}
      - {series: 'spillway_edge_viewers{node="edge-1", region="west"}', values: 90x60}
      - {series: 'spillway_edge_max_viewers{node="edge-1", region="west"}', values: 100x60}
      - {series: 'spillway_edge_max_viewers{node="edge-2", region="west"}', values: 100x60}
      - {series: 'spillway_edge_skipped_segments_total{region="west"}', values: 0+1x60}
      - {series: 'spillway_edge_transfers_total{region="west", result="complete"}', values: 0+1000x60}
      - {series: 'spillway_steering_joins_total{region="west", outcome="refused"}', values: 0x60}
      - {series: 'up{node="steering-1", role="steering", region="west"}', values: 1x60}
      - {series: 'spillway_node_last_reload_failed{node="edge-1"}', values: 0x60}
      - {series: 'spillway_node_certificate_expiry_timestamp_seconds{node="edge-1"}', values: 60000000x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []

  - name: each fault raises its alert
    interval: 10s
    input_series:
      - {series: 'spillway_origin_quorum{node="origin-1"}', values: 0x60}
      - {series: 'spillway_origin_recovered{node="origin-1"}', values: 0x60}
      - {series: 'spillway_origin_recovered{node="origin-2"}', values: 1x60}
      - {series: 'spillway_origin_recovered{node="origin-3"}', values: 1x60}
      - {series: 'spillway_origin_lost_files{node="origin-1"}', values: 2x60}
      - {series: 'spillway_origin_free_bytes{node="origin-1"}', values: 1000-10x60}
      - {series: 'spillway_relay_fetch_attempts_total{node="edge-1", result="corrupt"}', values: 0+1x60}
      - {series: 'spillway_relay_confirmation_age_seconds{node="edge-1"}', values: 0+10x60}
      - {series: 'spillway_edge_viewers{node="edge-1", region="west"}', values: 101x60}
      - {series: 'spillway_edge_max_viewers{node="edge-1", region="west"}', values: 100x60}
      - {series: 'spillway_edge_max_viewers{node="edge-2", region="west"}', values: 100x60}
      - {series: 'spillway_edge_skipped_segments_total{region="west"}', values: 0+20x60}
      - {series: 'spillway_edge_transfers_total{region="west", result="complete"}', values: 0+1000x60}
      - {series: 'spillway_steering_joins_total{region="west", outcome="refused"}', values: 0+100x60}
      - {series: 'up{node="steering-1", role="steering", region="west"}', values: 0x60}
      - {series: 'spillway_node_last_reload_failed{node="edge-1"}', values: 1x60}
      - {series: 'spillway_node_certificate_expiry_timestamp_seconds{node="edge-1"}', values: 86400x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="SpillwayOriginHasNoQuorum"}', value: 1}
          - {labels: '{alertname="SpillwayOriginReplicaIsMissing"}', value: 1}
          - {labels: '{alertname="SpillwaySegmentsAreLost"}', value: 1}
          - {labels: '{alertname="SpillwayOriginDiskIsFilling"}', value: 1}
          - {labels: '{alertname="SpillwaySegmentsFailTheirDigest"}', value: 1}
          - {labels: '{alertname="SpillwayEdgeIsOverItsCap"}', value: 1}
          - {labels: '{alertname="SpillwayViewersAreRefused"}', value: 1}
          - {labels: '{alertname="SpillwayRegionCannotAbsorbAnEdgeFailure"}', value: 1}
          - {labels: '{alertname="SpillwayRegionHasNoSteering"}', value: 1}
          - {labels: '{alertname="SpillwayViewersSkipSegments"}', value: 1}
          - {labels: '{alertname="SpillwayTimelineIsStale"}', value: 1}
          - {labels: '{alertname="SpillwayNodeIsDown"}', value: 1}
          - {labels: '{alertname="SpillwayReloadFailed"}', value: 1}
          - {labels: '{alertname="SpillwayCertificateExpires"}', value: 1}
