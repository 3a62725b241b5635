package pacing

import (
	"testing"
	"time"
)

func TestPacerStaysWithinCapacity(t *testing.T) {
	const capacity, window = 10e6, 4 * time.Second
	pacer, sentBytes := NewPacer(capacity), 0
	for now := time.Hour; now < time.Hour+window; now += 3 * time.Millisecond {
		for pacer.GetSendTime() <= now {
			pacer.Charge(now, pacer.GetMaxBurstSize())
			sentBytes += pacer.GetMaxBurstSize()
		}
	}
	if rate := 8 * float64(sentBytes) / window.Seconds(); rate > capacity || rate < 0.97*capacity {
		t.Errorf("sent %v bit/s, expected just under %v", rate, capacity)
	}
}
