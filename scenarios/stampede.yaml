# Every edge misses the same new segments at the same instant: 2 regions of 60 edges, without faults.
# origin_fetches_per_segment should be the number of regions. Compare with --set shield.cache.merge_misses=false.
seed: 1
duration: 20s
scale: {media: 0.05}

regions:
  - name: city
    count: 2
    shields: 3
    edges: [{count: 60, capacity: 200Mbps, max_viewers: 40}]

channels:
  - name: final
    renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps]
    segment_size_factor: 80%..120%

links:
  - {name: fixed, share: 50%, bandwidth: 20Mbps..300Mbps, rtt: 5ms..40ms}
  - {name: slow, share: 50%, bandwidth: 1Mbps..8Mbps, rtt: 5ms..40ms}

audience:
  - viewers: {0s: 1200}
