# Five ways to lose an edge, one after another, while viewers come and go.
seed: 1
duration: 72s
scale: {bytes: 0.1}

regions:
  - name: city
    shields: 2
    edges:
      - {count: 10, capacity: 4Gbps, max_viewers: 1000}

channels:
  - name: final
    renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps]
    segment_size_factor: 80%..120%

links:
  - {name: fixed, share: 80%, bandwidth: 20Mbps..300Mbps, rtt: 5ms..40ms, jitter: 2ms}
  - {name: mobile, share: 20%, bandwidth: 3Mbps..20Mbps, rtt: 30ms..80ms, jitter: 10ms, loss: 2%..8%, queue_depth: 200ms}

audience:
  - viewers: {0s: 2500}
    mean_session_duration: 1m

faults:
  - {at: 4s, action: kill, role: edge, count: 1, select: busiest}
  - {at: 14s, action: pause, role: edge, count: 1, select: busiest, duration: 10s}
  - {at: 28s, action: partition, role: edge, count: 1, select: busiest, duration: 10s}
  - {at: 42s, action: partition, role: edge, count: 1, select: busiest, peers: servers, duration: 10s}
  - {at: 56s, action: degrade_network, role: edge, count: 1, select: busiest, loss: 100%, delay: 0ms, duration: 14s}

windows:
  killed: 4s..14s
  paused: 14s..24s
  partitioned: 28s..38s
  cut_off_from_servers: 42s..52s
  cut_off_from_viewers: 56s..70s
