# One region of 60 edges, each on its own machine, with full-size segments and both kinds of viewer.
# The regions "core" hold only the origin. The network supplies their distance and loss, and the
# loss of a machine comes from outside. See docs/guides/bench.md.
duration: 70s
region_rtt: 0ms

regions:
  - {name: core, count: 3, share: 0%, edges: [{count: 1, capacity: 20Mbps, max_viewers: 1}]}
  - {name: city, share: 100%, shields: 3, edges: [{count: 60, capacity: 120Mbps, max_viewers: 30}]}

channels:
  - name: final
    renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps]
    segment_size_factor: 80%..120%

links:
  - {name: fiber, share: 45%, hls_share: 20%, bandwidth: 50Mbps..300Mbps, rtt: 5ms..20ms, jitter: 1ms, queue_depth: 30ms}
  - {name: broadband, share: 35%, hls_share: 20%, bandwidth: 8Mbps..50Mbps, rtt: 15ms..40ms, jitter: 3ms, loss: 0%..0.5%}
  - name: mobile
    share: 20%
    bandwidth: 3Mbps..20Mbps
    rtt: 30ms..80ms
    jitter: 10ms
    loss: 1.5%..7.5%
    burst_loss: {time_fraction: 0.5%, mean_duration: 20ms}
    queue_depth: 200ms
    mean_bandwidth_change_interval: 30s

audience:
  - viewers: {0s: 30, 2s: 30, 22s: 450}
    mean_session_duration: 30s

windows:
  kickoff: 2s..22s
  machine_loss: 22s..40s
  steady: 50s..70s
