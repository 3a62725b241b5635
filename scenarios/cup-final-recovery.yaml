# The first half of cup-final-broadcast.yaml, with two overloads that must end when their cause ends.
seed: 1
duration: 270s
region_rtt: 10ms..70ms
hls_platform_share: 60%

regions:
  - name: metro
    count: 4
    share: 25%
    shields: 3
    edges:
      - {count: 40, capacity: 40Gbps, max_viewers: 10000}
      - {count: 20, capacity: 100Gbps, max_viewers: 25000}
  - name: city
    count: 12
    share: 39%
    shields: 3
    edges:
      - {count: 40, capacity: 25Gbps, max_viewers: 6250}
      - {count: 20, capacity: 40Gbps, max_viewers: 10000}
  - name: rural
    count: 24
    share: 36%
    zipf_exponent: 0.1
    shields: 3
    edges:
      - {count: 40, capacity: 10Gbps, max_viewers: 2500}
      - {count: 20, capacity: 25Gbps, max_viewers: 6250}

channels:
  - name: final
    renditions: [336kbps, 936kbps, 2436kbps, 4936kbps, 7936kbps]
    audio_tracks:
      - {language: en, bitrate: 64kbps, share: 70%}
      - {language: es, bitrate: 64kbps, share: 30%}
    segment_duration: 2s
    segment_size_factor: 80%..120%
    history: 2m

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
  - viewers: {0s: 300000, 15s: 300000, 105s: 6000000}
    mean_session_duration: 30m

faults:
  - {at: 115s, action: pause, role: edge, count: 10%, duration: 25s}
  - {at: 115s, action: pause, role: shield, count: 10%, duration: 25s}
  - {at: 115s, action: pause, role: steering, count: 10%, duration: 25s}

shared_links:
  - {at: 180s, duration: 90s, packet_rate: 150%}
  - {at: 190s, duration: 25s, packet_rate: 40%}

windows:
  before: 105s..115s
  pause: 115s..140s
  after_pause: 145s..180s
  full_link: 190s..215s
  after_full_link: 220s..245s
  end: 245s..270s
