package dashboard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestViewersOfADeadEdgeCountAsFrozenUntilTheyResume(t *testing.T) {
	for name, deadEdges := range map[string][]string{
		"viewers-without-room-are-not-frozen":     {"region-1-edge-1"},
		"region-without-edges-has-too-few-frozen": {"region-1-edge-1", "region-1-edge-2"},
	} {
		testutil.ExpectFailure(t, name, func() error {
			s := newSimulation(2, 2)
			s.runPoll()
			s.stopEdges(deadEdges...)
			s.runPolls(10)
			if actual, expected := int(s.runPoll().getLatest().Frozen), len(deadEdges)*s.viewerCount; actual < expected {
				return fmt.Errorf("%d viewers count as frozen, expected the %d that have not resumed", actual, expected)
			}
			return nil
		})
	}
}

func TestIncidentKeepsTheLongestWait(t *testing.T) {
	testutil.ExpectFailure(t, "event-understates-longest-wait", func() error {
		s := newSimulation(1, 1)
		var longestWait string
		for index, waitTime := range []time.Duration{17 * time.Second, 29 * time.Second} {
			totals := qoe.Totals{RefusalCount: 12, RetryMilliseconds: int64(100-index) * qoe.Window.Milliseconds()}
			totals.WaitTimes.Observe(waitTime)
			s.refuseViewers(totals)
			_, longestWait, _ = strings.Cut(s.runPoll().Alarms[0].Text, "up to ")
		}
		if text := s.handler.monitor.events.incidents[0].event.Text; !strings.Contains(text, longestWait) {
			return fmt.Errorf("got the event %q, expected the wait %q", text, longestWait)
		}
		return nil
	})
}

func TestDetachedViewerIsEitherFrozenOrWaiting(t *testing.T) {
	testutil.ExpectFailure(t, "detached-viewers-count-twice", func() error {
		s := newSimulation(1, 1)
		milliseconds := 26 * qoe.Window.Milliseconds() // at each of 3 steering nodes
		s.refuseViewers(qoe.Totals{RefusalCount: 26, RetryMilliseconds: milliseconds, DetachedMilliseconds: milliseconds})
		if latest := s.runPoll().getLatest(); latest.Frozen+latest.Waiting > 78 {
			return fmt.Errorf("of 78 viewers, %v are frozen and %v cannot get in", latest.Frozen, latest.Waiting)
		}
		return nil
	})
}
