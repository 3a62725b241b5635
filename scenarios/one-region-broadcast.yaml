# One region of cup-final-broadcast.yaml with its whole audience, for several machines. An edge dies in the surge,
# and the loss of a machine comes from outside at about 60 s. See docs/scale.md.
duration: 130s
region_rtt: 0ms
hls_platform_share: 60%
scale: {media: 0.01}

regions:
  - name: city
    shields: 3
    edges:
      - {count: 40, capacity: 25Gbps, max_viewers: 6250}
      - {count: 20, capacity: 40Gbps, max_viewers: 10000}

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
  - viewers: {0s: 8000, 10s: 8000, 100s: 160000}
    mean_session_duration: 30m

faults:
  - {at: 40s, action: kill, role: edge, count: 1, select: busiest}

windows:
  kickoff: 10s..100s
  steady: 110s..130s
