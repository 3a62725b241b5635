// Package placement decides which edges a joining viewer is sent to.
//
// It is a state machine without I/O, clocks or goroutines. Methods take now, a
// non-negative reading of any one monotonic clock, and all randomness comes from
// the seed.
//
// # Algorithm
//
//  1. Load estimate. Each edge reports every 2 s. A node adds its own placements since that report, multiplied by the number of
//     the region's joins that one of its own stands for (pending_scale, learned from the edges' arrival counts, and below 1 while
//     tickets go unused). A join for a channel that has not started adds nothing.
//  2. Ring. Each channel has its own order of the edges, by rendezvous hashing weighted by capacity. A viewer with a bitrate
//     limit uses the order of that channel and bitrate. The ring is the shortest prefix that holds ring_factor times the key's
//     share of recent joins: one edge for a cold channel, the whole region for a final. A join that is no first attempt counts
//     1/64, and every ring widens while tickets go unused.
//  3. Bound. An edge keeps a few slots free while others have more. The utilization of the edges that still have spare slots is
//     the region's pressure. An edge above (1 + epsilon) times the pressure gets no viewers. This bound narrows as the region
//     fills.
//  4. Draw. The edge is drawn from the ring in proportion to its headroom under the bound. If the ring has none, the next edge in
//     the order is taken. The third candidate is the edge with the most free slots among four drawn from the whole region, or
//     from another one.
//
// The bound is approximate; the edge enforces its own cap. A request that is repeated within 500 ms gets the same edges and
// counts once.
//
//   - active: Reports arrive, however late. It gets new viewers.
//   - silent: Its report is overdue, but no probe of /readyz has failed. Its load is extrapolated. It gets new viewers, but until
//     its first report or successful probe only after the other edges.
//   - unreachable: Silent or named as failed by its viewers, and the last probe failed. An edge that is not in the configuration
//     cannot be probed. It gets no new viewers.
//   - suspended: Many different clients have just named it as failed. This lasts a few seconds, and affects at most half of the
//     edges. It gets new viewers only instead of a refusal, once it has reported or passed a probe.
//   - suspended: The first attempts that are placed on it do not arrive. It gets up to one first attempt per report, as a probe.
//   - lagging: It has had no timeline heartbeat for 1.2 s while other nodes have, or its region is cut off. The reply to its
//     report tells it to move its viewers. It gets no new viewers.
//   - lagging: It reports slow fetches while at most an eighth of the edges do, another edge has a free slot, and either its CPU
//     is the cause or the others are measurably faster. The reply is the same. It gets no new viewers.
//   - draining: spillway drain or SIGTERM. It gets no new viewers.
//
// If viewers name more than half of the edges as failed, those viewers are placed in other regions. If no edge seems to work, a
// node names the last known ones, because it may be the one that is cut off. A restarted node serves at once: it takes the loads
// from another node of its region, and assumes the mean for an edge that it knows only from the configuration.
//
// Each edge reports the durations and ages of its longest recent live transfers from each shield (transfers in its /v1/status),
// and reports at once when they rise above 300 ms. A transfer of 900 ms or more is compared with the other edges' transfers since
// 4 s before its start: at first from all shields, and after 2.3 s from the same one. Those edges are measurably faster if most
// of them always needed under a third of the time, and under 450 ms. Where transfers usually take longer, that limit is twice the
// usual time, up to 900 ms. Idle edges count only if no other edge has viewers, and then pass for fast. In a region of a few
// edges, loss or congestion at all shields can spare the other edges for a segment or two, and so still cause such a move.
//
// A node measures the RTT to 160 regions a second at its start, with one TCP handshake each. It polls the summaries of the
// nearest: as many as could take its own region's whole audience, from 3 to 64. If the nearest eight lack that room, it searches
// four more a second. It uses this order for each join:
//
//   - 1: Home region, if its pressure is under spill_utilization, and over 5% of its slots are free.
//   - 2: The node's own region, likewise.
//   - 3: Nearest other region, likewise but with a margin, counting what all spilling nodes may have sent since its reports.
//   - 4: Nearest region, at lower renditions, if its pressure is near the lowest, and over 5% of its slots are free.
//   - 5: Any tracked region, if an edge may have a free slot.
//   - 6: Refusal.
//
// When a region's steering does not answer, its viewers ask the other regions in turn, from a random one. All regions then place
// these viewers at the same time. So each uses at most half of its own room between two reports, and draws any other destination
// in proportion to room.
//
// A ticket names edges in more than one region if its first edge is remote, if the region is overloaded or has under 15% of its
// slots free, or after a failover.
//
// Each steering node follows the timeline itself. After 750 ms without a heartbeat it asks the other regions that have an origin
// replica, or any three regions if no other has one. Set region on the origin replicas so that it asks the right ones. A region
// with parents asks those.
//
//   - At least half answer, and have no heartbeats either: The stream is late everywhere. Viewers stay, and are told that the
//     stream is late.
//   - One answers that it has the feed: The region's shields have failed. Viewers stay while the edges turn to the shields of
//     other regions, and leave if that takes over 1.7 s.
//   - More than half do not answer, and the local edges have lost the feed too: The region is cut off. spillway status --json
//     shows is_cut_off. From 1.2 s on, all viewers go to other regions, in proportion to the room in their last summaries.
//
// The reply to each load report offers the edge a number of moves. The edge asks a fraction of the viewers that would gain. It
// takes its excess from its own ledger, so late reports cannot move too many, and without replies it moves nobody. Each viewer
// then asks steering, which decides again. If spill_utilization is above 90%, it replaces the 90% for moves between regions.
//
//   - The destination reports on time, has the feed, and has spare capacity and slots. It admits the viewer only if it can
//     grant its whole demand. Otherwise the viewer stays. For 10 s it keeps at least its former rendition, unless other viewers
//     need that capacity for their lowest.
//   - The edge checks the reason again when it announces the viewer's next segment, and the viewer stays if its rendition rises
//     before it has left.
//   - A viewer that has its highest rendition only returns home, or leaves a degraded edge.
//   - The ticket's other edges serve only for a later failover without steering.
//   - A viewer moves only between two transfers, and only with enough buffer for the move.
//   - A viewer whose rendition takes most of its own link, or is the highest that a link with over 1% loss carries, leaves only a
//     degraded edge, because a move could cost it that rendition.
//   - No viewer leaves a region for 10 s after steering has noticed, within 3 s, that one of its edges has failed or restarted,
//     or while an edge there is overdue with both report and probe.
//   - A viewer returns only if steering knows its home region, from a region hint or from client_prefixes.
//
// A node refuses only when its own placements have used all the slots that the edges of all tracked regions last reported, plus
// as many slots as viewers left between their last two reports. Otherwise the edges decide. Tickets that no edge admits take no
// slot from other viewers:
//
//   - An edge whose slots stayed free despite the tickets of the last interval gets correspondingly more tickets per slot.
//   - A first attempt is refused only when other first attempts have used the reported slots. It is a join of a viewer that has
//     waited for under 0.5 s, from a client that sends the node at most one join in 2 s, after a burst of 4. A client is a
//     token's subject, or one address with a token that has none.
//
// Retry times are spread over 0.5 to 2 s, or over as much as 30 s when the backlog would return faster than retry_rate. Viewers
// that have played have a backlog of their own.
package placement
