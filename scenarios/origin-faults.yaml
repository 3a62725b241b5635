# Each origin replica in turn is killed, wiped and rolled back, under live and replay viewers.
# Then all three are killed at once. No acknowledged segment may be lost or changed.
seed: 1
duration: 110s
region_rtt: 10ms..70ms

regions:
  - name: city    # one origin replica each
    count: 3
    shields: 2
    edges:
      - {count: 1, capacity: 2Gbps, max_viewers: 500}

channels:
  - name: match
    renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps]
    segment_size_factor: 80%..120%
    history: 1m

links:
  - {name: home, bandwidth: 20Mbps..100Mbps, rtt: 10ms..30ms}

audience:
  - viewers: {0s: 60}
  - viewers: {0s: 10}
    replay_offset: 10s..50s

faults:
  - {at: 5s, action: restart, role: origin, region: city-1, duration: 3s}
  - {at: 15s, action: restart, role: origin, region: city-2, duration: 3s}
  - {at: 25s, action: restart, role: origin, region: city-3, duration: 3s}
  - {at: 35s, action: restart, role: origin, region: city-1, duration: 1s, disk: wipe}
  - {at: 45s, action: restart, role: origin, region: city-2, duration: 1s, disk: wipe}
  - {at: 55s, action: restart, role: origin, region: city-3, duration: 1s, disk: wipe}
  - {at: 65s, action: restart, role: origin, region: city-1, duration: 1s, disk: snapshot, snapshot_age: 20s}
  - {at: 75s, action: restart, role: origin, region: city-2, duration: 1s, disk: snapshot, snapshot_age: 20s}
  - {at: 85s, action: restart, role: origin, region: city-3, duration: 1s, disk: snapshot, snapshot_age: 20s}
  - {at: 95s, action: restart, role: origin, duration: 1s}

windows:
  restart: 0s..35s
  wipe: 35s..65s
  rollback: 65s..95s
  all_three: 95s..110s
