package viewer

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestReturnToLiveAfterTrackChangeRepeatsNoEnd(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.endSequence = 60
	s.delaySavesFrom(s.endSequence+1, time.Hour)
	s.now, s.config.StartSequence = s.now+time.Minute, s.endSequence-2
	s.start()
	s.runFor(10 * second)
	s.expectCounts(map[EventKind]int{EventEnd: 1})
	selection := s.viewer.GetSelection()
	selection.Tracks = "subtitles=en"
	testutil.RequireSuccess(t, s.viewer.Select(s.now, selection))
	s.runFor(second)
	s.viewer.ReturnToLive(s.now)
	// With nextSequence 0, the edge sends the End again.
	testutil.ExpectFailure(t, "end-repeats-after-track-change", func() error {
		if actual := s.viewer.playhead.nextSequence; actual != s.endSequence+1 {
			return fmt.Errorf("nextSequence is %d, expected %d", actual, s.endSequence+1)
		}
		return nil
	})
}
