package delivery

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/playout"
)

// An encoder that stops just after a key frame leaves such a segment. A floor that rises with it makes a full edge shed viewers.
func TestSegmentOfOneFrameBarelyMovesTheMeanRate(t *testing.T) {
	t.Parallel()
	const byteRate = 50e3
	segment := NewSegment(&media.Entry{
		Duration: 20 * time.Millisecond, TargetDuration: testSegmentDuration, Renditions: []media.Rendition{{Bitrate: 8 * byteRate, Length: 20e3}},
	}, 0, nil)
	requireAtMost(t, "mean byte rate", segment.meanByteRates[0], 1.01*byteRate)
}

func TestReplayAboveTheNominalBitrateDoesNotStall(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, 400e3)
	s.runUntil(2 * time.Minute)
	// An edge knows no predecessor of an older entry, so its mean rate is the nominal one.
	s.channel.bitrates[0] = 250e3
	for index, segment := range s.channel.segments {
		segment.Renditions[0].Bitrate = s.channel.bitrates[0]
		s.channel.segments[index] = NewSegment(segment.Entry, segment.SavedTime, nil)
	}
	viewer := s.addViewer(2*time.Minute, newFixedLink(20e6, 0), func(config *playout.Config) { config.ReplayOffset = 2 * time.Minute })
	result := s.measurePlayback(3*time.Minute, viewer)
	requireAtLeast(t, "segments", result.segmentCount, 30)
	requireAtMost(t, "stall ratio", result.stallRatio, 0)
}

func TestReplayCrossesExpiredEntriesFasterThanItMayFetch(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, 100e3)
	s.runUntil(5 * time.Minute)
	viewer := s.addViewer(5*time.Minute, newFixedLink(20e6, 0), func(config *playout.Config) { config.ReplayOffset = 5 * time.Minute })
	s.runUntil(5*time.Minute + time.Second)
	s.channel.oldestSequence = 120
	s.runUntil(5*time.Minute + 15*time.Second)
	segments := viewer.listEvents(playout.EventSegment)
	requireAtLeast(t, "newest sequence number", int(segments[len(segments)-1].Sequence), 120)
}
