package connkeeper

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
)

func TestOnlyACleanExitAdvancesTheCountedOffsets(t *testing.T) {
	store := newTestStore(t, true)
	log := &slotLog{store: store, slot: mappedSlotCount - 1, cookie: 7}
	// Each step is a process. It inherits the sockets with the cookies 1 to len(sentOffsets).
	for index, step := range []struct {
		sentOffsets, expectedOffsets []uint64
		exitsCleanly                 bool
	}{
		{[]uint64{50}, []uint64{50}, true}, // The previous release has no table.
		{[]uint64{100}, []uint64{100}, false},
		{[]uint64{100, 30}, []uint64{100, 0}, false},
		{[]uint64{200, 60}, []uint64{100, 0}, true},
		{[]uint64{300, 90}, []uint64{300, 90}, true},
		{nil, nil, false},
		{[]uint64{400}, []uint64{0}, false},
	} {
		var continuations []checkpoint.Continuation
		var cookies []uint64
		for _, offset := range step.sentOffsets {
			continuations, cookies = append(continuations, checkpoint.Continuation{Offsets: checkpoint.Offsets{Sent: offset}}), append(cookies, uint64(len(cookies)+1))
		}
		store.setCountedOffsets(continuations, cookies)
		for socketIndex, expected := range step.expectedOffsets {
			if actual := continuations[socketIndex].CountedOffset; actual != expected {
				t.Errorf("process %d, socket %d: CountedOffset = %d, expected %d", index, socketIndex, actual, expected)
			}
		}
		if saveInput(t, log, "request"); step.exitsCleanly {
			store.MarkCleanExit()
		}
		log = expectInput(t, log, 7, "request")
	}
}
