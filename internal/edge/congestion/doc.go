// Package congestion estimates a viewer's link from its reports, and sets the rate at which an edge
// sends to it. It has no I/O or clock: now is any monotonic reading.
//
// Each stage of the control loop has its own type and file, and report.go passes a report through them.
//
// # The estimates
//
// One estimator follows the uplink, and one each address prefix (/24 or /48) with 8 or more viewers. A link is saturated while
// most of its viewers report a queue, or 35% of its bytes are lost beyond their random loss, and the delivered rate is steady.
// Viewers that get nothing through count among the eight that this needs. The estimate then falls to just under that rate, and
// limits pacing and renditions. For the uplink, the edge logs uplink is congested and tells steering. A prefix's link sends no
// viewer away.
//
//   - Verifying: From a cut until it shows an effect. Effect: Sends no viewer away yet. Lasting saturation deepens the cut every
//     1.4 s.
//   - Draining: Until the uplink's queue is empty. Effect: Holds the cut while viewers receive more than the edge sends.
//   - Probing: Until the next saturation. Effect: Rises to at most 1.5 times the rate that viewers have just received. If the
//     demand is too low to test it, the estimate expires after 20 s.
//   - Refuted: After three cuts without an effect, as after a route change, until the congestion ends. Effect: Restores the
//     capacity, and makes no cut for up to 20 s.
//
// After a deep cut, viewers get the lowest rendition for a segment or two, and TCP's unsent bytes get the rate that they leave.
//
// A full access link looks like a full uplink, so prefixes that have not shared the congestion test each cut:
//
//   - Those of most sessions are congested, or 20 become so together: The uplink's estimate may fall.
//   - Up to 5% that are new or untested: They bypass the cut until they share the congestion.
//   - Those that the congestion has spared: They bypass it too. Over 10% undo it.
package congestion
