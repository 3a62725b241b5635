# Three shocks: while half of the load reports are 5 s late, while half are lost, and while all are lost.
seed: 1
duration: 50s
scale: {media: 0.01}

regions:
  - name: city
    shields: 2
    edges:
      - {count: 8, capacity: 10Gbps, max_viewers: 2500}
      - {count: 2, capacity: 40Gbps, max_viewers: 10000}

channels:
  - name: final
    renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps]
    segment_size_factor: 80%..120%

links:
  - {name: fixed, share: 80%, bandwidth: 20Mbps..300Mbps, rtt: 5ms..40ms, jitter: 2ms}
  - {name: mobile, share: 20%, bandwidth: 3Mbps..20Mbps, rtt: 30ms..80ms, jitter: 10ms, loss: 2%..8%, queue_depth: 200ms}

audience:
  - viewers: {0s: 2000, 8s: 2000, 10s: 6000, 26s: 6000, 28s: 10000, 42s: 10000, 44s: 14000}

faults:
  - {at: 1s, action: delay_reports, role: edge, count: 50%, delay: 5s, duration: 14s}
  - {at: 20s, action: drop_reports, role: edge, count: 50%, duration: 12s}
  - {at: 36s, action: drop_reports, role: edge, duration: 13s}

windows:
  half_late: 8s..14s
  half_lost: 26s..32s
  all_lost: 42s..48s
