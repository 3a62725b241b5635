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
			if actual := time.Until(s.getReplicaTime(2)); actual != offset {
				t.Errorf("expected the offset %s, got %s", offset, actual)
			}
		}
	})
}
