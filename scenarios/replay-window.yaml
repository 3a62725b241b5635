# Replay from every point of a full 2-hour window, beside live viewers, while one origin replica rebuilds an empty disk.
# At full size each replica stores 15 GB; --scale media=0.05 needs 2.3 GB in all.
seed: 1
duration: 40s
region_rtt: 10ms..30ms

regions:
  - name: city    # one origin replica each
    count: 3
    edges:
      - {count: 1, capacity: 2Gbps, max_viewers: 500}

channels:
  - name: match
    renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps]
    segment_size_factor: 80%..120%
    history: 2h

links:
  - {name: home, bandwidth: 20Mbps..100Mbps, rtt: 10ms..30ms}

audience:
  - viewers: {0s: 60}
  - viewers: {0s: 30, 20s: 90}
    replay_offset: 10s..2h

faults:
  - {at: 10s, action: restart, role: origin, region: city-1, duration: 1s, disk: wipe}
