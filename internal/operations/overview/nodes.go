package overview

import (
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

// NodeState is the state of a node of any role.
type NodeState struct {
	Name, Region, State string
	Role                pki.Role
	IsReady             bool
	// Incarnation changes when the node restarts, and is 0 while unknown.
	Incarnation uint64
	// Edge is set for an edge.
	Edge *Edge
}

// GetLocation returns the edge, or the region of another node.
func (n *NodeState) GetLocation() Location {
	if n.Edge != nil {
		return Location{n.Region, n.Name}
	}
	return Location{Region: n.Region}
}

// ListNodeStates returns every node, with edges last.
func (o *Overview) ListNodeStates() []NodeState {
	states := make([]NodeState, 0, len(o.Nodes)+o.EdgeCount)
	for _, node := range o.Nodes {
		state := NodeState{Name: node.Name, Region: node.Region, State: node.GetState(), Role: node.Role, IsReady: node.IsReady}
		if node.Error == "" {
			state.Incarnation = uint64(node.StartTime.UnixNano())
		}
		states = append(states, state)
	}
	for regionIndex := range o.Regions {
		for index := range o.Regions[regionIndex].Edges {
			edge := &o.Regions[regionIndex].Edges[index]
			states = append(states, NodeState{
				Name: edge.Status.Name, Region: o.Regions[regionIndex].Name, State: string(edge.GetState()), Role: pki.RoleEdge, Incarnation: edge.Status.Incarnation, Edge: edge,
				IsReady: edge.GetState() == placement.EdgeActive,
			})
		}
	}
	return states
}

// GetState returns steering's view of the edge, in which a report that is only a little late makes no difference.
func (e *Edge) GetState() placement.EdgeState {
	if e.Status.State == placement.EdgeUnreachable {
		return EdgeDown
	}
	if address := e.Status.ServiceAddress; e.Status.State == placement.EdgeDraining && address != nil && address.Holder != e.Status.Name {
		return EdgeFenced
	}
	if e.Status.State != placement.EdgeActive && e.Status.State != placement.EdgeSilent {
		return e.Status.State
	}
	if e.MissingEdgeCount > 0 {
		return placement.EdgeSilent
	}
	if e.Status.HasInvalidCertificate {
		return EdgeInvalidCertificate
	}
	return placement.EdgeActive
}
