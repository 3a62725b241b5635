package viewer

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// selectSubtitles changes the tracks as an application does that has not read the last unreadCount entries. It returns the first of them.
func (s *simulation) selectSubtitles(t *testing.T, unreadCount uint64) uint64 {
	selection := s.viewer.GetSelection()
	selection.Tracks, selection.StartSequence = "subtitles=en", selection.StartSequence-unreadCount
	testutil.RequireSuccess(t, s.viewer.ChangeTracks(s.now, selection))
	return selection.StartSequence
}

func TestReturnToLiveAfterTrackChangeRepeatsNoEnd(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{0, second} {
		s := newSimulation(t, 1)
		s.endSequence = 60
		s.delaySavesFrom(s.endSequence+1, time.Hour)
		s.now, s.config.StartSequence = s.now+time.Minute, s.endSequence-2
		s.start()
		s.runFor(10 * second)
		s.expectCounts(map[EventKind]int{EventEnd: 1})
		s.selectSubtitles(t, 0)
		s.runFor(interval)
		s.viewer.ReturnToLive(s.now)
		// With nextSequence 0, the edge sends the End again.
		if actual := s.viewer.playhead.nextSequence; actual != s.endSequence+1 {
			t.Fatalf("nextSequence is %d, expected %d", actual, s.endSequence+1)
		}
		s.runFor(10 * second)
		s.expectCounts(map[EventKind]int{EventEnd: 1, EventSkip: 0, EventStreamLate: 0})
	}
}

func TestReturnToLiveAfterTrackChangeContinuesAtFirstUnreadSegment(t *testing.T) {
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		// The live point is at segment 50.
		for startSequence, expectedCount := range map[uint64]int{20: 1, 50: 0} {
			for _, unreadCount := range []uint64{0, 1} {
				s := create(1)
				s.config.StartSequence = startSequence
				s.start()
				s.runFor(10*second + 500*millisecond)
				s.selectSubtitles(t, unreadCount)
				firstUnread := s.selectSubtitles(t, 0)
				s.events = nil
				s.viewer.ReturnToLive(s.now)
				s.expectCounts(map[EventKind]int{EventSkip: expectedCount, EventJump: expectedCount})
				s.runFor(10 * second)
				s.expectCounts(map[EventKind]int{EventSkip: expectedCount})
				first := append(s.listEvents(EventSkip), s.listEvents(EventSegment)...)[0]
				if first.Sequence != firstUnread {
					t.Errorf("start %d, %d unread: continued at %d, expected %d", startSequence, unreadCount, first.Sequence, firstUnread)
				}
				if expected := time.Duration(first.LastSequence+1-first.Sequence) * segmentDuration; first.Kind == EventSkip && first.Duration != expected {
					t.Errorf("start %d, %d unread: skipped %s, expected %s", startSequence, unreadCount, first.Duration, expected)
				}
				s.finish()
			}
		}
	})
}
