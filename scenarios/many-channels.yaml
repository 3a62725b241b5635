# 200 channels with Zipf popularity, and viewers that switch between them.
# Compare fill_ratio with that of --set steering.algorithm=weighted_random.
seed: 1
duration: 30s
scale: {media: 0.01}

regions:
  - name: city
    shields: 2
    edges:
      - {count: 16, capacity: 10Gbps, max_viewers: 2500}

channels:
  - name: match
    count: 200
    zipf_exponent: 1.1
    renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps]
    segment_size_factor: 80%..120%

links:
  - {name: fixed, share: 80%, bandwidth: 20Mbps..300Mbps, rtt: 5ms..40ms, jitter: 2ms}
  - {name: mobile, share: 20%, bandwidth: 3Mbps..20Mbps, rtt: 30ms..80ms, jitter: 10ms, loss: 2%..8%, queue_depth: 200ms}

audience:
  - viewers: {0s: 2000, 2s: 2000, 12s: 12000}
    mean_channel_switch_interval: 1m

windows:
  surge: 2s..12s
  steady: 16s..30s
