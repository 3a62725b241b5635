# Three of a region's six machines fail within 4 s, each in another way. Its other edges have room for all viewers.
duration: 45s
region_rtt: 20ms
hls_platform_share: 60%
scale: {media: 0.2}

regions:
  - {name: north, share: 70%, shields: 2, edges: [{count: 6, capacity: 2Gbps, max_viewers: 250}]}
  - {name: south, share: 30%, shields: 2, edges: [{count: 3, capacity: 2Gbps, max_viewers: 250}]}

channels:
  - name: final
    renditions: [336kbps, 936kbps, 2436kbps, 4936kbps]
    audio_tracks: [{language: en, bitrate: 64kbps}]
    segment_size_factor: 80%..120%

links:
  - {name: broadband, hls_share: 70%, bandwidth: 20Mbps..100Mbps, rtt: 10ms..40ms, jitter: 2ms}

audience:
  - viewers: {0s: 100, 6s: 600}
    mean_session_duration: 60s

faults:
  - {at: 16s, action: kill, role: edge, region: north, count: 1, select: busiest}
  - {at: 18s, action: pause, role: edge, region: north, count: 1, select: busiest, duration: 16s}
  - {at: 20s, action: restart, role: edge, region: north, count: 1, select: busiest, duration: 16s}

windows:
  failures: 16s..30s
  steady: 40s..45s
