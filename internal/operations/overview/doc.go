// Package overview derives from the statuses of a deployment's nodes whether its channels are on air and
// what its viewers see. It does no I/O. `spillway status` and the dashboard show its result.
//
// # Viewers of failed edges
//
// The dashboard and status take the last reported audience of each edge that is down, has stopped or has restarted. They subtract
// the failovers since then, or the growth of the other edges' audience if that is larger, in all regions. The rest is a lower
// bound, which a surge can hide. The failovers alone give the upper bound, which the headline states if it is higher.
//
// From 9 s after the last report, that rest counts as frozen if it is at least 3 viewers and over 5% of the loss. Those that
// reach no node have the player unknown. After 2 minutes, or 15 s after their edge's return, only those beyond the free slots
// count, for up to 1 hour while that edge is down. They are not frozen while an overflow CDN
// works, or while the edge itself tells the dashboard that it serves them. Prometheus has no such figure.
//
// An edge is stopped if its reports end during a drain. One that the configuration does not list is then no longer shown.
//
// # Lower bounds
//
// The dashboard's view.json marks them with these fields:
//
//   - incomplete: an edge's report is missing.
//   - demand_is_bound: the demand exceeds 85% of the capacity, and there are stock players or refusals.
//   - start_is_bound: a start time includes a stock player that did not state its own, or steering is refusing viewers.
//   - stall_is_bound: the time stalled includes stock players, which it does from 1% on.
//   - stall_coverage, start_coverage: below 1 if the figure omits stock players, as start times do once one was refused.
package overview
