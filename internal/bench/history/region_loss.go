package history

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// WaitsForRegion reports whether a player that only retries its URL on edge has lost that edge's whole region at some time in [start, end].
// No server can reach such a player, so its wait is measured, and is no violation. NoEdge means the viewer's own region.
func (r *Run) WaitsForRegion(profile *Profile, edge int, start, end time.Duration) bool {
	if !profile.IsPlatform || profile.PlatformKind != scenario.PlatformUnsteered {
		return false
	}
	region := profile.Region
	if edge != NoEdge {
		region = r.Scenario.Nodes[edge].Region
	}
	return slices.ContainsFunc(r.ListFaults(), func(fault *Fault) bool {
		return fault.IsDeath() && fault.Overlaps(start, end) && r.coversRegion(fault, region)
	})
}

func (r *Run) coversRegion(fault *Fault, region int) bool {
	for index := range r.Scenario.Nodes {
		node := &r.Scenario.Nodes[index]
		if node.Region == region && (node.Role == scenario.RoleEdge || node.Role == scenario.RoleSteering) && !slices.Contains(fault.Nodes, index) {
			return false
		}
	}
	return true
}
