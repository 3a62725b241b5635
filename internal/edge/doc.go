// Package edge is the node that sends segments to viewers. It connects the
// delivery engines to their sockets, to the shields and to steering.
//
// # Overload and the send path
//
// While work queues for the CPU, media comes first. The edge sets Overloaded, so that viewers wait instead of probing, and
// answers a viewer's probes at most once a second. Attach requests wait in a socket of their own, for about a tenth of the time.
// It also sets that flag for viewers that queue behind an overdue transfer, if the answers to their probes would take over 5% of
// its capacity. HLS requests take turns, viewers without a slot get Retry-After and are disconnected, and new connections get
// only their share. Once its viewers' buffers shrink, the edge sends away the viewers above its limit. A pause of the process
// ends no session, and a busy edge then admits nobody until it has caught up. Slots for up to 8% more viewers are open only to
// those that have played and lost theirs. An edge that often waits for a core counts as one with slow fetches.
//
// Each worker serves a share of the sessions on its own socket. A burst is one UDP message that the kernel or the device cuts
// into datagrams. The edge keeps each segment's datagrams in memory of their own, and passes the kernel references to its pages.
// edge.send_method selects how.
//
// Every method copies a burst that is under 12 kB, and what exceeds 17 pages. spillway_edge_socket_drops_total includes the drops
// in the machine's own queueing discipline. IPv4 datagrams have the DF flag. The edge fragments them itself once ICMP has
// reported a smaller path MTU.
//
// # Reasons to send viewers away
//
//   - draining: It drains.
//   - isolated: Its timeline has had no heartbeat for 1.2 s. If steering answers that the stream is late everywhere, viewers stay
//     and are told so.
//   - slow: Recent live transfers from two different shields have both been slow, as on a link with heavy loss, or one has
//     stalled for 1.3 s while every shield of the region was slow or had failed, and one still sent heartbeats. The time in which
//     a shield waits for the origin does not count, nor does a transfer within about 3 s of its loss of the origin. Heartbeats
//     that the edge's own link delays are no such loss. Steering must also answer that the edge is lagging, so overloaded
//     shields, which slow every edge, move few viewers or none.
//
// # Send methods
//
//   - auto tries zerocopy, and changes to splice if the kernel reports that it copied.
//   - zerocopy is sendmmsg with MSG_ZEROCOPY.
//   - splice is vmsplice and splice. Before Linux 6.5, copy takes its place.
//   - copy is sendmmsg.
package edge
