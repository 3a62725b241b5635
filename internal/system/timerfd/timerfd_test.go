package timerfd

import (
	"testing"
	"time"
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
