# The scenario of `spillway demo` on 20 cores or more; fewer cores scale its viewers down.
# A tenfold surge with full-size segments and lossy mobile viewers, then the death of the busiest edge.
duration: 30s
region_rtt: 20ms

regions:
  - {name: north, share: 60%, edges: [{count: 4, capacity: 4Gbps, max_viewers: 1000}]}
  - {name: south, share: 40%, edges: [{count: 3, capacity: 4Gbps, max_viewers: 1000}]}

channels:
  - name: final
    renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps]
    segment_size_factor: 80%..120%

links:
  - {name: fiber, share: 45%, bandwidth: 50Mbps..300Mbps, rtt: 5ms..20ms, jitter: 1ms, queue_depth: 30ms}
  - {name: broadband, share: 35%, bandwidth: 8Mbps..50Mbps, rtt: 15ms..40ms, jitter: 3ms, loss: 0%..0.5%}
  - {name: mobile, share: 20%, bandwidth: 3Mbps..20Mbps, rtt: 30ms..80ms, jitter: 10ms, loss: 2%..8%, queue_depth: 200ms}

audience:
  - viewers: {0s: 200, 2s: 200, 14s: 2000}

faults:
  - {at: 20s, action: kill, role: edge, count: 1, select: busiest}

windows:
  kickoff: 2s..14s
  edge_death: 20s..26s
