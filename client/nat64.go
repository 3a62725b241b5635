package client

import (
	"context"
	"net"
	"net/netip"
	"time"
)

const (
	// discoveryName has only the IPv4 address discoveryAddress and its neighbor, so DNS64 answers with the network's prefix (RFC 7050).
	discoveryName    = "ipv4only.arpa."
	discoveryTimeout = time.Second
	// reservedByteIndex is the byte of an IPv6 address that an embedded IPv4 address skips (RFC 6052, section 2.2).
	reservedByteIndex = 8
)

var (
	discoveryAddress = netip.AddrFrom4([4]byte{192, 0, 0, 170})
	wellKnownPrefix  = netip.MustParsePrefix("64:ff9b::/96")
)

// hasRoute reports whether the system can send to address. It sends nothing.
func hasRoute(address netip.AddrPort) bool {
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(address))
	return err == nil && connection.Close() == nil
}

// discoverPrefix returns the NAT64 prefix that the network's resolver reveals, or else the well-known one.
func discoverPrefix(ctx context.Context) netip.Prefix {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip6", discoveryName)
	return findPrefix(addresses)
}

func findPrefix(addresses []netip.Addr) netip.Prefix {
	for _, address := range addresses {
		for _, length := range []int{96, 64, 56, 48, 40, 32} {
			if prefix := netip.PrefixFrom(address, length).Masked(); address.Is6() && embedAddress(prefix, discoveryAddress) == address {
				return prefix
			}
		}
	}
	return wellKnownPrefix
}

// embedAddress returns the IPv6 address that a translator with prefix maps to the IPv4 address.
func embedAddress(prefix netip.Prefix, address netip.Addr) netip.Addr {
	embedded, index := prefix.Addr().As16(), prefix.Bits()/8
	for _, value := range address.As4() {
		if index == reservedByteIndex {
			index++
		}
		embedded[index] = value
		index++
	}
	return netip.AddrFrom16(embedded)
}

// findRoute sets server.route. An IPv4 server to which the system has no route is reached through NAT64, once its prefix is known.
func (n *network) findRoute(server *peer) {
	server.route = server.address
	if !server.address.Addr().Is4() || hasRoute(server.address) {
		return
	}
	n.stream.goroutines.Go(func() {
		route := netip.AddrPortFrom(embedAddress(discoverPrefix(n.stream.lifetime), server.address.Addr()), server.address.Port())
		n.stream.mutex.Lock()
		defer n.stream.mutex.Unlock()
		// A name with DNS64 gives both addresses, and the second is then a peer of its own.
		if id := n.peers.ids[server.address]; n.peers.ids[route] == 0 || n.peers.ids[route] == id {
			server.route, n.peers.ids[route] = route, id
		}
	})
}
