# Half of the audience goes back to a goal within 4 s, while half of the edges have 30% of their uplink.
# That still carries twice the lowest rendition for all viewers.
duration: 45s
region_rtt: 20ms
hls_platform_share: 60%
scale: {bytes: 0.25}

regions:
  - {name: city, count: 2, shields: 2, edges: [{count: 3, capacity: 600Mbps, max_viewers: 200}]}

channels:
  - name: final
    renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps]
    segment_size_factor: 80%..120%
    history: 3m

links:
  - {name: broadband, hls_share: 60%, bandwidth: 20Mbps..100Mbps, rtt: 10ms..40ms, jitter: 2ms}

audience:
  - viewers: {0s: 100, 6s: 600, 16s: 600, 20s: 300}
  - viewers: {16s: 0, 20s: 300}
    replay_offset: 30s..2m

faults:
  - {at: 17s, action: limit_capacity, role: edge, count: 50%, capacity_factor: 30%, duration: 16s}

windows:
  rewind: 16s..33s
  steady: 39s..45s
