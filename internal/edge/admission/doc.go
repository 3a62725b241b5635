// Package admission is an edge's session model, for every transport. The Ledger admits viewers, shares capacity
// among them, evicts them and collects their path samples, from which the CapacityEstimator finds the real capacity.
// All rates are wire rates in bit/s. A viewer's floor is the wire rate of its lowest rendition.
//
// # Rules
//
//   - Slots or floors are full, or the backlog of new viewers' buffers and large segments would take the whole uplink for over
//     half a segment duration: Refuses new viewers with a retry time of 0.5 to 1.5 s, which HLS replaces by 2 to 4 s. The
//     backlog of subjects with over 4 joins in the last seconds counts against others only beyond half that limit.
//   - The limits fall below what is admitted: Sends viewers elsewhere: replay first, then the sessions that a subject must yield,
//     then the address prefixes that shared the edge's congestion, each by the newest ticket.
//
// While the lowest rendition is missing, the floor is the lowest one that exists. A live viewer for whom that does not fit gets a
// marked gap, and a refusal at the second in a row. A viewer whose bitrate limit excludes it gets gaps.
//
// Segments for other edges and for the CDN take what the floors leave, and renditions give way to them. An edge that is refused
// asks a shield. The CDN's replay pulls get 40% of that rate, or what the viewers do not demand if that is more. Its live pulls
// go first. A download exceeds real time only with what nobody demands. While a CDN is configured, admission leaves room for
// every live rendition and track, up to 30% of the capacity, so those pulls evict nobody. They keep that room if the floors grow
// into it or the capacity falls: the viewers that no longer fit beside them are sent away. A pull that has found no room for 1 s
// gets status 503.
//
// A subject keeps 4 sessions on an edge. A token without a subject counts as its own, and keeps an eighth of the edge's sessions,
// because a backend may mint one such token for many viewers. For the same reason, it yields only paused sessions to another
// token without a subject. An HLS session is paused when it has left a listed segment unrequested, and requested no other, for
// four target durations. When no region has room, steering sends other subjects to the edges on which one must yield.
//
// One pacer limits all bytes to viewers, UDP and HTTPS, to 98% of the capacity. Handshakes and requests between nodes count
// against it, up to 5% of the capacity, and never wait. Control messages go ahead of media. For HTTPS and forwarding the pacer
// follows the kernel's counters, so retransmissions count and a stalled connection's unsent bytes do not. The kernel sends those
// at once when the connection resumes, so a full edge keeps room for them in every 2 s, up to a tenth of its capacity. Beyond
// that, the kernel paces them. Such a connection holds one write, or its share of the capacity that is not granted, which leaves
// unpaced when it resumes. The kernel thus completes most downloads even if the process hangs. Handshakes, headers and error
// responses, which need no credential, together get at most a quarter of the capacity. Subjects and unauthenticated addresses
// take turns in it, and all connections that were sent over 4 KiB without a credential share one turn. A connection whose write
// would wait over 3 s is closed.
//
// # The real capacity
//
// One estimator follows the uplink, and one each address prefix (/24 or /48) with 8 or more viewers. A link is saturated while
// most of its viewers report a queue, or 35% of its bytes (20% after a cut) are lost beyond their random loss, and the delivered rate is steady.
// Viewers that get nothing through count among the eight that this needs. The estimate then falls to just under that rate, and
// limits pacing and renditions. For the uplink, the edge logs uplink is congested and tells steering. A prefix's link sends no
// viewer away.
//
//   - Verifying: From a cut until it shows an effect. The edge sends no viewer away yet. Lasting saturation deepens the cut every
//     1.4 s.
//   - Draining: Until the uplink's queue is empty. The cut is held while viewers receive more than the edge sends.
//   - Probing: Until the next saturation. The estimate rises to at most 1.5 times the rate that viewers have just received. If
//     the demand is too low to test it, the estimate expires after 20 s.
//   - Refuted: After three cuts without an effect, as after a route change, until the congestion ends. The capacity is restored,
//     and no cut is made for up to 20 s.
//
// After a deep cut, viewers get the lowest rendition for a segment or two, and TCP's unsent bytes get the rate that they leave.
//
// A full access link looks like a full uplink, so prefixes that have not shared the congestion test each cut:
//
//   - Those of most sessions are congested, or 20 become so together: The uplink's estimate may fall.
//   - Up to 5% that are new or untested: They bypass the cut until they share the congestion.
//   - Those that the congestion has spared: They bypass it too. Over 10% undo it.
package admission
