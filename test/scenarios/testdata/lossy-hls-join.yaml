# HLS players join idle edges over lossy links. There is no fault.
duration: 30s
regions: [{name: metro, edges: [{count: 3, capacity: 3Gbps, max_viewers: 1000}]}]
channels: [{name: game, renditions: [500kbps, 1.5Mbps]}]
links: [{name: cellular, hls_share: 100%, bandwidth: 4Mbps..9Mbps, rtt: 65ms..95ms, jitter: 8ms, loss: 3%..6%, queue_depth: 150ms}]
audience: [{viewers: {0s: 0, 20s: 200}}]
