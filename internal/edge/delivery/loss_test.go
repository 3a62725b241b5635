package delivery

import (
	"errors"
	"slices"
	"testing"
	"time"

	playout "github.com/bolero-sports/spillway/internal/viewer"
)

func TestReplayGetsALowerRenditionOrAGapForALostSegment(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{50 * time.Second, 21 * time.Second} {
		s := newSimulation(t, 1e9, 10, 100e3, 200e3)
		s.runUntil(time.Minute)
		count := len(s.channel.segments)
		lost, partlyLost := s.channel.segments[count-11], s.channel.segments[count-3]
		delete(s.channel.contents, lost.Renditions[0].Digest)
		delete(s.channel.contents, lost.Renditions[1].Digest)
		delete(s.channel.contents, partlyLost.Renditions[1].Digest)
		viewer := s.addViewer(time.Minute, newFixedLink(20e6, 0), func(config *playout.Config) { config.ReplayOffset = offset })
		s.runUntil(2 * time.Minute)
		if skips := viewer.listEvents(playout.EventSkip); len(skips) != 1 || skips[0].Sequence != lost.Sequence || skips[0].SkipReason != playout.SkipGap {
			t.Errorf("offset %v: expected one gap at sequence %d, got %+v", offset, lost.Sequence, skips)
		}
		if !slices.ContainsFunc(viewer.listEvents(playout.EventSegment), func(event playout.Event) bool { return event.Sequence == partlyLost.Sequence }) {
			t.Errorf("offset %v: expected the lower rendition of sequence %d", offset, partlyLost.Sequence)
		}
	}
}

func TestViewerStopsAtASegmentOfAnotherTimeline(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, 100e3)
	s.runUntil(time.Minute)
	lastOldSequence := uint64(len(s.channel.segments) - 5)
	for _, segment := range s.channel.segments {
		if segment.TimelineID = 1; segment.Sequence > lastOldSequence {
			segment.TimelineID = 3
		}
	}
	viewer := s.addViewer(time.Minute, newFixedLink(20e6, 0), func(config *playout.Config) { config.ReplayOffset = 20 * time.Second })
	s.runUntil(90 * time.Second)
	segments, failures := viewer.listEvents(playout.EventSegment), viewer.listEvents(playout.EventFailed)
	if last := segments[len(segments)-1].Sequence; last > lastOldSequence || len(failures) != 1 || !errors.Is(failures[0].Err, playout.ErrOutsideWindow) {
		t.Errorf("expected ErrOutsideWindow by sequence %d, got %+v after %d", lastOldSequence, failures, last)
	}
}
