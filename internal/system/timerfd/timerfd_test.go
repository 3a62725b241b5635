package timerfd

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestSleepEndsNoEarlierThanItsDeadline(t *testing.T) {
	timer, err := New()
	if err != nil {
		t.Fatal(err)
	}
	defer timer.Close()
	for _, delay := range []time.Duration{-time.Hour, 0, time.Microsecond, 100 * time.Microsecond, 3 * time.Millisecond} {
		deadline := time.Now().Add(delay)
		if err := timer.SleepUntil(deadline); err != nil {
			t.Fatal(err)
		}
		if remaining := time.Until(deadline); remaining > 0 {
			t.Errorf("SleepUntil returned %s before its deadline", remaining)
		}
	}
}

func TestCloseEndsASleep(t *testing.T) {
	timer, err := New()
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(time.Millisecond, func() { _ = timer.Close() })
	if timer.SleepUntil(time.Now().Add(time.Hour)) == nil {
		t.Error("SleepUntil returned no error after Close")
	}
}

func TestPreemptionDoesNotShiftTheClockOrigin(t *testing.T) {
	const preemption = 200 * time.Millisecond
	expected, _ := measureClockOrigin(unix.ClockGettime)
	delay := preemption
	actual, err := measureClockOrigin(func(clockID int32, reading *unix.Timespec) error {
		time.Sleep(delay)
		delay = 0
		return unix.ClockGettime(clockID, reading)
	})
	if shift := expected.Sub(actual).Abs(); err != nil || shift > preemption/2 {
		t.Errorf("got error %v and a shift of %s after a preemption of %s, expected neither", err, shift, preemption)
	}
}
