# One edge of the cup final, with the stream and the audience of broadcast.yaml. 2% of the viewers are browsers with error correction.
duration: 30s
client_network_count: 40
hls_platform_share: 60%

regions:
  - name: local
    edges: [{count: 1, capacity: 25Gbps, max_viewers: 4000}]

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
    webtransport_share: 13%
    bandwidth: 3Mbps..20Mbps
    upstream_bandwidth: 1Mbps..8Mbps
    rtt: 30ms..80ms
    jitter: 10ms
    loss: 1.5%..7.5%
    burst_loss: {time_fraction: 0.5%, mean_duration: 20ms}
    queue_depth: 200ms
    mean_bandwidth_change_interval: 30s

audience:
  - viewers: {0s: 50, 8s: 2500}

windows:
  steady: 20s..30s
