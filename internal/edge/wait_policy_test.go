package edge

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/delivery"
)

func TestChooseWait(t *testing.T) {
	const now, tickInterval = 1003 * time.Millisecond, time.Millisecond
	dedicated, periodic := waitPolicy{}, waitPolicy{wakeInterval: 10 * time.Millisecond}
	for name, test := range map[string]struct {
		policy               waitPolicy
		deadline             time.Duration
		areDatagramsFrequent bool
		expectedMode         waitMode
		expectedEndTime      time.Duration
	}{
		"work is due":                    {periodic, now, true, waitSkipped, now},
		"no session":                     {dedicated, delivery.NoDeadline, false, waitForDatagram, delivery.NoDeadline},
		"distant deadline":               {dedicated, now + 3*tickInterval, false, waitForDatagram, now + 3*tickInterval},
		"near deadline":                  {dedicated, now + 2*tickInterval, false, waitParked, now + tickInterval},
		"frequent datagrams":             {dedicated, delivery.NoDeadline, true, waitParked, now + tickInterval},
		"wake interval":                  {periodic, now + tickInterval, true, waitParked, 1010 * time.Millisecond},
		"wake interval without sessions": {periodic, delivery.NoDeadline, false, waitForDatagram, delivery.NoDeadline},
	} {
		mode, endTime := test.policy.chooseWait(now, test.deadline, tickInterval, test.areDatagramsFrequent)
		if mode != test.expectedMode || endTime != test.expectedEndTime {
			t.Errorf("%s: got mode %d until %v, expected mode %d until %v", name, mode, endTime, test.expectedMode, test.expectedEndTime)
		}
	}
}
