package delivery

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestProbesThatQueuedTogetherShareOneAnswer(t *testing.T) {
	s := newSimulation(t, 1e9, 10, 20e3, 80e3)
	s.addViewer(0, newFixedLink(1e6, 0))
	s.runUntil(3900 * time.Millisecond)
	answerCount := 0
	for _, session := range s.engine.sessions {
		sealer := session.sealer
		session.viewerCounter = 0
		for _, delay := range []time.Duration{0, 0, time.Millisecond, 60 * time.Millisecond} {
			sentBytes := s.shared.Counters.SentBytes.Load()
			s.engine.HandleDatagram(s.now+delay, session.address, sealer.Seal(nil, session.id, &wire.Feedback{EdgeNoncePrefix: sealer.GetNoncePrefix(), Probe: true}))
			if s.shared.Counters.SentBytes.Load() > sentBytes {
				answerCount++
			}
		}
	}
	if answerCount != 2 {
		t.Errorf("%d answers, expected one for the first three probes and one for the last", answerCount)
	}
}
