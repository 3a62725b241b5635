# For TestDashboardAgreesWithTheReport: 220 viewers for 130 slots, half of them stock HLS players, and then room returns.
duration: 40s

regions:
  - name: city
    edges: [{count: 2, capacity: 1Gbps, max_viewers: 65}]

channels:
  - name: final
    renditions: [400kbps, 1Mbps]

links:
  - {name: fixed, share: 100%, hls_share: 50%, bandwidth: 20Mbps..100Mbps, rtt: 10ms..40ms}

audience:
  - viewers: {0s: 1, 2s: 1, 8s: 220, 18s: 220, 20s: 60}
