package loadgen

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// externalServers gives each edge of a running deployment one of the scenario's, when steering first names it.
type externalServers struct {
	// byAddress and byHost map a netip.AddrPort and a URL's host to a *server.
	byAddress, byHost sync.Map
	mutex             sync.Mutex
	unused            []server
}

// NewExternal is New for a deployment that runs already. steeringHosts holds, for each region of the
// scenario, the HOST:PORT of its steering nodes. It replaces the scenario's nodes, ViewerAddresses and BindAddress.
func NewExternal(config Config, steeringHosts [][]string) (*Generator, error) {
	var counts []int
	for _, hosts := range steeringHosts {
		counts = append(counts, len(hosts))
	}
	// The deployment's kernel settings are the operator's.
	config.Scenario, config.DefaultTCP = config.Scenario.WithExternalNodes(counts), true
	edgeCount, hosts := config.Scenario.EdgeCount, slices.Concat(steeringHosts...)
	config.ViewerAddresses = make([]netip.AddrPort, edgeCount)
	for _, host := range hosts {
		// Connecting a UDP socket resolves the name and selects the local address. It sends nothing.
		socket, err := net.Dial("udp4", host)
		if err != nil {
			return nil, fmt.Errorf("steering node %s: %w", host, err)
		}
		config.ViewerAddresses = append(config.ViewerAddresses, socket.RemoteAddr().(*net.UDPAddr).AddrPort())
		config.BindAddress = socket.LocalAddr().(*net.UDPAddr).AddrPort().Addr()
		socket.Close()
	}
	generator, err := New(config)
	if err != nil {
		return nil, err
	}
	n := generator.network
	n.external, n.references.isUnknown = &externalServers{unused: n.servers[:edgeCount]}, true
	for index, host := range hosts {
		n.servers[edgeCount+index].host = host
		n.external.byHost.Store(host, &n.servers[edgeCount+index])
	}
	return generator, nil
}

// getCloseDuration returns how long the links outlast the run. A deployment that misses the viewers' last packets counts them as frozen.
func (n *network) getCloseDuration() time.Duration {
	if n.external == nil {
		return 0
	}
	return time.Second
}

// findServer returns nil for an unknown address.
func (n *network) findServer(address netip.AddrPort) *server {
	found := n.serversByAddress[address]
	if found == nil && n.external != nil {
		stored, _ := n.external.byAddress.Load(address)
		found, _ = stored.(*server)
	}
	return found
}

// resolveEdge is findServer for an address that steering has named.
func (n *network) resolveEdge(address netip.AddrPort) *server {
	if e := n.external; e != nil && n.findServer(address) == nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if n.findServer(address) == nil && len(e.unused) > 0 {
			e.unused[0].address = address
			e.byAddress.Store(address, &e.unused[0])
			e.unused = e.unused[1:]
		}
	}
	return n.findServer(address)
}

// resolveHost is resolveEdge for the host of a URL.
func (n *network) resolveHost(host string) *server {
	if address, err := netip.ParseAddrPort(host); err == nil || n.external == nil {
		return n.resolveEdge(address)
	}
	if _, _, err := net.SplitHostPort(host); err != nil {
		host += ":443"
	}
	stored, isKnown := n.external.byHost.Load(host)
	if !isKnown {
		address, err := net.ResolveUDPAddr("udp4", host)
		if err != nil {
			return nil
		}
		stored, _ = n.external.byHost.LoadOrStore(host, n.resolveEdge(netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port())))
	}
	return stored.(*server)
}
