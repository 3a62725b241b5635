# cup-final.yaml with two commentary tracks beside the video.
seed: 1
duration: 6m
region_rtt: 10ms..70ms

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
  - {name: fiber, share: 45%, bandwidth: 50Mbps..300Mbps, rtt: 5ms..20ms, jitter: 1ms, queue_depth: 30ms}
  - {name: broadband, share: 35%, bandwidth: 8Mbps..50Mbps, rtt: 15ms..40ms, jitter: 3ms, loss: 0%..0.5%}
  - name: mobile    # 2% to 8% loss in total
    share: 20%
    bandwidth: 3Mbps..20Mbps
    rtt: 30ms..80ms
    jitter: 10ms
    loss: 1.5%..7.5%
    burst_loss: {time_fraction: 0.5%, mean_duration: 20ms}
    queue_depth: 200ms
    mean_bandwidth_change_interval: 30s

audience:
  - viewers:
      0s: 300000
      15s: 300000
      105s: 6000000    # kickoff
      160s: 6000000
      180s: 3500000    # halftime
      205s: 3500000
      235s: 6000000    # second half
      285s: 5900000
      295s: 6500000    # penalty
      330s: 6500000
      360s: 5500000
    mean_session_duration: 30m
  - viewers: {305s: 0, 315s: 100000, 345s: 100000, 360s: 0}    # replay of the penalty
    replay_offset: 15s..60s

faults:
  - {at: 70s, action: kill, role: edge, region: metro-1, count: 1, select: busiest}
  - {at: 125s, action: kill, role: edge, count: 1%}
  - {at: 140s, action: restart, role: shield, count: 1, duration: 15s}
  - {at: 250s, action: restart, role: origin, count: 1, duration: 20s}

windows:
  kickoff: 15s..105s
  first_half: 105s..160s
  halftime_return: 205s..235s
  penalty: 285s..330s
