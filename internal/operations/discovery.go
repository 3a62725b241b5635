package operations

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

// discoveryTimeout is what a silent region adds to each command. It covers four round trips between continents.
const discoveryTimeout = 1500 * time.Millisecond

// AddReportingEdges returns a copy of deployment that also lists the edges which only report to steering.
// The first steering node of a region that responds speaks for it.
func (c *Client) AddReportingEdges(ctx context.Context, deployment *config.Config) *config.Config {
	isListed := collectNodeNames(deployment)
	steeringByRegion := map[string][]config.Node{}
	for _, entry := range deployment.ListNodes() {
		if entry.Role == pki.RoleSteering {
			steeringByRegion[entry.Region] = append(steeringByRegion[entry.Region], entry)
		}
	}
	extended := *deployment
	extended.Regions = slices.Clone(deployment.Regions)
	runConcurrently(len(extended.Regions), maxConcurrentRequests/4, func(index int) {
		region := &extended.Regions[index]
		region.Edges = slices.Clone(region.Edges)
		for _, edge := range c.fetchEdgeStatuses(ctx, steeringByRegion[region.Name]) {
			if !isListed[edge.Name] && isMember(&edge) {
				region.Edges = append(region.Edges, config.EdgeNode{
					Name: edge.Name, Address: edge.NodeAddress, ViewerAddress: edge.HTTPSHost, Capacity: units.Rate(edge.Capacity), MaxViewers: edge.MaxViewers,
				})
			}
		}
	})
	return &extended
}

// isMember is false for an edge that has stopped after a drain, or was removed from the configuration. One that is unreachable may still run.
func isMember(edge *placement.EdgeStatus) bool {
	if edge.NodeAddress == "" || edge.State == placement.EdgeUnreachable && (edge.Draining || edge.WasConfigured) {
		return false
	}
	return !edge.Draining || steering.HasCurrentReport(edge) && !edge.WasConfigured
}

func (c *Client) fetchEdgeStatuses(ctx context.Context, steeringNodes []config.Node) (edges []placement.EdgeStatus) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	var first sync.Once
	runConcurrently(len(steeringNodes), len(steeringNodes), func(index int) {
		if details := c.CollectStatuses(ctx, steeringNodes[index:index+1])[0].Steering; details != nil {
			first.Do(func() { edges = details.Edges })
			cancel()
		}
	})
	return edges
}
