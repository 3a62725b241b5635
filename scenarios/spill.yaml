# One region's demand grows to twice its capacity while its neighbors are
# lightly loaded. Then that audience leaves, and new viewers stay at home.
seed: 1
duration: 45s
region_rtt: 20ms..60ms
scale: {bytes: 0.1}

regions:
  - name: city
    count: 3
    edges:
      - {count: 4, capacity: 2Gbps, max_viewers: 2000}

channels:
  - name: final
    renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps]
    segment_size_factor: 80%..120%

links:
  - {name: fixed, share: 80%, bandwidth: 20Mbps..300Mbps, rtt: 5ms..40ms, jitter: 2ms}
  - {name: mobile, share: 20%, bandwidth: 3Mbps..20Mbps, rtt: 30ms..80ms, jitter: 10ms, loss: 2%..8%, queue_depth: 200ms}

audience:
  - viewers: {0s: 450}
  - viewers: {2s: 0, 8s: 1900, 24s: 1900, 27s: 0}
    region: city-1
  - viewers: {33s: 0, 40s: 500}
    region: city-1

windows:
  surge: 2s..8s
  spilled: 14s..24s
  home_again: 33s..40s
