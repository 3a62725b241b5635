# Growth: 5 regions, each with 60 edges, 30,000 viewers and 250 joins/s. Run one region per machine.
duration: 100s
region_rtt: 10ms..70ms
scale: {media: 0.002}

regions:
  - {name: city, count: 5, shields: 3, edges: [{count: 60, capacity: 10Gbps, max_viewers: 2500}]}

channels:
  - name: final
    renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps]
    segment_size_factor: 80%..120%

links:
  - {name: fixed, share: 80%, bandwidth: 20Mbps..300Mbps, rtt: 5ms..40ms, jitter: 2ms}
  - {name: mobile, share: 20%, bandwidth: 3Mbps..20Mbps, rtt: 30ms..80ms, jitter: 10ms, loss: 2%..8%, queue_depth: 200ms}

audience:
  - viewers: {0s: 50000, 5s: 150000}
    mean_session_duration: 2m
