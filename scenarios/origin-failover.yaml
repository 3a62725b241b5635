# Each origin replica in turn is paused, and later killed, so each fault hits the leader at least once.
# Ten channels make an upload every 200 ms. No upload may take over 1 s, and no viewer may stall.
seed: 1
duration: 70s
region_rtt: 0ms

regions:
  - name: city    # one origin replica each
    count: 3
    edges:
      - {count: 1, capacity: 2Gbps, max_viewers: 500}

channels:
  - name: match
    count: 10
    renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps]
    segment_size_factor: 80%..120%

links:
  - {name: home, bandwidth: 20Mbps..100Mbps, rtt: 10ms..30ms}

audience:
  - viewers: {0s: 60}

faults:
  - {at: 20s, action: pause, role: origin, region: city-1, duration: 4s}
  - {at: 28s, action: pause, role: origin, region: city-2, duration: 4s}
  - {at: 36s, action: pause, role: origin, region: city-3, duration: 4s}
  - {at: 44s, action: restart, role: origin, region: city-1, duration: 4s}
  - {at: 52s, action: restart, role: origin, region: city-2, duration: 4s}
  - {at: 60s, action: restart, role: origin, region: city-3, duration: 4s}

windows:
  steady: 0s..20s
  pause: 20s..44s
  kill: 44s..70s
