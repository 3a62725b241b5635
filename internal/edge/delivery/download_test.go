package delivery

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

// listSegmentBitrates fails the test at a skip or a stall.
func (v *testViewer) listSegmentBitrates(t *testing.T) (bitrates []int64) {
	for _, event := range v.events {
		if event.Kind == playout.EventSkip || event.Stall > 0 {
			t.Errorf("unexpected event %+v", event.Kind)
		} else if event.Kind == playout.EventSegment {
			bitrates = append(bitrates, event.Bitrate)
		}
	}
	return bitrates
}

func TestDownloadTakesWhatTheLinkAndTheSpareCapacityAllow(t *testing.T) {
	t.Parallel()
	const duration, topBitrate = 20 * time.Second, 1e6
	for name, test := range map[string]struct {
		capacity, linkRate, minSpeed, maxSpeed float64
		liveCount                              int
		isPaused                               bool
	}{
		"link":           {capacity: 1e9, linkRate: 20e6, minSpeed: 14, maxSpeed: 20},
		"spare capacity": {capacity: 20e6, linkRate: 100e6, liveCount: 8, minSpeed: 5, maxSpeed: 12},
		"full edge":      {capacity: 20e6, linkRate: 100e6, liveCount: 20, minSpeed: 0.9, maxSpeed: 1.4},
		"paused reader":  {capacity: 1e9, linkRate: 20e6, isPaused: true, minSpeed: 14, maxSpeed: 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, test.capacity, 100, 200e3, topBitrate)
			for range 300 {
				s.channel.saveEntry()
			}
			live := s.addViewers(test.liveCount, 2*time.Second, newFixedLink(10e6, 0))
			download := s.addViewer(duration, newFixedLink(test.linkRate, 0), func(config *playout.Config) {
				config.StartSequence, config.IsDownload, config.ReplayStartDelay = 1, true, 4*time.Second
			})
			endTime := 2 * duration
			if test.isPaused {
				for index, isPaused := range []bool{true, false} {
					s.runUntil(duration + time.Duration(5+30*index)*time.Second)
					download.SetPaused(s.now, isPaused)
				}
				endTime += 30 * time.Second
			}
			s.runUntil(endTime)
			bitrates := download.listSegmentBitrates(t)
			if speed := 2 * float64(len(bitrates)) / duration.Seconds(); speed < test.minSpeed || speed > test.maxSpeed {
				t.Errorf("the download has %.1f times real time, expected %.1f to %.1f", speed, test.minSpeed, test.maxSpeed)
			}
			for _, viewer := range append(live, download) {
				if bitrates := viewer.listSegmentBitrates(t); name != "full edge" && slices.Min(bitrates[2:]) != topBitrate {
					t.Errorf("a viewer has the bitrates %v, expected the highest", bitrates)
				}
			}
		})
	}
}

func TestDownloadPassesAGapAtItsStartAtOnce(t *testing.T) {
	t.Parallel()
	const gapCount = 20
	s := newSimulation(t, 1e9, 100, 200e3)
	firstSequence := uint64(len(s.channel.segments) + 1)
	s.channel.editEntry = func(entry *media.Entry) {
		if entry.Sequence < firstSequence+gapCount {
			entry.Renditions[0].Length = 0
		}
	}
	for range 100 {
		s.channel.saveEntry()
	}
	download := s.addViewer(time.Second, newFixedLink(20e6, 0), func(config *playout.Config) { config.StartSequence, config.IsDownload = firstSequence, true })
	s.runUntil(5 * time.Second)
	skipCount, segmentCount := uint64(0), 0
	for _, event := range download.events {
		switch event.Kind {
		case playout.EventSkip:
			skipCount += event.LastSequence - event.Sequence + 1
		case playout.EventSegment:
			segmentCount++
		default:
		}
	}
	if skipCount != gapCount || segmentCount == 0 {
		t.Errorf("after 4 s the download has %d skips and %d segments, expected %d skips and then media", skipCount, segmentCount, gapCount)
	}
}
