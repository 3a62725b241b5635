package edge

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/delivery"
)

func TestFindNextTick(t *testing.T) {
	const now, tickInterval, wakeInterval = 1003 * time.Millisecond, time.Millisecond, 10 * time.Millisecond
	for name, test := range map[string]struct {
		wakeInterval, deadline time.Duration
		areDatagramsFrequent   bool
		// expectedTime is 0 if the worker should wait for the deadline or a datagram.
		expectedTime time.Duration
	}{
		"no session":                     {0, delivery.NoDeadline, false, 0},
		"distant deadline":               {0, now + 3*tickInterval, false, 0},
		"near deadline":                  {0, now + 2*tickInterval, false, now + tickInterval},
		"frequent datagrams":             {0, delivery.NoDeadline, true, now + tickInterval},
		"wake interval":                  {wakeInterval, now + tickInterval, true, 1010 * time.Millisecond},
		"wake interval without sessions": {wakeInterval, delivery.NoDeadline, false, 0},
	} {
		tickTime, hasTick := findNextTick(now, test.deadline, tickInterval, test.wakeInterval, test.areDatagramsFrequent)
		if hasTick != (test.expectedTime > 0) || hasTick && tickTime != test.expectedTime {
			t.Errorf("%s: got %v and %t, expected %v", name, tickTime, hasTick, test.expectedTime)
		}
	}
}
