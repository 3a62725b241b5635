package overview

import (
	"fmt"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkLossIsStated returns an error if the model has viewers without an edge, and the headline mentions none.
func (m *audienceModel) checkLossIsStated(t *testing.T, expectedCount int) error {
	if len(m.retrySeconds) != expectedCount {
		t.Fatalf("the model has %d viewers without an edge, expected %d", len(m.retrySeconds), expectedCount)
	}
	text := describeViewers(m.buildOverview())
	if !strings.Contains(text, "lost their edge") && !strings.Contains(text, "resumed") && !strings.Contains(text, "frozen") {
		return fmt.Errorf("the headline %q omits %d viewers without an edge", text, expectedCount)
	}
	return nil
}

func TestHeadlineStatesTheLastViewersThatFindNoRoom(t *testing.T) {
	checkExcess := func(excessCount int) error {
		m := newAudienceModel(modelSlotCount, excessCount)
		m.killEdge(0, func() int { return 1 })
		m.runSeconds(20)
		return m.checkLossIsStated(t, excessCount)
	}
	testutil.RequireSuccess(t, checkExcess(3))
	testutil.ExpectFailure(t, "dashboard-hides-small-loss", "omits 2 viewers", func() error { return checkExcess(2) })
}

func TestMovesBetweenWorkingEdgesHideNoLoss(t *testing.T) {
	checkMoves := func(movesPerSecond int) error {
		m := newAudienceModel(10, 30, 30, 30, 30, 30)
		m.killEdge(0, func() int { return 3600 })
		for second := range 20 {
			for range movesPerSecond {
				m.edges[1+second%5].viewerCount--
				m.admitViewer(1)
			}
			m.runSeconds(1)
		}
		return m.checkLossIsStated(t, 10)
	}
	testutil.RequireSuccess(t, checkMoves(0))
	testutil.ExpectFailure(t, "dashboard-hides-small-loss", "omits 10 viewers", func() error { return checkMoves(1) })
}
