package scenario

import (
	"fmt"
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/config/units"
)

// externalEdgeCount bounds the edges that one machine's viewers can use in a rehearsal.
const externalEdgeCount = 4096

// WithExternalNodes returns a copy for a deployment that runs already, and has steeringCounts nodes in the regions. Its edges are
// anonymous and unlimited, its regions have no emulated distance, and it has no faults.
func (s *Scenario) WithExternalNodes(steeringCounts []int) *Scenario {
	external := *s
	external.Faults, external.Nodes, external.EdgeCount = nil, nil, externalEdgeCount
	external.drawRegionRTTs(Range[time.Duration]{})
	for index := range externalEdgeCount {
		external.Nodes = append(external.Nodes, Node{Name: fmt.Sprint("#", index+1), Role: RoleEdge, Capacity: 1000 * units.Gbps, MaxViewers: math.MaxInt32})
	}
	for region, count := range steeringCounts {
		for range count {
			external.Nodes = append(external.Nodes, Node{Role: RoleSteering, Region: region})
		}
	}
	return &external
}
