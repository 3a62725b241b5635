# Shields die, hang and lose the origin, one at a time and then a whole region's. No viewer should stall or move.
seed: 1
duration: 50s

regions:
  - name: north
    shields: 3
    edges: [{count: 3, capacity: 2Gbps, max_viewers: 500}]
  - name: south
    shields: 3
    edges: [{count: 3, capacity: 2Gbps, max_viewers: 500}]

channels:
  - name: final
    renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps]
    segment_size_factor: 80%..120%

links:
  - {name: fixed, share: 80%, bandwidth: 20Mbps..300Mbps, rtt: 5ms..40ms, jitter: 2ms}
  - {name: mobile, share: 20%, bandwidth: 3Mbps..20Mbps, rtt: 30ms..80ms, jitter: 10ms, loss: 2%..8%, queue_depth: 200ms}

audience:
  - viewers: {0s: 400}
    mean_session_duration: 40s

faults:
  - {at: 3900ms, action: restart, role: shield, count: 2, duration: 4s}
  - {at: 11900ms, action: pause, role: shield, count: 2, duration: 5s}
  - {at: 19900ms, action: partition, role: shield, count: 2, duration: 5s}
  - {at: 27900ms, action: pause, role: shield, region: north, duration: 5s}
  - {at: 35900ms, action: pause, role: origin, count: 1, duration: 4s}
  - {at: 43900ms, action: kill, role: shield, region: south}

windows:
  restart: 3s..11s
  pause: 11s..19s
  partition: 19s..27s
  region_pause: 27s..35s
  replica_pause: 35s..43s
  region_kill: 43s..50s
