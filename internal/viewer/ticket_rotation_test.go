package viewer

import (
	"bytes"
	"testing"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestFailoverWithoutSteeringSurvivesARotationButNotARevocation(t *testing.T) {
	t.Parallel()
	oldKey, newKey := testKeys[0], bytes.Repeat([]byte{8}, auth.MinKeyLength)
	for isRotation, steps := range map[bool][][][]byte{true: {{oldKey, newKey}, {newKey, oldKey}, {newKey}}, false: {{newKey}}} {
		s := newSimulation(t, 1)
		s.start()
		s.runFor(6 * second)
		for _, keys := range steps {
			for _, edge := range s.edges {
				edge.shared.Tickets.Store(testutil.RequireValue(auth.NewTicketCipher(keys)))
			}
			s.runFor(10 * second)
		}
		s.edges[0].isDead = true
		for _, node := range s.steering {
			node.isDead = true
		}
		s.runFor(5 * second)
		segments := s.listEvents(EventSegment)
		if hasResumed := segments[len(segments)-1].Edge != s.edges[0].peer; hasResumed != isRotation {
			t.Errorf("rotation %v: the viewer has resumed: %v", isRotation, hasResumed)
		}
	}
}
