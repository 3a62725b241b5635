// Package egress measures one edge's UDP delivery: its throughput for each core
// against nginx, its scaling over cores, its memory for each viewer, and its
// behavior under a flood of attach requests and beyond the limit of its core.
//
// Servers and viewers are in two network namespaces, joined by a veth pair at
// MTU 1500. The server under test has cores of its own.
//
// # Method
//
//	sudo spillway bench peer egress                                    # every part, 3 rounds each
//	sudo spillway bench peer egress --parts peer --rounds 1 --profile-directory profiles
//
// It needs root, iproute2, ethtool and nginx, and 8 cores, or 20 for the parts cores and overload. The edge's viewers have the
// links and the channel of scenarios/kickoff.yaml. Each nginx connection fetches one segment of the highest rendition every 2 s,
// unimpaired. With TLS it has a third of the connections, which keeps its core below saturation.
//
// gbps_per_core is verified bits per CPU second of the server, which includes the network interrupts that run in its system
// calls. Discard a run whose passed is 0: it is invalid or has a violation.
//
//   - peer: nginx with TLS, nginx without, and the edge, on one core with --viewers viewers. It reports gbps_per_core.
//   - no-offload: The same with segmentation offload off, and a fifth of the viewers. It reports gbps_per_core.
//   - cores: One edge process on 1 core, and on 4 with 4 times the viewers. It reports gbps, busy_cores.
//   - memory: One edge before and after 20,000 joins, with segments at 0.2% of their size. It reports heap_bytes_per_viewer.
//   - flood: 40,000 attach requests in 2 s at an edge with 1,000 viewers and max_viewers 5,000. All but the first 4,000 are bare
//     requests, each sent once. It reports answer_ms_p99, and stall_ratio of the first 1,000.
//   - density: 32 times --viewers are offered to one core, in the lowest rendition at full size. It reports viewers, stall_ratio.
//   - browsers: --browsers WebTransport viewers on one core, at 60 ms and 5% loss. It reports mbps_per_viewer, busy_cores.
//   - overload: 140 times --viewers are offered to one core, with segments at 1% of their size. The edge is then paused for 3 s;
//     violations are expected. It reports overloaded_share_of_peak, and stall_ratio from 10 s after the pause.
package egress
