package netem

import (
	"math"
	"time"
)

// EgressQueueDepth is how long a packet may wait for an edge's uplink.
const EgressQueueDepth = 50 * time.Millisecond

const (
	// egressSlotShift makes a slot 262 µs long. That bounds the delay that a
	// packet gains by being enqueued after one with a later send time.
	egressSlotShift = 18
	// egressSlotCount covers 268 ms: the queue depth and the lag between callers.
	egressSlotCount = 1024
)

// EgressQueue is the drop-tail queue in front of an edge's uplink. It is not
// safe for concurrent use.
//
// Packets need not be enqueued in order of their send times, because several
// threads receive one edge's packets, each with its own lag. A single
// busy-until time would turn that lag into queueing delay and drops, so the
// queue keeps one for each short slot of time. For ordered input the two
// models give the same departures.
type EgressQueue struct {
	capacity  float64
	busyUntil [egressSlotCount]time.Duration
	// The slots in [firstFullSlot, firstOpenSlot) are known to have no room.
	firstFullSlot, firstOpenSlot int64
}

// NewEgressQueue returns an empty queue that drains at capacity.
func NewEgressQueue(capacity float64) *EgressQueue {
	queue := &EgressQueue{capacity: capacity}
	for index := range queue.busyUntil {
		queue.busyUntil[index] = math.MinInt64
	}
	return queue
}

// SetCapacity changes the rate for packets that are enqueued from now on.
func (q *EgressQueue) SetCapacity(capacity float64) { q.capacity = capacity }

// Enqueue returns the time at which a packet sent at now has left the edge, or false for a drop.
func (q *EgressQueue) Enqueue(now time.Duration, length int) (departure time.Duration, accepted bool) {
	if q.capacity <= 0 {
		return 0, false
	}
	remaining := getTransmissionTime(length, q.capacity)
	slot := q.findOpenSlot(int64(now >> egressSlotShift))
	if getSlotStart(slot)-now > EgressQueueDepth {
		return 0, false
	}
	for ; ; slot++ {
		slotEnd := getSlotStart(slot + 1)
		busyUntil := &q.busyUntil[slot&(egressSlotCount-1)]
		start := max(now, getSlotStart(slot))
		if *busyUntil > slotEnd {
			// The slot has been reused for a later time, so its state is lost.
			return start + remaining, true
		}
		start = max(start, *busyUntil)
		*busyUntil = min(start+remaining, slotEnd)
		if remaining -= *busyUntil - start; remaining == 0 {
			return *busyUntil, true
		}
	}
}

// findOpenSlot returns the first slot at or after slot that has room.
func (q *EgressQueue) findOpenSlot(slot int64) int64 {
	if slot < q.firstFullSlot || slot > q.firstOpenSlot {
		q.firstFullSlot, q.firstOpenSlot = slot, slot
	}
	for q.busyUntil[q.firstOpenSlot&(egressSlotCount-1)] == getSlotStart(q.firstOpenSlot+1) {
		q.firstOpenSlot++
	}
	return q.firstOpenSlot
}

func getSlotStart(slot int64) time.Duration { return time.Duration(slot << egressSlotShift) }
