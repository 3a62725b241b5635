# Most viewers are the first of their channel, in a region that is 150 ms from every origin replica.
# Compare join times with --set shield.prefetch_lowest_rendition=false.
seed: 1
duration: 20s
region_rtt: 150ms

regions:
  - name: origin-site
    count: 3
    edges: [{count: 1, capacity: 1Gbps, max_viewers: 100}]
  - name: far
    shields: 3
    edges: [{count: 4, capacity: 1Gbps, max_viewers: 100}]

channels:
  - name: match
    count: 100
    renditions: [400kbps, 1Mbps]
    segment_size_factor: 80%..120%

links:
  - {name: fixed, bandwidth: 20Mbps..300Mbps, rtt: 5ms..40ms, jitter: 2ms}

audience:
  - region: far
    viewers: {0s: 30}
    mean_channel_switch_interval: 3s
