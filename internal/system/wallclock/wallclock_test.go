package wallclock

import (
	"testing"
	"time"
	"unsafe"
)

func TestWallTimeFollowsACorrectionOfTheClock(t *testing.T) {
	const offsetSeconds, secondsShift = 7200, 30
	startTime := time.Now()
	epoch := startTime
	// No function changes only the wall reading of a time.Time, whose first word has the seconds.
	*(*uint64)(unsafe.Pointer(&epoch)) += offsetSeconds << secondsShift
	if !epoch.Equal(startTime) || epoch.Unix() != startTime.Unix()+offsetSeconds {
		t.Fatalf("the epoch is %v, expected only the wall reading of %v to be %d s later", epoch, startTime, offsetSeconds)
	}
	if difference := RefreshReading(epoch.Add(time.Hour)).Round(0).Sub(startTime.Round(0)) - time.Hour; difference.Abs() > time.Minute {
		t.Errorf("the wall time is %v ahead of the corrected clock", difference)
	}
}
