package clientmap

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"net/netip"
	"runtime"
	"slices"
)

const (
	// bucketBits leading bits of an address select its bucket, and up to as many more the slot whose entries a lookup searches.
	bucketBits = 16
	// noParent is the largest index that entry.link can hold.
	noParent = 1<<24 - 1
	// MaxPrefixCount bounds all regions' prefixes together, and the countries or ASNs of one database.
	MaxPrefixCount = 4_000_000
)

// key is an IPv4 or IPv6 address, most significant word first.
type key interface{ [1]uint32 | [4]uint32 }

// entry takes 12 bytes for IPv4 and 24 for IPv6, and has no pointer for the garbage collector to follow (journal/client-map.md).
type entry[Key key] struct {
	address Key
	value   uint32
	// link has the prefix length in its low byte, and above that the index of the longest prefix that contains this one.
	link uint32
}

func (e *entry[Key]) getLength() int { return int(uint8(e.link)) }

func countCommonBits[Key key](a, b Key) int {
	for index := range len(a) {
		if difference := a[index] ^ b[index]; difference != 0 {
			return 32*index + bits.LeadingZeros32(difference)
		}
	}
	return 32 * len(a)
}

func compareKeys[Key key](a, b Key) int {
	for index := range len(a) {
		if a[index] < b[index] {
			return -1
		} else if a[index] > b[index] {
			return 1
		}
	}
	return 0
}

// familyTable is a prefixTable of one IP version.
type familyTable[Key key] struct {
	// entries is in ascending order of address and then length, once buildIndex has run.
	entries []entry[Key]
	// bucketStarts holds the index of each bucket's first slot, and slotStarts that of each slot's first entry. Both end with the total.
	bucketStarts, slotStarts []uint32
}

// findSlot divides the bucket of an address evenly among its slots.
func (t *familyTable[Key]) findSlot(firstWord uint32) uint32 {
	first, end := t.bucketStarts[firstWord>>(32-bucketBits)], t.bucketStarts[firstWord>>(32-bucketBits)+1]
	return first + uint32(uint64(firstWord<<bucketBits)*uint64(end-first)>>32)
}

// buildSlots gives each bucket one slot, and another for every two of its entries.
func (t *familyTable[Key]) buildSlots() {
	t.bucketStarts = make([]uint32, 1<<bucketBits+1)
	for index := range t.entries {
		t.bucketStarts[t.entries[index].address[0]>>(32-bucketBits)+1]++
	}
	for bucket := range 1 << bucketBits {
		t.bucketStarts[bucket+1] = t.bucketStarts[bucket] + 1 + t.bucketStarts[bucket+1]/2
	}
	t.slotStarts = make([]uint32, t.bucketStarts[1<<bucketBits]+1)
	for index := range t.entries {
		t.slotStarts[t.findSlot(t.entries[index].address[0])+1]++
	}
	for slot := range len(t.slotStarts) - 1 {
		t.slotStarts[slot+1] += t.slotStarts[slot]
	}
}

// mergeSiblings replaces the last two entries by one while they are the halves of a prefix and have the same value.
func (t *familyTable[Key]) mergeSiblings() {
	for count := len(t.entries); count >= 2; count-- {
		lower, upper := &t.entries[count-2], &t.entries[count-1]
		if lower.value != upper.value || lower.link != upper.link || countCommonBits(lower.address, upper.address) != lower.getLength()-1 {
			return
		}
		lower.link, t.entries = lower.link-1, t.entries[:count-1]
	}
}

func (t *familyTable[Key]) buildIndex() *conflict {
	if len(t.entries) == 0 {
		return nil
	}
	defer runtime.KeepAlive(t)
	slices.SortFunc(t.entries, func(a, b entry[Key]) int { return cmp.Or(compareKeys(a.address, b.address), int(a.link)-int(b.link)) })
	t.entries = slices.Compact(t.entries)
	for index := range t.entries {
		current := &t.entries[index]
		parent := t.findContaining(index-1, current.address)
		if parent != noParent && t.entries[parent].getLength() == current.getLength() {
			var octets []byte
			for word := range len(current.address) {
				octets = binary.BigEndian.AppendUint32(octets, current.address[word])
			}
			address, _ := netip.AddrFromSlice(octets) // A Key has 4 or 16 bytes.
			return &conflict{netip.PrefixFrom(address, current.getLength()), [2]uint32{t.entries[parent].value, current.value}}
		}
		current.link |= uint32(parent) << 8
	}
	t.buildSlots()
	return nil
}

// findContaining returns the index of the longest prefix that contains address, or noParent. index is the last entry that does not begin after address, or -1.
func (t *familyTable[Key]) findContaining(index int, address Key) int {
	for ; index >= 0 && index != noParent; index = int(t.entries[index].link >> 8) {
		if candidate := &t.entries[index]; countCommonBits(candidate.address, address) >= candidate.getLength() {
			return index
		}
	}
	return noParent
}

func (t *familyTable[Key]) findValue(address Key) uint32 {
	if len(t.entries) == 0 {
		return 0
	}
	defer runtime.KeepAlive(t)
	slot := t.findSlot(address[0])
	low, high := int(t.slotStarts[slot]), int(t.slotStarts[slot+1])
	for low < high {
		if middle := (low + high) / 2; compareKeys(t.entries[middle].address, address) <= 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	if index := t.findContaining(low-1, address); index != noParent {
		return t.entries[index].value
	}
	return 0
}

// prefixTable maps prefixes to values other than 0. All calls of addPrefix precede buildIndex, which precedes findValue.
type prefixTable struct {
	ipv4 familyTable[[1]uint32]
	ipv6 familyTable[[4]uint32]
}

// conflict is a prefix that was added with two values.
type conflict struct {
	prefix netip.Prefix
	values [2]uint32
}

func splitAddress(address netip.Addr) (words [4]uint32) {
	octets := address.As16()
	for index := range words {
		words[index] = binary.BigEndian.Uint32(octets[4*index:])
	}
	return words
}

func (t *prefixTable) addPrefix(prefix netip.Prefix, value uint32) {
	if words := splitAddress(prefix.Masked().Addr()); prefix.Addr().Is4() {
		t.ipv4.appendEntry(entry[[1]uint32]{[1]uint32{words[3]}, value, uint32(prefix.Bits())})
	} else {
		t.ipv6.appendEntry(entry[[4]uint32]{words, value, uint32(prefix.Bits())})
	}
}

// appendNetwork is addPrefix for disjoint prefixes in ascending order, which it aggregates. It ignores the value 0.
func (t *prefixTable) appendNetwork(prefix netip.Prefix, value uint32) {
	if value != 0 {
		t.addPrefix(prefix, value)
		t.ipv4.mergeSiblings()
		t.ipv6.mergeSiblings()
	}
}

func (t *prefixTable) countPrefixes() int { return len(t.ipv4.entries) + len(t.ipv6.entries) }

// buildIndex returns nil unless the table has a conflict, which makes it unusable.
func (t *prefixTable) buildIndex() *conflict { return cmp.Or(t.ipv4.buildIndex(), t.ipv6.buildIndex()) }

// findValue returns the value of the longest prefix that contains address, or 0. It ignores a zone and IPv4 mapping.
func (t *prefixTable) findValue(address netip.Addr) uint32 {
	switch words := splitAddress(address); {
	case address.Is4() || address.Is4In6():
		return t.ipv4.findValue([1]uint32{words[3]})
	case address.Is6():
		return t.ipv6.findValue(words)
	}
	return 0
}
