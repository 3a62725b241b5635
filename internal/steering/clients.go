package steering

import (
	"cmp"
	"encoding/binary"
	"net/netip"

	"github.com/cespare/xxhash/v2"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/transport/owners"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

// Without a hint or an ASN, a client network is an address prefix of the longest length that BGP routes globally.
const (
	ipv4NetworkBits = 24
	ipv6NetworkBits = 48
)

// computeNetworkID identifies the client network of a viewer at address. asn is 0 if it is unknown.
func computeNetworkID(hint string, asn config.ASN, address netip.Addr) uint32 {
	if hint != "" {
		return uint32(xxhash.Sum64String(hint))
	}
	if asn != 0 {
		return uint32(xxhash.Sum64(binary.BigEndian.AppendUint32(make([]byte, 0, 4), uint32(asn))))
	}
	octets := address.As16()
	length := ipv6NetworkBits / 8
	if address.Unmap().Is4() {
		length = len(octets) - (32-ipv4NetworkBits)/8
	}
	return uint32(xxhash.Sum64(octets[:length]))
}

// computeClientID identifies the sender of a join. Many viewers may share a token without a subject, so its address or IPv6 /64 counts too.
func computeClientID(subject string, address netip.Addr) uint64 {
	id := xxhash.Sum64String(subject)
	if auth.IsAnonymousSubject(subject) {
		prefix := owners.GetSourcePrefix(address)
		octets := prefix.Addr().As16()
		id ^= xxhash.Sum64(octets[:])
	}
	return id
}

// isOutsider reports whether this node's region is restricted to other viewers than the one at address. Such a viewer gets a placement, but no media.
func (s *server) isOutsider(address netip.Addr) bool {
	return !s.env.GetClientMap().MayUseRegion(s.env.Region, address)
}

// maySendMedia is for the holder of a ticket, who need not be at the address that joined.
func (s *server) maySendMedia(channel string, address netip.Addr) bool {
	return !s.isOutsider(address) && s.env.GetClientMap().MayWatchChannel(channel, address)
}

// locateViewer sets the HomeRegion and IsOutsider of request. It returns the ID of the viewer's home, which is 0 for an outsider without one.
func (s *server) locateViewer(request *placement.Request, regionHint string, address netip.Addr) wire.RegionID {
	home := s.env.GetClientMap().FindHomeRegion(regionHint, address)
	request.IsOutsider = home != s.env.Region && s.isOutsider(address)
	if home = cmp.Or(home, s.env.Region); home != s.env.Region {
		request.HomeRegion = home
	} else if request.IsOutsider {
		return 0
	}
	return wire.ComputeRegionID(home)
}

func (s *server) prefetchClients(messages []udp.Message) {
	addresses := make([]netip.Addr, 0, receiveBatchSize)
	for index := range messages {
		addresses = append(addresses, messages[index].From.Addr())
	}
	s.env.GetClientMap().PrefetchAddresses(addresses)
}
