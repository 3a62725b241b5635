package loadgen

import "time"

const (
	// wheelSlotShift makes a slot 262 µs long, a quarter of the loop's sleep.
	wheelSlotShift = 18
	// wheelSlotCount covers 4.3 s, which is longer than a playing viewer waits.
	wheelSlotCount = 1 << 14
)

// timerWheel holds items until their time has passed. Adding and expiring are O(1).
type timerWheel[T any] struct {
	slots [wheelSlotCount][]wheelEntry[T]
	// nextSlot is the first slot that has not expired.
	nextSlot int64
	// spares holds the storage of expired slots. Reusing the most recent keeps it in the CPU cache.
	spares [][]wheelEntry[T]
}

type wheelEntry[T any] struct {
	slot int64
	item T
}

func newTimerWheel[T any](now time.Duration) *timerWheel[T] {
	return &timerWheel[T]{nextSlot: int64(now >> wheelSlotShift)}
}

// getSlot returns the slot that expires first after due.
func (w *timerWheel[T]) getSlot(due time.Duration) int64 {
	return max(w.nextSlot, int64(due>>wheelSlotShift))
}

// addItem keeps item until slot, a result of getSlot, expires.
func (w *timerWheel[T]) addItem(slot int64, item T) {
	entries := &w.slots[slot&(wheelSlotCount-1)]
	if last := len(w.spares) - 1; *entries == nil && last >= 0 {
		*entries, w.spares = w.spares[last], w.spares[:last]
	}
	*entries = append(*entries, wheelEntry[T]{slot, item})
}

// expireItems calls handle for the items of each slot that has ended at now. handle may add items.
func (w *timerWheel[T]) expireItems(now time.Duration, handle func(slot int64, item T)) {
	for w.nextSlot < int64(now>>wheelSlotShift) {
		slot := w.nextSlot
		w.nextSlot++
		entries := w.slots[slot&(wheelSlotCount-1)]
		if entries == nil {
			continue
		}
		w.slots[slot&(wheelSlotCount-1)] = nil
		for _, entry := range entries {
			if entry.slot > slot {
				w.addItem(entry.slot, entry.item)
			} else {
				handle(slot, entry.item)
			}
		}
		clear(entries)
		w.spares = append(w.spares, entries[:0])
	}
}
