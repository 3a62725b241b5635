package clientmap

import (
	"math/bits"
	"net/netip"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// See journal/client-map.md for what this file gains.
const (
	// largeTableLength is the number of entries from which a table exceeds a core's cache.
	largeTableLength    = 1 << 15
	prefetchBatchLength = 64
)

func (t *familyTable[Key]) appendEntry(added entry[Key]) {
	if t.entries = append(t.entries, added); len(t.entries) == largeTableLength && cap(t.entries) < MaxPrefixCount {
		t.moveOffHeap()
	}
}

// moveOffHeap moves the entries to address space for the largest table, of which only the used pages become resident. In the heap, they would
// be copied as they grow, and the garbage collector would let as much garbage collect beside them. Whoever reads them must keep t alive.
func (t *familyTable[Key]) moveOffHeap() {
	const capacity = MaxPrefixCount + 1
	memory, err := unix.Mmap(-1, 0, capacity*int(unsafe.Sizeof(t.entries[0])), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return // The heap works too.
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // A kernel without huge pages is only slower.
	t.entries = append(unsafe.Slice((*entry[Key])(unsafe.Pointer(&memory[0])), capacity)[:0], t.entries...)
	runtime.AddCleanup(t, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
}

// PrefetchAddresses loads what the lookups of addresses will read into the CPU's cache.
// One lookup waits for each cache miss in turn, whereas those of a batch overlap.
func (m *Map) PrefetchAddresses(addresses []netip.Addr) {
	for batch := range slices.Chunk(addresses, prefetchBatchLength) {
		m.prefixes.prefetchAddresses(batch)
		for _, source := range m.databases {
			source.asns.prefetchAddresses(batch)
			if len(m.regionsByCountry)+len(m.channelCountries) > 0 {
				source.countries.prefetchAddresses(batch)
			}
		}
	}
}

func (t *prefixTable) prefetchAddresses(batch []netip.Addr) {
	if len(t.ipv4.entries) >= largeTableLength {
		t.ipv4.prefetchAddresses(batch, true)
	}
	if len(t.ipv6.entries) >= largeTableLength {
		t.ipv6.prefetchAddresses(batch, false)
	}
}

// getLeadingBits returns the first 64 bits of an IPv6 address, or an IPv4 address twice.
func getLeadingBits[Key key](address Key) uint64 {
	return uint64(address[0])<<32 | uint64(address[min(1, len(address)-1)])
}

// prefetchAddresses runs the binary searches of the addresses of one IP version in turns, without a branch that depends on a load.
func (t *familyTable[Key]) prefetchAddresses(batch []netip.Addr, isIPv4 bool) {
	type search struct{ target, low, length uint64 }
	searches, maxLength := make([]search, 0, prefetchBatchLength), uint64(0)
	for _, address := range batch {
		if words := splitAddress(address); address.Unmap().Is4() == isIPv4 {
			if isIPv4 {
				words[0], words[1] = words[3], words[3]
			}
			searches = append(searches, search{target: getLeadingBits(words)})
		}
	}
	for index := range searches {
		s, slot := &searches[index], t.findSlot(uint32(searches[index].target>>32))
		s.low = uint64(max(t.slotStarts[slot], 1) - 1)
		s.length = uint64(t.slotStarts[slot+1]) - s.low
		maxLength = max(maxLength, s.length)
	}
	for range bits.Len64(maxLength) + 1 {
		for index := range searches {
			s := &searches[index]
			half := s.length / 2
			_, isAfterTarget := bits.Sub64(s.target, getLeadingBits(t.entries[s.low+half].address), 0)
			s.low, s.length = s.low+half&(isAfterTarget-1), s.length-half
		}
	}
	runtime.KeepAlive(t)
}
