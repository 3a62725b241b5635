package config

import (
	"cmp"
	"iter"
	"slices"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/node/pki"
)

// Node is the entry of a node of any role. Fields that the role does not have are zero.
type Node struct {
	// Name is unique in the deployment.
	Name   string
	Role   pki.Role
	Region string
	// Index is the position in Config.Origins, or in the region's list for the role.
	Index int
	// Address is the host:port at which other nodes reach this one over mutual TLS.
	Address string
	// ListenAddress is the local address to bind for Address. It defaults to Address.
	ListenAddress string
	// ViewerAddress is the host:port at which viewers reach a steering node or an edge, over UDP and HTTPS.
	ViewerAddress string
	// ViewerListenAddress is the local address to bind for ViewerAddress. It defaults to ViewerAddress.
	ViewerListenAddress string
	// ServiceAddresses are those of ViewerListenAddress, if other machines take them over when the node fails.
	ServiceAddresses ServiceAddresses
	// DataDirectory holds an origin replica's timeline and segments.
	DataDirectory string
	// Capacity is an edge's egress rate to viewers, including headers, repair data and retransmissions.
	Capacity units.Rate
	// MaxViewers is the number of concurrent viewers that an edge may admit.
	MaxViewers int
}

// ListNodes returns the origin replicas, then each region's shields, steering nodes and edges.
func (c *Config) ListNodes() []Node {
	var nodes []Node
	for _, node := range c.iterateNodes() {
		nodes = append(nodes, node)
	}
	return nodes
}

// FindNode returns the node with the given name.
func (c *Config) FindNode(name string) (Node, bool) {
	return c.findNodeFunc(func(nodeName, _ string) bool { return nodeName == name })
}

// FindNodeByAddress returns the node with the given mutual TLS address.
func (c *Config) FindNodeByAddress(address string) (Node, bool) {
	return c.findNodeFunc(func(_, nodeAddress string) bool { return nodeAddress == address })
}

// FindRegion returns the region with the given name, or nil.
func (c *Config) FindRegion(name string) *Region {
	for index := range c.Regions {
		if c.Regions[index].Name == name {
			return &c.Regions[index]
		}
	}
	return nil
}

// ListViewerHosts returns the host of each viewer address.
func (c *Config) ListViewerHosts() []string {
	var hosts []string
	for _, node := range c.iterateNodes() {
		if host, hasPort := splitAddress(node.ViewerAddress); hasPort {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// findNodeFunc converts only the entries of the matching node's region, because every new connection calls it.
func (c *Config) findNodeFunc(isMatch func(name, address string) bool) (Node, bool) {
	searched := Config{Origins: c.Origins}
	for index := range c.Regions {
		if region := &c.Regions[index]; slices.ContainsFunc(region.Shields, func(n ShieldNode) bool { return isMatch(n.Name, n.Address) }) ||
			slices.ContainsFunc(region.Steering, func(n SteeringNode) bool { return isMatch(n.Name, n.Address) }) ||
			slices.ContainsFunc(region.Edges, func(n EdgeNode) bool { return isMatch(n.Name, n.Address) }) {
			searched.Regions = c.Regions[index : index+1]
			break
		}
	}
	for _, node := range searched.iterateNodes() {
		if isMatch(node.Name, node.Address) {
			return node, true
		}
	}
	return Node{}, false
}

// iterateNodes yields each node with the key of the list that contains it.
func (c *Config) iterateNodes() iter.Seq2[string, Node] {
	return func(yield func(string, Node) bool) {
		if !yieldEntries(yield, "origins", "", c.Origins) {
			return
		}
		for index, region := range c.Regions {
			key := strictyaml.FormatIndex("regions", index)
			if !yieldEntries(yield, key+".shields", region.Name, region.Shields) ||
				!yieldEntries(yield, key+".steering", region.Name, region.Steering) ||
				!yieldEntries(yield, key+".edges", region.Name, region.Edges) {
				return
			}
		}
	}
}

type nodeEntry interface{ convertToNode() Node }

func yieldEntries[Entry nodeEntry](yield func(string, Node) bool, listKey, regionName string, entries []Entry) bool {
	for index, entry := range entries {
		node := entry.convertToNode()
		node.Index = index
		node.Region = cmp.Or(node.Region, regionName)
		node.ListenAddress = cmp.Or(node.ListenAddress, node.Address)
		node.ViewerListenAddress = cmp.Or(node.ViewerListenAddress, node.ViewerAddress)
		if !yield(listKey, node) {
			return false
		}
	}
	return true
}

func (n OriginNode) convertToNode() Node {
	return Node{
		Role: pki.RoleOrigin, Name: n.Name, Address: n.Address, ListenAddress: n.ListenAddress,
		Region: n.Region, DataDirectory: n.DataDirectory,
	}
}

func (n ShieldNode) convertToNode() Node {
	return Node{Role: pki.RoleShield, Name: n.Name, Address: n.Address, ListenAddress: n.ListenAddress}
}

func (n SteeringNode) convertToNode() Node {
	return Node{
		Role: pki.RoleSteering, Name: n.Name, Address: n.Address, ListenAddress: n.ListenAddress,
		ViewerAddress: n.ViewerAddress, ViewerListenAddress: n.ViewerListenAddress, ServiceAddresses: newServiceAddresses(n.ServiceAddresses),
	}
}

func (n EdgeNode) convertToNode() Node {
	return Node{
		Role: pki.RoleEdge, Name: n.Name, Address: n.Address, ListenAddress: n.ListenAddress,
		ViewerAddress: n.ViewerAddress, ViewerListenAddress: n.ViewerListenAddress, ServiceAddresses: newServiceAddresses(n.ServiceAddresses),
		Capacity: n.Capacity, MaxViewers: n.MaxViewers,
	}
}
