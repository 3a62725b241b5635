# An edge with 2,500 HLS viewers dies. The bitrates are scaled down, so that one machine carries them.
duration: 44s
client_network_count: 40
hls_platform_share: 60%
scale: {media: 0.02}

regions:
  - name: city
    shields: 2
    edges: [{count: 1, capacity: 40Gbps, max_viewers: 10000}, {count: 4, capacity: 4.4Gbps, max_viewers: 1100}]

channels:
  - name: final
    renditions: [336kbps, 936kbps, 2436kbps, 4936kbps, 7936kbps]
    audio_tracks:
      - {language: en, bitrate: 64kbps, share: 70%}
      - {language: es, bitrate: 64kbps, share: 30%}
    segment_size_factor: 80%..120%

links:
  - {name: fiber, share: 45%, hls_share: 100%, bandwidth: 50Mbps..300Mbps, upstream_bandwidth: 20Mbps..100Mbps, rtt: 5ms..20ms, jitter: 1ms, queue_depth: 30ms}
  - {name: broadband, share: 35%, hls_share: 100%, bandwidth: 8Mbps..50Mbps, upstream_bandwidth: 1Mbps..10Mbps, rtt: 15ms..40ms, jitter: 3ms, loss: 0%..0.5%}
  - name: mobile
    share: 20%
    hls_share: 100%
    bandwidth: 3Mbps..20Mbps
    upstream_bandwidth: 1Mbps..8Mbps
    rtt: 30ms..80ms
    jitter: 10ms
    loss: 1.5%..7.5%
    burst_loss: {time_fraction: 0.5%, mean_duration: 20ms}
    queue_depth: 200ms
    mean_bandwidth_change_interval: 30s

audience:
  - viewers: {0s: 400, 22s: 3620}
    mean_session_duration: 5m

faults:
  - {at: 26s, action: pause, role: edge, count: 1, select: busiest, duration: 18s}

windows:
  edge_death: 26s..36s
  steady: 38s..44s
