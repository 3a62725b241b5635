package viewer

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestRepeatedSilencesLowerTheViewersOfferedLoad(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.start()
	s.runFor(10 * second)
	for _, edge := range s.edges {
		edge.inputDelay = 3 * second / 2
	}
	s.runFor(20 * second)
	countRequests := func() int { return s.sentCounts[wire.TypeFeedback] + s.sentCounts[wire.TypeAttach] }
	previousCount := countRequests()
	s.runFor(60 * second)
	t.Log(countRequests()-previousCount, s.sentCounts)
}
