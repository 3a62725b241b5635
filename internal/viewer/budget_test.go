package viewer

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestRepeatedSilencesLowerTheRateOfJoins(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.start()
	s.runFor(10 * second)
	s.setLink(createLinkClass(20e6, 140*millisecond, 0.7))
	s.runFor(80 * second)
	if count := s.sentCounts[wire.TypeJoin]; count == 0 || count > 100 {
		t.Errorf("the viewer sent %d joins in 80 s on a full link, expected 1 to 100", count)
	}
}
