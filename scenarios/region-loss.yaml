# A region with a third of the viewers loses every server, its steering nodes
# and its origin replica included. The other two have room for its viewers.
seed: 1
duration: 30s
region_rtt: 20ms..40ms
scale: {bytes: 0.1}

regions:
  - name: city
    count: 3
    shields: 2
    edges:
      - {count: 4, capacity: 4Gbps, max_viewers: 1000}

channels:
  - name: final
    renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps]
    segment_size_factor: 80%..120%

links:
  - {name: fixed, share: 80%, bandwidth: 20Mbps..300Mbps, rtt: 5ms..40ms, jitter: 2ms}
  - {name: mobile, share: 20%, bandwidth: 3Mbps..20Mbps, rtt: 30ms..80ms, jitter: 10ms, loss: 2%..8%, queue_depth: 200ms}

audience:
  - viewers: {0s: 3000}
    mean_session_duration: 2m

faults:
  - {at: 10s, action: kill, region: city-2}

windows:
  region_loss: 10s..16s
  after: 16s..30s
