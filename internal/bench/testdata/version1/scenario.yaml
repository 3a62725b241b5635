# The files beside this one were written by a run of this scenario with commit 088b3df.
duration: 4s
scale: {media: 0.01}
regions: [{name: city, edges: [{count: 2, capacity: 1Gbps, max_viewers: 100}]}]
channels: [{name: final, renditions: [400kbps]}]
links: [{name: home, bandwidth: 10Mbps, rtt: 20ms}]
audience: [{viewers: {0s: 1, 1s: 3}}]
