# Segments are saved on replicas A and B only. A returns with an old disk while B is down.
# A and C must not deny, skip or replace those segments, and they are served once B is back.
seed: 1
duration: 45s
region_rtt: 10ms

regions:
  - name: a
    edges: [{count: 1, capacity: 1Gbps, max_viewers: 200}]
  - name: b
    edges: [{count: 1, capacity: 1Gbps, max_viewers: 200}]
  - name: c
    edges: [{count: 1, capacity: 1Gbps, max_viewers: 200}]

channels:
  - {name: match, renditions: [400kbps, 2.5Mbps, 8Mbps], history: 30s}

links:
  - {name: home, bandwidth: 50Mbps, rtt: 20ms}

audience:
  - viewers: {0s: 30}
  - viewers: {0s: 9}    # these reach the segments of 4s..12s while B is down
    replay_offset: 12s..16s

faults:
  - {at: 4s, action: partition, role: origin, region: c, duration: 9s}
  - {at: 12s, action: restart, role: origin, region: b, duration: 15s}
  - {at: 12s, action: restart, role: origin, region: a, duration: 1s, disk: snapshot, snapshot_age: 10s}

windows:
  b_down: 12s..27s
  b_back: 33s..45s
