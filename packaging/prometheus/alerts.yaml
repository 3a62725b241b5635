# Alert rules for the five promises and for node health. They need the target labels node, role and region,
# which `spillway config --prometheus-targets` provides.
groups:
  - name: spillway-promises
    rules:
      # A segment is saved on 2 of 3 replicas and survives any single crash.
      - alert: SpillwayOriginHasNoQuorum
        expr: (sum(spillway_origin_quorum) or vector(0)) == 0
        for: 10s
        labels: {severity: critical, promise: durability}
        annotations: {summary: No origin replica has a quorum. New segments wait in the publisher's spool.}
      - alert: SpillwayOriginReplicaIsMissing
        expr: (sum(spillway_origin_recovered) or vector(0)) < 3
        for: 1m
        labels: {severity: warning, promise: durability}
        annotations: {summary: Fewer than 3 origin replicas are active. Do not restart another one.}
      - alert: SpillwaySegmentsAreLost
        expr: spillway_origin_lost_files > 0
        labels: {severity: critical, promise: durability}
        annotations: {summary: "{{ $labels.node }} needs saved segments that no replica has."}
      - alert: SpillwayOriginDiskIsFilling
        expr: predict_linear(spillway_origin_free_bytes[10m], 1800) < 0
        for: 5m
        labels: {severity: warning, promise: durability}
        annotations: {summary: "The disk of {{ $labels.node }} will be full within 30 minutes."}

      # Every delivered segment is identical to the origin's copy.
      - alert: SpillwaySegmentsFailTheirDigest
        expr: >
          increase(spillway_origin_damaged_files_total[5m]) > 0
          or increase(spillway_relay_fetch_attempts_total{result="corrupt"}[5m]) > 0
          or increase(spillway_edge_transfers_total{result="corrupt"}[5m]) > 10
        labels: {severity: warning, promise: integrity}
        annotations: {summary: "Segments fail their digest at {{ $labels.node }} and are fetched again."}

      # No edge admits viewers beyond its cap.
      - alert: SpillwayEdgeIsOverItsCap
        expr: >
          spillway_edge_viewers > spillway_edge_max_viewers
          or spillway_edge_floor_bits_per_second > spillway_edge_capacity_bits_per_second
        for: 15s
        labels: {severity: critical, promise: cap}
        annotations: {summary: "{{ $labels.node }} has more viewers than its limits allow."}
      - alert: SpillwayViewersAreRefused
        expr: sum by (region) (rate(spillway_steering_joins_total{outcome=~"refused|shed"}[30s])) > 1
        for: 15s
        labels: {severity: critical, promise: cap}
        annotations: {summary: "Viewers in {{ $labels.region }} are told to retry."}

      # The viewers of a dead edge resume within 5 seconds.
      - alert: SpillwayRegionCannotAbsorbAnEdgeFailure
        expr: >
          sum by (region) (spillway_edge_viewers)
            > sum by (region) (spillway_edge_max_viewers) - max by (region) (spillway_edge_max_viewers)
          or sum by (region) (spillway_edge_floor_bits_per_second)
            > sum by (region) (spillway_edge_capacity_bits_per_second) - max by (region) (spillway_edge_capacity_bits_per_second)
        for: 30s
        labels: {severity: warning, promise: failover}
        annotations: {summary: "The viewers in {{ $labels.region }} would not fit without its largest edge."}
      - alert: SpillwayRegionHasNoSteering
        expr: sum by (region) (up{role="steering"}) == 0
        for: 10s
        labels: {severity: critical, promise: failover}
        annotations: {summary: "No steering node in {{ $labels.region }} responds."}

      # A viewer trails the live point by at most 3 segments, or is jumped forward.
      - alert: SpillwayViewersSkipSegments
        expr: >
          sum by (region) (rate(spillway_edge_skipped_segments_total[1m]))
            > 0.01 * sum by (region) (rate(spillway_edge_transfers_total{result="complete"}[1m]))
        for: 1m
        labels: {severity: warning, promise: live_lag}
        annotations: {summary: "Viewers in {{ $labels.region }} jump over more than 1% of segments."}
      - alert: SpillwayTimelineIsStale
        expr: spillway_relay_confirmation_age_seconds > 6
        for: 10s
        labels: {severity: critical, promise: live_lag}
        annotations: {summary: "{{ $labels.node }} is cut off from the origin's timeline."}

  - name: spillway-nodes
    rules:
      - alert: SpillwayNodeIsDown
        expr: up{role=~"origin|shield|steering|edge"} == 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} does not respond."}
      - alert: SpillwayReloadFailed
        expr: spillway_node_last_reload_failed == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} rejected its configuration or secrets and may not start again."}
      - alert: SpillwayCertificateExpires
        expr: spillway_node_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.node }} expires within 30 days."}
