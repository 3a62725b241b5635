# An upgrade during a match: every node gets SIGTERM and is started again, one at a time.
# Expected: no violation, and stall_ratio under 0.0005.
seed: 1
duration: 110s

regions:
  - name: city
    shields: 3
    edges:
      - {count: 6, capacity: 2500Mbps, max_viewers: 625}

channels:
  - name: final
    renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps]
    segment_size_factor: 80%..120%

links:
  - {name: fiber, share: 45%, bandwidth: 50Mbps..300Mbps, rtt: 5ms..20ms, jitter: 1ms, queue_depth: 30ms}
  - {name: broadband, share: 35%, bandwidth: 8Mbps..50Mbps, rtt: 15ms..40ms, jitter: 3ms, loss: 0%..0.5%}
  - name: mobile
    share: 20%
    bandwidth: 3Mbps..20Mbps
    rtt: 30ms..80ms
    jitter: 10ms
    loss: 1.5%..7.5%
    burst_loss: {time_fraction: 0.5%, mean_duration: 20ms}
    queue_depth: 200ms

audience:
  - viewers: {0s: 1500}
    mean_session_duration: 2m

faults:
  - {at: 5s, action: rolling_restart, role: origin, duration: 15s}
  - {at: 20s, action: rolling_restart, role: shield, duration: 12s}
  - {at: 32s, action: rolling_restart, role: steering, duration: 12s}
  - {at: 44s, action: rolling_restart, role: edge, duration: 54s}
  - {at: 99s, action: rolling_restart, role: publisher, duration: 3s}

windows:
  origins: 5s..20s
  shields: 20s..32s
  steering: 32s..44s
  edges: 44s..98s
  publisher: 98s..110s
