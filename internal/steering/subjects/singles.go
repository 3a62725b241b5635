package subjects

import (
	"math/bits"
	"time"
)

const minSlotCount = 64

// singleTable maps hashes other than 0 to entries by linear probing. Unlike a Go map, it can load the slots of a batch together (journal/revocation.md).
// The zero value is empty.
type singleTable struct {
	slots []slot
	count int
	// prefetchSum keeps the compiler from removing the loads of prefetchSlots.
	prefetchSum uint64
}

// slot fills one cache line. It is free if key is 0.
type slot struct {
	key uint64
	entry
}

func (t *singleTable) getHomeIndex(key uint64) int {
	index, _ := bits.Mul64(key, uint64(len(t.slots)))
	return int(index)
}

func (t *singleTable) getNextIndex(index int) int {
	if index++; index == len(t.slots) {
		return 0
	}
	return index
}

func (t *singleTable) prefetchSlots(keys []uint64) {
	if t.count == 0 {
		return
	}
	for _, key := range keys {
		index := t.getHomeIndex(key)
		t.prefetchSum += t.slots[index].key + t.slots[t.getNextIndex(index)].key
	}
}

// findSlot returns the index of key, or else of the free slot for it. t must have slots.
func (t *singleTable) findSlot(key uint64) int {
	index := t.getHomeIndex(key)
	for t.slots[index].key != key && t.slots[index].key != 0 {
		index = t.getNextIndex(index)
	}
	return index
}

// findEntry returns nil, or a pointer that is valid until the next insertion or removal.
func (t *singleTable) findEntry(key uint64) *entry {
	if t.count > 0 {
		if found := &t.slots[t.findSlot(key)]; found.key == key {
			return &found.entry
		}
	}
	return nil
}

// insertEntry requires that t lacks key.
func (t *singleTable) insertEntry(key uint64, added entry) {
	if t.count++; 3*t.count > 2*len(t.slots) {
		t.resizeSlots()
	}
	t.slots[t.findSlot(key)] = slot{key: key, entry: added}
}

// resizeSlots leaves the table half full.
func (t *singleTable) resizeSlots() {
	previous := t.slots
	t.slots = make([]slot, max(2*t.count, minSlotCount))
	for _, moved := range previous {
		if moved.key != 0 {
			t.slots[t.findSlot(moved.key)] = moved
		}
	}
}

// removeSlot frees the slot at index, and inserts the rest of its probe sequence again.
func (t *singleTable) removeSlot(index int) {
	t.slots[index].key, t.count = 0, t.count-1
	for index = t.getNextIndex(index); t.slots[index].key != 0; index = t.getNextIndex(index) {
		moved := t.slots[index]
		t.slots[index].key = 0
		t.slots[t.findSlot(moved.key)] = moved
	}
}

func (t *singleTable) removeExpired(now time.Duration) {
	for index := range t.slots {
		// The removal can move a later entry to index.
		for t.slots[index].key != 0 && t.slots[index].expiryTime <= now {
			t.removeSlot(index)
		}
	}
	if len(t.slots) > max(8*t.count, minSlotCount) {
		t.resizeSlots()
	}
}
