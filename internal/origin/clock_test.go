package origin

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPeerClockIgnoresDelayedMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{startTime: time.Now(), peers: map[uint64]*peerLink{2: {}}}
		for _, offset := range []time.Duration{3 * time.Hour, -2 * time.Hour} {
			for _, delay := range []time.Duration{time.Second, 0, 2 * time.Second} {
				s.peers[2].clock.recordMessage(time.Now().Add(offset-delay).UnixNano(), time.Now())
			}
			time.Sleep(time.Minute)
			if actual := time.Until(s.GetReplicaTime(2)); actual != offset {
				t.Errorf("expected the offset %s, got %s", offset, actual)
			}
		}
	})
}

func TestPeerClockIgnoresMessagesThatWaitedDuringAPause(t *testing.T) {
	var clock clockOffset
	now := time.Now()
	for index := range 100 {
		now = now.Add(time.Second)
		clock.recordMessage(now.UnixNano(), now)
		paused := clock
		if paused.recordMessage(now.UnixNano()+1, now.Add(time.Minute)); paused.offset != 0 {
			t.Fatalf("expected the offset 0 after message %d, got %s", index, paused.offset)
		}
	}
	// The peer restarts with a clock that is 3 s behind.
	for index := range 200 {
		receiveTime := now.Add(time.Minute + time.Duration(index)*100*time.Millisecond)
		clock.recordMessage(receiveTime.Add(-3*time.Second).UnixNano(), receiveTime)
	}
	if clock.offset != -3*time.Second {
		t.Errorf("expected the offset -3s, got %s", clock.offset)
	}
}
