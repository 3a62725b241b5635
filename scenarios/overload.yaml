# Demand at 1.5 times what fits at the lowest rendition, then room returns.
# The edges total 1.2 Gbit/s: 3,000 viewers of 400 kbps before any overhead.
seed: 1
duration: 45s

regions:
  - name: city
    edges:
      - {count: 4, capacity: 200Mbps, max_viewers: 5000}
      - {count: 1, capacity: 400Mbps, max_viewers: 5000}

channels:
  - name: final
    renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps]
    segment_size_factor: 80%..120%

links:
  - {name: fixed, share: 80%, bandwidth: 20Mbps..300Mbps, rtt: 5ms..40ms, jitter: 2ms}
  - {name: mobile, share: 20%, bandwidth: 3Mbps..20Mbps, rtt: 30ms..80ms, jitter: 10ms, loss: 2%..8%, queue_depth: 200ms}

audience:
  - viewers: {0s: 100, 2s: 100, 12s: 4500, 30s: 4500, 32s: 1500}

windows:
  surge: 2s..12s
  full: 16s..30s
  drained: 38s..45s
