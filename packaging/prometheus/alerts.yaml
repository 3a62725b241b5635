# Alert rules for what viewers see, for the five promises and for node health. They need the target labels
# node, role and region, which `spillway config --prometheus-targets` provides.
groups:
  # The dashboard's alarms have the same thresholds.
  - name: spillway-viewers
    rules:
      - alert: SpillwayChannelIsOffAir
        expr: >
          min by (region, channel) (spillway_channel_newest_segment_age_seconds
            - spillway_channel_target_duration_seconds - clamp_min(spillway_channel_target_duration_seconds, 1)) > 0
          and on (channel) sum by (channel) (spillway_playback_viewers) > 0
        labels: {severity: critical}
        annotations: {summary: "No new segment of {{ $labels.channel }} reaches {{ $labels.region }}. Its viewers freeze."}
      - alert: SpillwayUnwatchedChannelIsOffAir
        expr: >
          min by (channel) (spillway_channel_newest_segment_age_seconds
            - spillway_channel_target_duration_seconds - clamp_min(spillway_channel_target_duration_seconds, 1)) > 0
          and min by (channel) (spillway_channel_newest_segment_age_seconds) < 3600
          unless sum by (channel) (spillway_playback_viewers) > 0
        labels: {severity: warning}
        annotations: {summary: "No new segment of {{ $labels.channel }} arrives. It has no viewers, or they have given up."}
      - alert: SpillwayViewersAreFrozen
        expr: >
          sum by (region, channel, player) (spillway_playback_frozen_viewers)
            >= clamp_min(0.05 * sum by (region, channel, player) (spillway_playback_viewers), 3)
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} {{ $labels.player }} viewers of {{ $labels.channel }} in {{ $labels.region }} are frozen."}
      - alert: SpillwayViewersFindNoEdge
        expr: sum by (region) (rate(spillway_playback_detached_seconds_total[15s])) >= 3
        labels: {severity: critical}
        annotations: {summary: "Viewers in {{ $labels.region }} have lost their edge, and no other has room."}
      - alert: SpillwayDemandExceedsCapacity
        expr: >
          0.85 * sum by (region) (spillway_edge_demand_bits_per_second)
            > sum by (region) (spillway_edge_capacity_bits_per_second unless on (node) spillway_node_ready == 0)
        for: 15s
        labels: {severity: warning}
        annotations: {summary: "Viewers in {{ $labels.region }} get lower renditions, because the edges lack capacity."}
      - alert: SpillwayViewersOfAnEdgeAreFrozen
        expr: >
          sum by (region, node) (spillway_playback_frozen_viewers) >= clamp_min(0.5 * sum by (region, node) (spillway_playback_viewers), 3)
          unless on (region) sum by (region) (spillway_playback_frozen_viewers) >= 0.05 * sum by (region) (spillway_playback_viewers)
        labels: {severity: critical}
        annotations: {summary: "Most viewers of {{ $labels.node }} are frozen."}
      - alert: SpillwayViewersStall
        expr: >
          sum by (region, player) (rate(spillway_playback_stall_seconds_total[1m]))
            > 0.01 * sum by (region, player) (rate(spillway_playback_watch_seconds_total[1m]))
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.player }} viewers in {{ $labels.region }} stall for more than 1% of their time."}
      - alert: SpillwayPlaybackStartsSlowly
        expr: >
          histogram_quantile(0.99, sum by (region, player, le) (rate(spillway_playback_start_seconds_bucket[1m]))) > 5
          and sum by (region, player) (increase(spillway_playback_start_seconds_count[1m])) >= 20
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "1% of {{ $labels.player }} viewers in {{ $labels.region }} wait more than 5 s for playback."}
      - alert: SpillwayEdgeReportsAreMissing
        expr: min by (region) (sum by (region, node) (spillway_steering_edges{state=~"silent|unreachable"})) > 0
        for: 5s
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} edges in {{ $labels.region }} do not report. The dashboard's totals are incomplete."}

  - name: spillway-promises
    rules:
      # A segment is saved on 2 of 3 replicas and survives any single crash.
      - alert: SpillwayOriginHasNoQuorum
        expr: (sum(spillway_origin_quorum) or vector(0)) == 0
        for: 10s
        labels: {severity: critical, promise: durability}
        annotations:
          summary: >-
            No origin replica has a quorum. New segments wait in the publisher's spool.
            Start the absent replicas, or see `spillway recover --without NAME`.
      - alert: SpillwayOriginIsWaiting
        expr: (sum(spillway_origin_recovered) or vector(0)) == 0
        for: 10s
        labels: {severity: critical, promise: durability}
        annotations:
          summary: >-
            Publishing and replay are down. Start the absent replica, which `spillway status origin` names,
            or run `spillway recover --without NAME`.
      - alert: SpillwayOriginReplicaIsMissing
        expr: (sum(spillway_origin_recovered) or vector(0)) < 3
        for: 1m
        labels: {severity: warning, promise: durability}
        annotations: {summary: Fewer than 3 origin replicas are active.}
      - alert: SpillwaySegmentsAreLost
        expr: spillway_origin_lost_files > 0 or spillway_origin_lost_entries > 0
        labels: {severity: critical, promise: durability}
        annotations: {summary: "{{ $labels.node }} needs saved segments that no replica has."}
      - alert: SpillwayEncoderIsRefused
        expr: increase(spillway_ingest_conflicts_total[1m]) > 0
        labels: {severity: critical, promise: durability}
        annotations: {summary: "A publisher refuses an encoder of {{ $labels.channel }}. Give each encoder its own directory @ID."}
      - alert: SpillwaySegmentsAreUnplaced
        expr: increase(spillway_ingest_unplaced_files_total[5m]) > 0
        labels: {severity: warning, promise: durability}
        annotations: {summary: "A publisher has accepted segments of {{ $labels.channel }} that viewers do not get. Its /status names the cause."}
      - alert: SpillwayChannelHasMissedMedia
        expr: max by (channel) (spillway_origin_missed_seconds) > 0
        labels: {severity: warning, promise: durability}
        annotations: {summary: "The replay of {{ $labels.channel }} lacks media that arrived too late. Play {{ $labels.channel }}.missed before it expires."}
      - alert: SpillwayOriginHasArchivedData
        expr: spillway_origin_archived_logs > 0
        labels: {severity: warning, promise: durability}
        annotations: {summary: "{{ $labels.node }} has set aside a log that its peers do not share."}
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
        expr: >
          sum by (region) (rate(spillway_playback_retry_seconds_total[15s])) >= 0.5
          or sum by (region) (rate(spillway_playback_refusals_total[15s])) > 1
            and sum by (region) (rate(spillway_playback_refusals_total[15s])) > sum by (region) (rate(spillway_edge_joins_total[15s]))
        labels: {severity: critical, promise: cap}
        annotations: {summary: "Viewers in {{ $labels.region }} are told to retry."}

      # The viewers of a dead edge resume within 5 seconds.
      - alert: SpillwayRegionCannotAbsorbAnEdgeFailure
        expr: >
          sum by (region) (spillway_edge_viewers)
            > sum by (region) (spillway_edge_max_viewers unless on (node) spillway_node_ready == 0)
            - max by (region) (spillway_edge_max_viewers unless on (node) spillway_node_ready == 0)
          or sum by (region) (spillway_edge_floor_bits_per_second)
            > sum by (region) (spillway_edge_capacity_bits_per_second unless on (node) spillway_node_ready == 0)
            - max by (region) (spillway_edge_capacity_bits_per_second unless on (node) spillway_node_ready == 0)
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
      - alert: SpillwayNodeIsNotReady
        expr: spillway_node_ready{role!="edge"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} is not ready. `spillway status` says why."}
      - alert: SpillwayServiceAddressIsUnprotected
        expr: spillway_node_service_address_fenced + spillway_node_service_address_unprotected > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} lacks its service address, or too few machines answer to take it over."}
      - alert: SpillwayNodeRestarted
        expr: changes(process_start_time_seconds{role=~"origin|shield|steering|edge"}[5m]) > 0
        labels: {severity: info}
        annotations: {summary: "{{ $labels.node }} has restarted. Unless you restarted it, read its log."}
      - alert: SpillwaySessionRecordsAreDropped
        expr: increase(spillway_edge_dropped_session_records_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} drops session records, because its log is blocked."}
      - alert: SpillwayReloadFailed
        expr: spillway_node_last_reload_failed == 1 or spillway_node_geoip_database_invalid == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} rejected its configuration, secrets or GeoIP database and may not start again."}
      - alert: SpillwayCertificateExpires
        expr: spillway_node_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.node }} expires within 30 days."}
      - alert: SpillwayCertificateExpires
        expr: spillway_node_viewer_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning, certificate: viewer}
        annotations: {summary: "The viewer.crt of {{ $labels.node }} expires within 30 days, and HTTPS viewers then cannot connect."}
