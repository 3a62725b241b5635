// Package loadgen runs a scenario's audience against a cluster. Each viewer has its own emulated link.
// A native viewer is the real viewer.Viewer, on a shard that is one event loop with its own UDP
// sockets. An HLS viewer is an hlsplayer on the kernel's TCP, whose packets an hlsShard forwards.
//
// Every impairment between viewers and servers is applied here, so the servers
// use plain sockets. journal/load-generator.md explains the design.
//
// # Emulation
//
// generator.delivery_lag_ms shows how far the generator was behind. That lag is included in join_ms and failover_ms, and delays
// the viewers' feedback, but it does not change the spacing of the packets that they see. generator.hls_packet_lag_ms is the same
// for the packets of HLS viewers, whose TCP sees it as additional delay. The summary warns if the p99 of the first exceeds 50 ms,
// or that of the second 10 ms.
//
// Each native viewer is the client's real state machine. Its datagrams pass, in the generator:
//
// edge socket -> egress queue -> degrade_network, partition -> link queue -> loss -> delay + jitter -> viewer
//
//   - A packet enters the egress queue at its kernel receive timestamp, and reaches the viewer with its exact emulated arrival
//     time. The generator never handles it earlier. It handles it up to about 1 ms later for a joining viewer, and up to half a
//     round trip later for a playing one, whose answer is not due at the socket before then.
//   - Many viewers share one socket. They name their region and client network in the join request's hints.
//   - For the viewer's own check, each generator thread computes SHA-256 once for each distinct part or segment, and recognizes
//     repeats by a 64-bit xxHash of all their bytes. The integrity check is separate: it regenerates each segment from the seed.
//   - If an edge's viewers are on several machines, each emulates the edge's full egress capacity, or its share of one that a
//     fault has lowered. No queue then sees their sum, so its delay and drops are missing from the results. The capacity promise
//     is evaluated on their sum.
//   - A thread that falls behind runs joining viewers first, and holds back the timeouts of a viewer whose datagram it sent late.
//   - A channel switch keeps the link's parameters, but starts with an empty link queue.
//
// Packet times have a resolution of 0.5 ms, and packets that arrive in the same 0.5 ms keep their order. The kernel processes the
// viewers' acknowledgements, and sends what they release, on the generator's threads, so edge_gbps_per_core leaves out that part
// of TCP's cost. The model has no decoder, so a browser shows its first picture later than start_ms. spillway bench peer
// hls-model compares the two.
package loadgen
