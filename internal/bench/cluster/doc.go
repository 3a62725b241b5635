// Package cluster runs a scenario's nodes as child processes, and injects the server side of its faults.
// Nodes are identified by their index in the scenario.
//
// # What a run does
//
//  1. It claims a random address in 127.0.0.0/8, so that concurrent runs do not collide, and creates secrets in a temporary
//     directory.
//  2. It starts the origin, saves each channel's history, then starts the other nodes a few at a time. Every process dies with
//     bench, also after SIGKILL, which leaves only the temporary directory.
//  3. It runs the warm-up and the scenario. A process that exits without a fault makes the run invalid, and its log is quoted. At
//     each acknowledgement, it looks for the segment's files in the replicas' data directories.
//  4. It ends the remaining faults, stops the publisher, reads every acknowledged segment back from the origin, and counts its
//     copies again.
//
// Each impairment is applied in one place:
//
//   - Access links, an edge's egress queue, everything else between viewers and servers: In the generator.
//   - region_rtt and partition between servers: Around each TCP connection, in the process that dials. A partition holds data
//     back until it ends. TCP's congestion control does not see the delay.
//   - delay_reports, drop_reports: Around the edge's HTTP client.
//   - disk: snapshot: The directory is copied, and the process is paused only while the newest changes are.
//
// The report's deployment field holds the hardware, the settings, and each role's CPU, memory, sockets and TCP traffic, as the
// operating system counts them. origin_fetches_per_segment and fill_ratio come from the nodes' own counters.
//
// # Several machines
//
//   - The packets of HLS viewers travel inside a TCP connection to the port after a machine's last node, and enter that machine's
//     kernel there. The viewers' TCP therefore sees the real network's delay, but not its loss. An HLS viewer never changes
//     machines, so use --viewer-machines with them.
//   - No machine sends another a command. Over mutual TLS they exchange the publisher's acknowledgements, viewer counts for
//     select: busiest (taken 500 ms before the fault), and viewers.
//
// The nodes and viewers are distributed in one of two ways:
//
//   - Default: A region stays on one machine, or gets several in proportion to its share. A viewer asks any of its region's
//     steering nodes, then continues on the machine of the edge that it was given. Its address changes, so the edge's challenge
//     adds one round trip before the edge's first media. After a failover it stays where it is.
//   - --viewer-machines N: The same, on all but the last N machines. Viewers run on those, and all their traffic crosses the
//     network. The viewers of a region that fails as a whole get five times as many machines, for their failover.
//
// # Many edges on few cores
//
// From 10 edges per core, wake-ups cost more than viewers do. Each node then gets one thread, and a higher edge.wake_interval and
// timer slack, which lengthens a join by about one interval. From 20 processes per core, only the slack is raised. The flags
// --set edge.wake_interval=0s and --timer-slack 50us turn both off.
package cluster
