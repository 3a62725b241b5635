# Full-size segments between separate machines: 12 with one edge each, and 9 with viewers.
# The network supplies the delay between regions, and the faults come from outside: at the
# peak, destroy one edge's machine, then cut off the servers of a region. See docs/scale.md.
duration: 90s
region_rtt: 0ms

regions:
  - name: site
    count: 3
    shields: 2
    edges:
      - {count: 4, capacity: 200Mbps, max_viewers: 60}

channels:
  - name: final
    renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps]
    segment_size_factor: 80%..120%

links:
  - {name: fiber, share: 45%, bandwidth: 50Mbps..300Mbps, rtt: 5ms..20ms, jitter: 1ms, queue_depth: 30ms}
  - {name: broadband, share: 35%, bandwidth: 8Mbps..50Mbps, rtt: 15ms..40ms, jitter: 3ms, loss: 0%..0.5%}
  - name: mobile    # 2% to 8% loss in total
    share: 20%
    bandwidth: 3Mbps..20Mbps
    rtt: 30ms..80ms
    jitter: 10ms
    loss: 1.5%..7.5%
    burst_loss: {time_fraction: 0.5%, mean_duration: 20ms}
    queue_depth: 200ms
    mean_bandwidth_change_interval: 30s

audience:
  - viewers: {0s: 15, 2s: 15, 22s: 180}
    mean_session_duration: 5m

windows:
  kickoff: 2s..22s
  machine_loss: 28s..45s
  partition: 48s..72s
  steady: 80s..90s
