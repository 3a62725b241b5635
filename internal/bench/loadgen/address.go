package loadgen

import (
	"encoding/binary"
	"fmt"
	"net/netip"
)

// loopbackViewerPrefix is local on every Linux machine, and clear of the addresses that nodes are given.
var loopbackViewerPrefix = netip.MustParsePrefix("127.64.0.0/10")

// assignAddress gives v an address of Config.ViewerPrefix, if that is set. Addresses
// are taken in turn, so that one is not reused while symbols for it are in flight.
func (s *shard) assignAddress(v *emulatedViewer) error {
	prefix := s.config.ViewerPrefix
	if !prefix.IsValid() {
		return nil
	}
	// The first and the last address of a prefix are not for hosts.
	addressCount := uint32(1)<<(32-prefix.Bits()) - 2
	if len(s.viewersByAddress) >= int(addressCount) {
		return fmt.Errorf("all %d addresses of %s are in use", addressCount, prefix)
	}
	for !v.address.IsValid() || s.viewersByAddress[v.address.As4()] != nil {
		address := prefix.Masked().Addr().As4()
		binary.BigEndian.PutUint32(address[:], binary.BigEndian.Uint32(address[:])+1+s.network.assignedAddressCount.Add(1)%addressCount)
		v.address = netip.AddrFrom4(address)
	}
	s.viewersByAddress[v.address.As4()] = v
	return nil
}

func (s *shard) releaseAddress(v *emulatedViewer) {
	if v.address.IsValid() {
		delete(s.viewersByAddress, v.address.As4())
	}
}

// findViewerAt returns the viewer that has address, or nil.
func (s *shard) findViewerAt(address netip.Addr) *emulatedViewer {
	if !address.Is4() {
		return nil
	}
	return s.viewersByAddress[address.As4()]
}
