package scenario

import (
	"fmt"

	"github.com/bolero-sports/spillway/internal/config/units"
)

// Role is the kind of a process.
type Role string

// The roles that a fault can name.
const (
	RoleEdge      Role = "edge"
	RoleShield    Role = "shield"
	RoleSteering  Role = "steering"
	RoleOrigin    Role = "origin"
	RolePublisher Role = "publisher"
)

// Roles lists every role.
var Roles = []Role{RoleEdge, RoleShield, RoleSteering, RoleOrigin, RolePublisher}

const (
	originReplicaCount     = 3
	steeringNodesPerRegion = 3
)

// Node is one process of the scenario's cluster.
type Node struct {
	Name   string
	Role   Role
	Region int
	// Capacity and MaxViewers are set for edges only.
	Capacity   units.Rate
	MaxViewers int
}

// ListNodes returns the indexes of the nodes of role in region. The empty role
// matches all roles, and the region Any all regions.
func (s *Scenario) ListNodes(role Role, region int) []int {
	var indexes []int
	for index := range s.Nodes {
		node := &s.Nodes[index]
		if (role == "" || node.Role == role) && (region == Any || node.Region == region) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// regionServers is the scaled server inventory of one region instance.
type regionServers struct {
	shieldCount int
	edges       []Node
}

func (s *Scenario) addNodes(inventories []regionServers) {
	for region, inventory := range inventories {
		for index, edge := range inventory.edges {
			edge.Name, edge.Role, edge.Region = s.formatNodeName(region, RoleEdge, index), RoleEdge, region
			s.Nodes = append(s.Nodes, edge)
		}
	}
	s.EdgeCount = len(s.Nodes)
	for region, inventory := range inventories {
		s.addRegionalNodes(region, RoleShield, inventory.shieldCount)
		s.addRegionalNodes(region, RoleSteering, steeringNodesPerRegion)
	}
	for index := range originReplicaCount {
		name := fmt.Sprintf("%s-%d", RoleOrigin, index+1)
		s.Nodes = append(s.Nodes, Node{Name: name, Role: RoleOrigin, Region: index % len(s.Regions)})
	}
	s.Nodes = append(s.Nodes, Node{Name: string(RolePublisher), Role: RolePublisher})
}

func (s *Scenario) addRegionalNodes(region int, role Role, count int) {
	for index := range count {
		s.Nodes = append(s.Nodes, Node{Name: s.formatNodeName(region, role, index), Role: role, Region: region})
	}
}

func (s *Scenario) formatNodeName(region int, role Role, index int) string {
	return fmt.Sprintf("%s-%s-%d", s.Regions[region].Name, role, index+1)
}
