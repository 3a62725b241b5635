package config

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/node/pki"
)

// TakeoverSettings is the `takeover` section, which says how the network learns of a service address's holder.
type TakeoverSettings struct {
	// Interface is where viewers' packets arrive. By default it is the one whose subnet contains the service addresses.
	Interface string `yaml:"interface"`
	// IsRouted allows a takeover on a network that ignores ARP. Turn it on there, as in a cloud.
	// It is off because the holder must then serve all of a dead node's viewers itself: see journal/service-addresses.md.
	IsRouted bool `yaml:"routed"`
	// Command runs with two more arguments: acquire or release, and the address.
	Command []string `yaml:"command,flow"`
	// StateDirectory keeps each address's voters across restarts. Load resolves it only in a deployment with service addresses.
	StateDirectory string `yaml:"state_directory"`
}

func (s *TakeoverSettings) validate() error {
	return cmp.Or(
		strictyaml.Require(len(s.Command) == 0 || s.Command[0] != "", "command", "a program and its arguments", s.Command),
		strictyaml.Require(len(s.Command) > 0 || !s.IsRouted, "command", "a program that moves the route if routed is true", s.Command),
	)
}

// ServiceAddresses holds the IP addresses that other machines take over from a node. Either may be invalid.
type ServiceAddresses struct{ IPv4, IPv6 netip.Addr }

func newServiceAddresses(addresses []netip.Addr) (result ServiceAddresses) {
	for _, address := range addresses {
		if address.Is4() {
			result.IPv4 = address
		} else {
			result.IPv6 = address
		}
	}
	return result
}

// List returns the valid addresses, IPv4 first.
func (a ServiceAddresses) List() []netip.Addr {
	return slices.DeleteFunc([]netip.Addr{a.IPv4, a.IPv6}, func(address netip.Addr) bool { return !address.IsValid() })
}

// HasServiceAddress reports whether the node's viewer address can outlive it.
func (n Node) HasServiceAddress() bool { return n.ServiceAddresses != ServiceAddresses{} }

func (c *Config) validateServiceAddresses() error {
	// users holds a node that needs the address for itself.
	users := map[netip.Addr]string{}
	for _, node := range c.iterateNodes() {
		permanent := []string{node.Address, node.ListenAddress}
		if !node.HasServiceAddress() {
			permanent = append(permanent, node.ViewerAddress, node.ViewerListenAddress)
		}
		for _, text := range permanent {
			if address, err := netip.ParseAddrPort(text); err == nil {
				users[address.Addr().Unmap()] = node.Name
			}
		}
	}
	firstNodes := map[string]Node{}
	for listKey, node := range c.iterateNodes() {
		if !node.HasServiceAddress() {
			continue
		}
		firstNodes[listKey] = cmp.Or(firstNodes[listKey], node)
		if err := validateServiceNode(node, c.getListedAddresses(node), firstNodes[listKey], users); err != nil {
			return strictyaml.Prefix(strictyaml.FormatIndex(listKey, node.Index), err)
		}
	}
	return nil
}

func (c *Config) getListedAddresses(node Node) []netip.Addr {
	if node.Role == pki.RoleEdge {
		return c.FindRegion(node.Region).Edges[node.Index].ServiceAddresses
	}
	return c.FindRegion(node.Region).Steering[node.Index].ServiceAddresses
}

// validateServiceNode adds the addresses of node to users. peer is a node that may have to take them over.
func validateServiceNode(node Node, listed []netip.Addr, peer Node, users map[netip.Addr]string) error {
	const key = "service_addresses"
	for _, address := range listed {
		err := cmp.Or(
			strictyaml.Require(address.IsGlobalUnicast() && !address.Is4In6() && address.Zone() == "", key, "unicast addresses other than loopback and link-local ones", address),
			strictyaml.Require(users[address] == "", key, "addresses that nothing else uses, but "+users[address]+" does", address),
		)
		if err != nil {
			return err
		}
		users[address] = node.Name
	}
	own, other := node.ServiceAddresses, peer.ServiceAddresses
	listenKey := "viewer_listen_address"
	if node.ViewerListenAddress == node.ViewerAddress {
		listenKey = "viewer_address"
	}
	host, _ := splitAddress(node.ViewerListenAddress)
	literal, err := netip.ParseAddr(host)
	return cmp.Or(
		strictyaml.Require(len(listed) == len(own.List()), key, "at most one IPv4 and one IPv6 address", listed),
		strictyaml.Require(own.IPv4.IsValid() == other.IPv4.IsValid() && own.IPv6.IsValid() == other.IPv6.IsValid(), key, "of the same IP versions as those of "+peer.Name, listed),
		strictyaml.Require(host != "" && (err != nil || slices.Equal(listed, []netip.Addr{literal})), listenKey,
			"the only one of service_addresses, or a name for all of them, with a port", node.ViewerListenAddress),
	)
}
