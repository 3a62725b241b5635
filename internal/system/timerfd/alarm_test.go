package timerfd

import (
	"testing"
	"time"
)

func TestAlarmExpiresAtEachDeadline(t *testing.T) {
	alarm, err := NewAlarm(time.Now().Add(time.Hour))
	if err != nil {
		t.Fatal(err)
	}
	defer alarm.Close()
	for _, delay := range []time.Duration{-time.Hour, time.Millisecond, 0, 5 * time.Millisecond} {
		deadline := time.Now().Add(delay)
		if err := alarm.SetDeadline(deadline); err != nil {
			t.Fatal(err)
		}
		if <-alarm.Expirations; time.Now().Before(deadline) {
			t.Errorf("a delay of %v expired %v early", delay, time.Until(deadline))
		}
	}
}
