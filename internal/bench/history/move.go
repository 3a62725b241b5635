package history

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// overdueMargin is how long after one segment duration a viewer's next segment is overdue.
const overdueMargin = time.Second

// isRebalancing classifies the move of step. A viewer's reason can only make its move a rebalancing one, which has
// the stricter rules. Any other move needs an observation that the former edge was dead, draining, cut off or overloaded.
func (s *ViewerState) isRebalancing(run *Run, step *Step) bool {
	event, edge := step.Event, step.MovedFrom
	since := min(s.lastSegmentTime, event.Time-FailoverLimit)
	if run.HasFault(edge, (*Fault).IsOutage, since, event.Time) {
		return false
	}
	if event.Reason == ReasonRebalance {
		return true
	}
	isOverdue := event.Time-s.lastSegmentTime > run.Scenario.Channels[s.Channel].SegmentDuration+overdueMargin
	isOverloaded := s.wasRefused || event.Reason == ReasonLeave && s.Bitrate < s.Reference
	return !isOverdue && !isOverloaded && !event.FollowsLinkLoss && !run.WasImpaired(edge, since, event.Time)
}

// HasFault reports whether node had a matching fault in [start, end].
func (r *Run) HasFault(node int, matches func(*Fault) bool, start, end time.Duration) bool {
	return slices.ContainsFunc(r.ListNodeFaults(node), func(fault *Fault) bool { return matches(fault) && fault.Overlaps(start, end) })
}

// WasImpaired reports whether edge, or a shield of its region, had a fault in [start, end].
func (r *Run) WasImpaired(edge int, start, end time.Duration) bool {
	nodes := r.Scenario.Nodes
	return slices.ContainsFunc(r.ListFaults(), func(fault *Fault) bool {
		return fault.Overlaps(start, end) && slices.ContainsFunc(fault.Nodes, func(node int) bool {
			return node == edge || nodes[node].Role == scenario.RoleShield && nodes[node].Region == nodes[edge].Region
		})
	})
}
