package steering

import (
	"net/netip"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/transport/owners"
)

// Without a hint, a client network is an address prefix of the longest length that BGP routes globally.
const (
	ipv4NetworkBits = 24
	ipv6NetworkBits = 48
)

// computeNetworkID identifies the client network of a viewer at address.
func computeNetworkID(hint string, address netip.Addr) uint32 {
	if hint != "" {
		return uint32(xxhash.Sum64String(hint))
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

// regionIndex finds a viewer's home region.
type regionIndex struct {
	byLowerCaseName map[string]string
	byPrefix        map[netip.Prefix]string
	// prefixLengths holds the distinct lengths in byPrefix, longest first.
	prefixLengths []int
}

func newRegionIndex(regions []config.Region) *regionIndex {
	index := &regionIndex{byLowerCaseName: map[string]string{}, byPrefix: map[netip.Prefix]string{}}
	for _, region := range regions {
		index.byLowerCaseName[strings.ToLower(region.Name)] = region.Name
		for _, prefix := range region.ClientPrefixes {
			index.byPrefix[prefix.Masked()] = region.Name
			index.prefixLengths = append(index.prefixLengths, prefix.Bits())
		}
	}
	slices.Sort(index.prefixLengths)
	index.prefixLengths = slices.Compact(index.prefixLengths)
	slices.Reverse(index.prefixLengths)
	return index
}

// findHomeRegion returns the region that hint names, or else the one with the
// longest prefix that contains address, or else "".
func (index *regionIndex) findHomeRegion(hint string, address netip.Addr) string {
	if name, isKnown := index.byLowerCaseName[strings.ToLower(hint)]; isKnown {
		return name
	}
	for _, length := range index.prefixLengths {
		// An IPv6 length is an error for an IPv4 address, and the zero prefix matches nothing.
		prefix, _ := address.Unmap().Prefix(length)
		if name, isKnown := index.byPrefix[prefix]; isKnown {
			return name
		}
	}
	return ""
}
