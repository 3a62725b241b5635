package netem

import (
	"math"
	"testing"
	"time"
)

func TestDisciplinesDropTheExcessAndKeepTheQueueShort(t *testing.T) {
	for _, test := range []struct {
		name       string
		discipline Discipline
		maxDelay   time.Duration
	}{{"PIE", NewPIE(1), 20 * time.Millisecond}, {"CoDel", &CoDel{}, 40 * time.Millisecond}} {
		link := NewLink(&LinkClass{Bandwidth: NewConstant(10e6), QueueDepth: time.Second}, 1, 0)
		const packetCount, warmUpCount = 40_000, 20_000
		var delaySum time.Duration
		dropCount := 0
		for index := range packetCount {
			if index == warmUpCount {
				delaySum, dropCount = 0, 0
			}
			now := time.Duration(index) * time.Millisecond
			delaySum += link.GetQueueDelay(now)
			if test.discipline.ShouldSignal(now, link.GetQueueDelay(now)) {
				dropCount++
			} else {
				// 1,300 bytes per millisecond are 4% more than the link carries.
				link.SendDownstream(now, 1300)
			}
		}
		if delay, loss := delaySum/warmUpCount, float64(dropCount)/warmUpCount; delay > test.maxDelay || math.Abs(loss-0.04/1.04) > 0.005 {
			t.Errorf("%s: expected a mean delay under %v and 3.8%% loss, got %v and %.3f", test.name, test.maxDelay, delay, loss)
		}
	}
}
