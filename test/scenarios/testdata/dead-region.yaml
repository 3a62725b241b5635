# A region without the publisher dies. The links are slow, so that many players have a download in progress.
duration: 42s
hls_platform_share: 100%
hls_platform_kinds: [media3]
regions:
  - {name: south, count: 2, share: 40%, edges: [{count: 2, capacity: 1Gbps, max_viewers: 200}]}
  - {name: north, share: 60%, edges: [{count: 3, capacity: 1Gbps, max_viewers: 200}]}
channels: [{name: final, renditions: [400kbps, 1Mbps]}]
links: [{name: broadband, hls_share: 100%, bandwidth: 2Mbps..3Mbps, rtt: 15ms..40ms}]
audience: [{viewers: {0s: 0, 4s: 60}}]
faults: [{at: 17s, action: restart, region: north, duration: 18s}]
