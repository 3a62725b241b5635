package edge

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/delivery"
)

func TestOnlyAParkedWaitPostponesTheMonitor(t *testing.T) {
	w := &worker{monitorTime: delivery.NoDeadline}
	for now := time.Duration(0); now < maxUnmonitoredTime; now += time.Millisecond {
		if w.scheduleMonitor(now, now); w.monitorTime != maxUnmonitoredTime {
			t.Fatalf("monitorTime after an empty wait at %v = %v, expected %v", now, w.monitorTime, maxUnmonitoredTime)
		}
	}
	if w.scheduleMonitor(0, time.Second); w.monitorTime != time.Second+maxUnmonitoredTime {
		t.Errorf("monitorTime after a wait until 1s = %v, expected %v later", w.monitorTime, maxUnmonitoredTime)
	}
}
