# takeover-full.yaml with one more edge, which dies 1 s after the first, just after it has taken some of that one's viewers.
duration: 44s
client_network_count: 40
hls_platform_share: 60%

regions:
  - name: city
    shields: 2
    edges: [{count: 6, capacity: 1Gbps, max_viewers: 250}]

channels:
  - name: final
    renditions: [336kbps, 936kbps, 2436kbps, 4936kbps, 7936kbps]
    audio_tracks:
      - {language: en, bitrate: 64kbps, share: 70%}
      - {language: es, bitrate: 64kbps, share: 30%}
    segment_size_factor: 80%..120%

links:
  - {name: fiber, share: 45%, hls_share: 75%, bandwidth: 50Mbps..300Mbps, upstream_bandwidth: 20Mbps..100Mbps, rtt: 5ms..20ms, jitter: 1ms, queue_depth: 30ms}
  - {name: broadband, share: 35%, hls_share: 75%, bandwidth: 8Mbps..50Mbps, upstream_bandwidth: 1Mbps..10Mbps, rtt: 15ms..40ms, jitter: 3ms, loss: 0%..0.5%}
  - name: mobile
    share: 20%
    hls_share: 25%
    bandwidth: 3Mbps..20Mbps
    upstream_bandwidth: 1Mbps..8Mbps
    rtt: 30ms..80ms
    jitter: 10ms
    loss: 1.5%..7.5%
    burst_loss: {time_fraction: 0.5%, mean_duration: 20ms}
    queue_depth: 200ms
    mean_bandwidth_change_interval: 30s

audience:
  - viewers: {0s: 50, 20s: 900}
    mean_session_duration: 5m

faults:
  - {at: 26s, action: pause, role: edge, count: 1, select: busiest, duration: 18s}
  - {at: 27s, action: kill, role: edge, count: 1, select: busiest}

windows:
  edge_death: 26s..36s
  steady: 38s..44s
