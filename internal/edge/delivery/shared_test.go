package delivery

import (
	"testing"
	"time"
	"unsafe"
)

func TestWallTimeFollowsACorrectionOfTheClock(t *testing.T) {
	const offsetSeconds, secondsShift = 7200, 30
	startTime := time.Now()
	shared := &Shared{Epoch: startTime}
	// No function changes only the wall reading of a time.Time, whose first word has the seconds.
	*(*uint64)(unsafe.Pointer(&shared.Epoch)) += offsetSeconds << secondsShift
	if !shared.Epoch.Equal(startTime) || shared.Epoch.Unix() != startTime.Unix()+offsetSeconds {
		t.Fatalf("the epoch is %v, expected only the wall reading of %v to be %d s later", shared.Epoch, startTime, offsetSeconds)
	}
	if difference := shared.getWallTime(time.Minute).Round(0).Sub(startTime.Round(0)) - time.Minute; difference.Abs() > time.Minute {
		t.Errorf("the wall time is %v ahead of the corrected clock", difference)
	}
}
