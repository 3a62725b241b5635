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
      - {series: 'spillway_channel_newest_segment_age_seconds{region="west", channel="final"}', values: 2.5x60}
      - {series: 'spillway_channel_target_duration_seconds{region="west", channel="final"}', values: 2x60}
      - {series: 'spillway_playback_viewers{node="edge-1", region="west", channel="final", player="hls"}', values: 90x60}
      - {series: 'spillway_playback_frozen_viewers{node="edge-1", region="west", channel="final", player="hls"}', values: 2x60}
      - {series: 'spillway_playback_viewers{node="edge-2", region="west", channel="other", player="hls"}', values: 9000x60}
      - {series: 'spillway_playback_watch_seconds_total{node="edge-1", region="west", channel="final", player="hls"}', values: 0+900x60}
      - {series: 'spillway_playback_stall_seconds_total{node="edge-1", region="west", channel="final", player="hls"}', values: 0+1x60}
      - {series: 'spillway_playback_start_seconds_bucket{region="west", player="hls", le="3.2"}', values: 0+100x60}
      - {series: 'spillway_playback_start_seconds_bucket{region="west", player="hls", le="12.8"}', values: 0+100x60}
      - {series: 'spillway_playback_start_seconds_bucket{region="west", player="hls", le="+Inf"}', values: 0+100x60}
      - {series: 'spillway_playback_start_seconds_count{region="west", player="hls"}', values: 0+100x60}
      - {series: 'spillway_playback_retry_seconds_total{region="west"}', values: 0x60}
      - {series: 'spillway_steering_edges{node="steering-1", region="west", state="silent"}', values: 1x60}
      - {series: 'spillway_steering_edges{node="steering-2", region="west", state="silent"}', values: 0x60}
      - {series: 'spillway_origin_archived_logs{node="origin-1"}', values: 0x60}
      - {series: 'spillway_node_ready{node="shield-1", role="shield"}', values: 1x60}
      - {series: 'process_start_time_seconds{node="edge-1", role="edge"}', values: 1x60}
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
      - {series: 'spillway_origin_missed_seconds{node="origin-1", channel="final"}', values: 4x60}
      - {series: 'spillway_origin_free_bytes{node="origin-1"}', values: 1000-10x60}
      - {series: 'spillway_relay_fetch_attempts_total{node="edge-1", result="corrupt"}', values: 0+1x60}
      - {series: 'spillway_relay_confirmation_age_seconds{node="edge-1"}', values: 0+10x60}
      - {series: 'spillway_edge_viewers{node="edge-1", region="west"}', values: 101x60}
      - {series: 'spillway_edge_max_viewers{node="edge-1", region="west"}', values: 100x60}
      - {series: 'spillway_edge_max_viewers{node="edge-2", region="west"}', values: 100x60}
      - {series: 'spillway_edge_skipped_segments_total{region="west"}', values: 0+20x60}
      - {series: 'spillway_edge_transfers_total{region="west", result="complete"}', values: 0+1000x60}
      - {series: 'spillway_channel_newest_segment_age_seconds{region="west", channel="final"}', values: 5x60}
      - {series: 'spillway_channel_target_duration_seconds{region="west", channel="final"}', values: 2x60}
      - {series: 'spillway_playback_viewers{node="edge-1", region="west", channel="final", player="hls"}', values: 90x60}
      - {series: 'spillway_playback_frozen_viewers{node="edge-1", region="west", channel="final", player="hls"}', values: 80x60}
      - {series: 'spillway_playback_viewers{node="edge-2", region="west", channel="other", player="hls"}', values: 9000x60}
      - {series: 'spillway_playback_watch_seconds_total{node="edge-1", region="west", channel="final", player="hls"}', values: 0+900x60}
      - {series: 'spillway_playback_stall_seconds_total{node="edge-1", region="west", channel="final", player="hls"}', values: 0+800x60}
      - {series: 'spillway_playback_start_seconds_bucket{region="west", player="hls", le="3.2"}', values: 0+50x60}
      - {series: 'spillway_playback_start_seconds_bucket{region="west", player="hls", le="12.8"}', values: 0+100x60}
      - {series: 'spillway_playback_start_seconds_bucket{region="west", player="hls", le="+Inf"}', values: 0+100x60}
      - {series: 'spillway_playback_start_seconds_count{region="west", player="hls"}', values: 0+100x60}
      - {series: 'spillway_playback_retry_seconds_total{region="west"}', values: 0+100x60}
      - {series: 'spillway_steering_edges{node="steering-1", region="west", state="silent"}', values: 1x60}
      - {series: 'spillway_steering_edges{node="steering-2", region="west", state="silent"}', values: 1x60}
      - {series: 'spillway_origin_archived_logs{node="origin-1"}', values: 1x60}
      - {series: 'spillway_node_ready{node="shield-1", role="shield"}', values: 0x60}
      - {series: 'process_start_time_seconds{node="edge-1", role="edge"}', values: 1x50 500x10}
      - {series: 'up{node="steering-1", role="steering", region="west"}', values: 0x60}
      - {series: 'spillway_node_last_reload_failed{node="edge-1"}', values: 1x60}
      - {series: 'spillway_edge_dropped_session_records_total{node="edge-1"}', values: 0+1x60}
      - {series: 'spillway_node_certificate_expiry_timestamp_seconds{node="edge-1"}', values: 86400x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="SpillwayOriginHasNoQuorum"}', value: 1}
          - {labels: '{alertname="SpillwayOriginReplicaIsMissing"}', value: 1}
          - {labels: '{alertname="SpillwaySegmentsAreLost"}', value: 1}
          - {labels: '{alertname="SpillwayChannelHasMissedMedia"}', value: 1}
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
          - {labels: '{alertname="SpillwaySessionRecordsAreDropped"}', value: 1}
          - {labels: '{alertname="SpillwayCertificateExpires"}', value: 1}
          - {labels: '{alertname="SpillwayChannelIsOffAir"}', value: 1}
          - {labels: '{alertname="SpillwayViewersAreFrozen"}', value: 1}
          - {labels: '{alertname="SpillwayViewersOfAnEdgeAreFrozen"}', value: 1}
          - {labels: '{alertname="SpillwayViewersStall"}', value: 1}
          - {labels: '{alertname="SpillwayPlaybackStartsSlowly"}', value: 1}
          - {labels: '{alertname="SpillwayEdgeReportsAreMissing"}', value: 1}
          - {labels: '{alertname="SpillwayOriginHasArchivedData"}', value: 1}
          - {labels: '{alertname="SpillwayNodeIsNotReady"}', value: 1}
          - {labels: '{alertname="SpillwayNodeRestarted"}', value: 1}

  - name: replicas that all wait for a peer raise an alert
    interval: 10s
    input_series:
      - {series: 'spillway_origin_recovered{node="origin-1"}', values: 0x6}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SpillwayOriginIsWaiting", alertstate="firing"})
        eval_time: 30s
        exp_samples: [{labels: '{}', value: 1}]

  - name: a drained edge adds no capacity
    interval: 10s
    input_series:
      - {series: 'spillway_node_ready{node="edge-1", region="west"}', values: 0x6}
      - {series: 'spillway_edge_capacity_bits_per_second{node="edge-1", region="west"}', values: 100x6}
      - {series: 'spillway_edge_capacity_bits_per_second{node="edge-2", region="west"}', values: 100x6}
      - {series: 'spillway_edge_demand_bits_per_second{node="edge-2", region="west"}', values: 150x6}
      - {series: 'spillway_edge_floor_bits_per_second{node="edge-2", region="west"}', values: 20x6}
    promql_expr_test:
      - expr: count(ALERTS{alertname=~"SpillwayDemandExceedsCapacity|SpillwayRegionCannotAbsorbAnEdgeFailure", alertstate="firing"})
        eval_time: 40s
        exp_samples: [{labels: '{}', value: 2}]

  - name: a publisher refuses one encoder, and cannot place another's segments
    interval: 10s
    input_series:
      - {series: 'spillway_ingest_conflicts_total{channel="first"}', values: 0+5x6}
      - {series: 'spillway_ingest_conflicts_total{channel="second"}', values: 0x6}
      - {series: 'spillway_ingest_unplaced_files_total{channel="second"}', values: 0 1x5}
    promql_expr_test:
      - expr: count by (alertname, channel) (ALERTS{channel!=""})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="SpillwayEncoderIsRefused", channel="first"}', value: 1}
          - {labels: '{alertname="SpillwaySegmentsAreUnplaced", channel="second"}', value: 1}

  - name: an expiring viewer certificate
    interval: 10s
    input_series:
      - {series: 'spillway_node_viewer_certificate_expiry_timestamp_seconds{node="edge-1"}', values: 172800x60}
      - {series: 'spillway_node_viewer_certificate_expiry_timestamp_seconds{node="edge-2"}', values: 60000000x60}
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertname="SpillwayCertificateExpires", alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{node="edge-1"}', value: 1}

  - name: a channel without viewers is off air
    interval: 10s
    input_series:
      - {series: 'spillway_channel_newest_segment_age_seconds{channel="second"}', values: 0+10x400}
      - {series: 'spillway_channel_target_duration_seconds{channel="second"}', values: 2x400}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{channel="second"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="SpillwayUnwatchedChannelIsOffAir"}', value: 1}
      - expr: ALERTS{channel="second"}
        eval_time: 62m
        exp_samples: []

  - name: a fenced or unprotected service address raises an alert
    interval: 10s
    input_series:
      - {series: 'spillway_node_service_address_fenced{node="edge-1"}', values: 1x12}
      - {series: 'spillway_node_service_address_unprotected{node="edge-1"}', values: 0x12}
      - {series: 'spillway_node_service_address_fenced{node="edge-2"}', values: 0x12}
      - {series: 'spillway_node_service_address_unprotected{node="edge-2"}', values: 1x12}
      - {series: 'spillway_node_service_address_fenced{node="edge-3"}', values: 0x12}
      - {series: 'spillway_node_service_address_unprotected{node="edge-3"}', values: 0x12}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SpillwayServiceAddressIsUnprotected", alertstate="firing"})
        eval_time: 90s
        exp_samples: [{labels: '{}', value: 2}]
