package delivery

import (
	"math/bits"
	"time"
)

const (
	wheelResolution = time.Millisecond
	wheelSlotCount  = 4096
)

// timerWheel holds sessions by wake time, rounded up to wheelResolution. Unlike
// a heap it touches no other session's memory but two neighbors. A time beyond
// one revolution is brought forward, which is harmless: serveSession schedules it again.
type timerWheel struct {
	heads [wheelSlotCount]*session
	// occupied has a bit for each slot that may be non-empty.
	occupied [wheelSlotCount / 64]uint64
	// nextTick is the first tick that has not expired. Ticks count wheelResolution from time 0.
	nextTick int64
}

// putSession moves s into the wheel, from wherever it is scheduled.
func (w *timerWheel) putSession(s *session, wakeTime time.Duration) {
	s.unschedule()
	tick := min(max(int64((wakeTime+wheelResolution-1)/wheelResolution), w.nextTick), w.nextTick+wheelSlotCount-1)
	slot := tick % wheelSlotCount
	s.timerNext, s.timerLink = w.heads[slot], &w.heads[slot]
	if s.timerNext != nil {
		s.timerNext.timerLink = &s.timerNext
	}
	w.heads[slot] = s
	w.occupied[slot/64] |= 1 << (slot % 64)
}

func (s *session) cancelTimer() {
	if s.timerLink == nil {
		return
	}
	*s.timerLink = s.timerNext
	if s.timerNext != nil {
		s.timerNext.timerLink = s.timerLink
	}
	s.timerNext, s.timerLink = nil, nil
}

// findFirstTick returns the earliest tick that has a session, and false if there is none.
func (w *timerWheel) findFirstTick() (int64, bool) {
	for tick := w.nextTick; tick < w.nextTick+wheelSlotCount; {
		slot := tick % wheelSlotCount
		word := w.occupied[slot/64] >> (slot % 64)
		switch {
		case word == 0:
			tick += 64 - slot%64
		case word&1 == 0:
			tick += int64(bits.TrailingZeros64(word))
		case w.heads[slot] == nil:
			w.occupied[slot/64] &^= 1 << (slot % 64)
		default:
			return tick, true
		}
	}
	return 0, false
}

// expireSessions moves the sessions that are due at now to ready.
func (w *timerWheel) expireSessions(now time.Duration, ready *readyQueue) {
	lastTick := int64(now / wheelResolution)
	for w.nextTick <= lastTick {
		tick, isFound := w.findFirstTick()
		if !isFound || tick > lastTick {
			w.nextTick = lastTick + 1
			return
		}
		for head := &w.heads[tick%wheelSlotCount]; *head != nil; {
			ready.putSession(*head)
		}
		w.nextTick = tick + 1
	}
}
