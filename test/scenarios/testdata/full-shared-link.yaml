# The viewers' shared link carries 40% of their packets for 20 s. Their lowest rendition needs about a sixth.
duration: 75s
hls_platform_share: 60%
regions: [{name: city, edges: [{count: 3, capacity: 1Gbps, max_viewers: 200}]}]
channels: [{name: final, renditions: [150kbps, 400kbps, 1Mbps]}]
links: [{name: broadband, hls_share: 67%, bandwidth: 8Mbps..50Mbps, rtt: 15ms..40ms}]
audience: [{viewers: {0s: 0, 4s: 90}}]
shared_links: [{at: 20s, duration: 20s, packet_rate: 40%}]
windows: {full_link: 20s..40s, after_full_link: 45s..75s}
