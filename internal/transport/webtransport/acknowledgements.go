package webtransport

import (
	"hash/maphash"
	"net/netip"
	"time"
)

const (
	// A packet below maxAcknowledgementLength cannot hold a viewer's datagram, and is almost always an acknowledgement.
	maxAcknowledgementLength = 88
	// setupPacketCount covers the handshake and the request, or the validation of a new path.
	setupPacketCount = 64
	// acknowledgementInterval is a small part of the time that windowSize lasts.
	acknowledgementInterval = 40 * time.Millisecond
)

// acknowledgementFilter drops most acknowledgements before they are decrypted. Under loss a browser sends one for every
// few packets, but each repeats the earlier ones, and only fixedWindow needs them. QUIC recovers anything else as it would a loss.
type acknowledgementFilter struct {
	seed maphash.Seed
	// A collision only lets more packets pass.
	sources [4096]struct {
		address     netip.AddrPort
		packetCount int
		passTime    time.Time
	}
}

func (f *acknowledgementFilter) shouldDrop(now time.Time, from netip.AddrPort, length int) bool {
	if length >= maxAcknowledgementLength {
		return false
	}
	source := &f.sources[maphash.Comparable(f.seed, from)%uint64(len(f.sources))]
	if source.address != from || now.Sub(source.passTime) > handshakeTimeout {
		source.address, source.packetCount = from, 0
	}
	if source.packetCount++; source.packetCount > setupPacketCount && now.Sub(source.passTime) < acknowledgementInterval {
		return true
	}
	source.passTime = now
	return false
}
