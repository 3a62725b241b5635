# The region with half of the audience loses its backbone, but its viewers can still reach every region.
# The others have room for them, and their own viewers must stay where they are.
duration: 50s
region_rtt: 20ms..40ms
hls_platform_share: 60%
scale: {media: 0.2}

regions:
  - {name: town, count: 3, share: 50%, shields: 2, edges: [{count: 2, capacity: 2Gbps, max_viewers: 200}]}
  - {name: metro, share: 50%, shields: 2, edges: [{count: 4, capacity: 2Gbps, max_viewers: 200}]}

channels:
  - name: final
    renditions: [336kbps, 936kbps, 2436kbps, 4936kbps]
    audio_tracks: [{language: en, bitrate: 64kbps}]
    segment_size_factor: 80%..120%

links:
  - {name: broadband, hls_share: 70%, bandwidth: 20Mbps..100Mbps, rtt: 10ms..40ms, jitter: 2ms}

audience:
  - viewers: {0s: 100, 6s: 600}
    mean_session_duration: 60s

faults:
  - {at: 16s, action: partition, region: metro, peers: servers, duration: 18s}

windows:
  cut_off: 16s..34s
  steady: 44s..50s
