package edge

import (
	"errors"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestOnlyBrowsersWithMediaTakeSlots(t *testing.T) {
	slots := &browserSlots{maxCount: 1}
	idle, first, second := browserSlot{slots: slots}, browserSlot{slots: slots}, browserSlot{slots: slots}
	testutil.RequireSuccess(t, idle.addBytes(admittedByteCount-1))
	testutil.RequireSuccess(t, errors.Join(first.addBytes(admittedByteCount), first.addBytes(admittedByteCount)))
	if err := second.addBytes(admittedByteCount); !errors.Is(err, errNoBrowserSlot) {
		t.Errorf("a second viewer got the error %v, expected %v", err, errNoBrowserSlot)
	}
	second.release()
	idle.release()
	if slots.hasRoom() {
		t.Error("there is room while the first viewer plays")
	}
	if first.release(); slots.count.Load() != 0 {
		t.Errorf("%d slots are taken after all viewers have left", slots.count.Load())
	}
}
