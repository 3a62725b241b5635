package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/config/units"
)

// Layout assigns a scenario's nodes and viewers to machines. It is a pure
// function of the scenario and the machine counts, so every machine derives the same one.
type Layout struct {
	// NodeMachines holds the machine index of each node.
	NodeMachines []int
	// ViewerMachines lists, for each region, the machines that divide its viewers evenly.
	ViewerMachines [][]int
}

// NewLayout keeps each region on as few machines as an even load allows. The
// last viewerMachineCount machines run only viewers; with 0, a region's viewers
// share the machines of its nodes.
func NewLayout(s *scenario.Scenario, machineCount, viewerMachineCount int) (*Layout, error) {
	serverMachineCount := machineCount - viewerMachineCount
	if viewerMachineCount < 0 || serverMachineCount < 1 {
		return nil, fmt.Errorf("the number of viewer machines must be between 0 and %d, got %d", machineCount-1, viewerMachineCount)
	}
	serverMachines := assignRegions(s.Regions, 0, serverMachineCount)
	layout := &Layout{ViewerMachines: serverMachines}
	if viewerMachineCount > 0 {
		layout.ViewerMachines = assignRegions(weighFailingRegions(s), serverMachineCount, viewerMachineCount)
	}
	layout.NodeMachines = make([]int, len(s.Nodes))
	for region, machines := range serverMachines {
		layout.assignNodes(s, s.ListNodes("", region), machines)
	}
	return layout, nil
}

// failoverLoadFactor is how many times its usual datagrams a viewer exchanges while it leaves a failed region.
const failoverLoadFactor = 5

// weighFailingRegions returns the regions, with the share of each that fails as a whole raised to its generators' peak load.
func weighFailingRegions(s *scenario.Scenario) []scenario.Region {
	regions := slices.Clone(s.Regions)
	for _, fault := range s.Faults {
		if fault.Region != scenario.Any && fault.Role == "" && fault.Count.Fraction == 1 {
			regions[fault.Region].Share = failoverLoadFactor * s.Regions[fault.Region].Share
		}
	}
	return regions
}

// assignNodes gives machines equal edge capacity, largest edge first, and the other nodes in turn.
func (l *Layout) assignNodes(s *scenario.Scenario, nodes, machines []int) {
	slices.SortStableFunc(nodes, func(a, b int) int { return cmp.Compare(s.Nodes[b].Capacity, s.Nodes[a].Capacity) })
	capacities := make([]units.Rate, len(machines))
	for position, node := range nodes {
		index := position % len(machines)
		if s.Nodes[node].Role == scenario.RoleEdge {
			index = slices.Index(capacities, slices.Min(capacities))
			capacities[index] += s.Nodes[node].Capacity
		}
		l.NodeMachines[node] = machines[index]
	}
}

// ListNodes returns the indexes of the nodes on machine.
func (l *Layout) ListNodes(machine int) []int {
	var nodes []int
	for node, nodeMachine := range l.NodeMachines {
		if nodeMachine == machine {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// GetViewerShares returns the fraction of each region's viewers that machine runs.
func (l *Layout) GetViewerShares(machine int) []float64 {
	shares := make([]float64, len(l.ViewerMachines))
	for region, machines := range l.ViewerMachines {
		if slices.Contains(machines, machine) {
			shares[region] = 1 / float64(len(machines))
		}
	}
	return shares
}

// assignRegions returns the machines of each region, out of machineCount from firstMachine.
func assignRegions(regions []scenario.Region, firstMachine, machineCount int) [][]int {
	if machineCount < len(regions) {
		return packRegions(regions, firstMachine, machineCount)
	}
	// Each further machine goes to the region with the highest share per machine.
	counts := slices.Repeat([]int{1}, len(regions))
	loads := make([]float64, len(regions))
	for range machineCount - len(regions) {
		for region := range regions {
			loads[region] = regions[region].Share / float64(counts[region])
		}
		counts[slices.Index(loads, slices.Max(loads))]++
	}
	machines := make([][]int, len(regions))
	for region, count := range counts {
		for range count {
			machines[region] = append(machines[region], firstMachine)
			firstMachine++
		}
	}
	return machines
}

// packRegions puts each region, largest first, on the least loaded machine.
func packRegions(regions []scenario.Region, firstMachine, machineCount int) [][]int {
	order := make([]int, len(regions))
	for region := range order {
		order[region] = region
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(regions[b].Share, regions[a].Share) })
	machines := make([][]int, len(regions))
	loads := make([]float64, machineCount)
	for _, region := range order {
		machine := slices.Index(loads, slices.Min(loads))
		loads[machine] += regions[region].Share
		machines[region] = []int{firstMachine + machine}
	}
	return machines
}

// ListViewerMachines returns the sorted machines that run viewers of region, which may be scenario.Any.
func (l *Layout) ListViewerMachines(region int) []int {
	if region != scenario.Any {
		return l.ViewerMachines[region]
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.ViewerMachines...))))
}
