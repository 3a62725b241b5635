# The links of playing HLS viewers become lossy, and slow to just below their rendition. The edges are idle.
duration: 46s
regions: [{name: metro, edges: [{count: 3, capacity: 3Gbps, max_viewers: 1000}]}]
channels: [{name: game, renditions: [500kbps, 1.2Mbps, 3Mbps]}]
links:
  - name: cellular
    hls_share: 100%
    bandwidth: 7Mbps..9Mbps
    rtt: 65ms..95ms
    jitter: 8ms
    loss: 1%
    queue_depth: 150ms
    changes: [{at: 18s, bandwidth: 1.6Mbps..3Mbps, loss: 5%..7%}]
audience: [{viewers: {0s: 0, 6s: 150}}]
