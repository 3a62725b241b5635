package delivery

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestViewersBehindAFullLinkLowerTheirQualityWithoutACut(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const viewerCount, bandwidth = 20, 16e6
	for name, test := range map[string]struct {
		queueDepth, narrowingTime, drainDuration time.Duration
		loss                                     float64
	}{
		"shallow queue":    {queueDepth: 30 * time.Millisecond},
		"deep queue":       {queueDepth: 400 * time.Millisecond},
		"bufferbloat":      {queueDepth: 1500 * time.Millisecond, drainDuration: 8 * time.Second},
		"random loss":      {queueDepth: 100 * time.Millisecond, loss: 0.04},
		"sudden narrowing": {queueDepth: 100 * time.Millisecond, narrowingTime: 12 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithSeeds(t, func(t *testing.T, random netem.Random) {
				s := newSimulation(t, 1e9, 100, fullLadder[:3]...)
				s.random = random
				s.addViewer(0, fiberLinks) // Its prefix shows that the uplink is not the bottleneck.
				s.prefixCount = 1
				viewers, sharedLink := s.addViewers(viewerCount, 4*time.Second, newFixedLink(100e6, test.loss)), newDropTailQueue(bandwidth, test.queueDepth)
				s.runUntil(test.narrowingTime)
				for _, viewer := range viewers {
					viewer.sharedLink = sharedLink
				}
				startTime := 12*time.Second + test.drainDuration
				s.runUntil(startTime)
				result := s.measurePlayback(startTime+20*time.Second, viewers...)
				requireAtMost(t, "stall ratio", result.stallRatio, 0.01)
				requireAtLeast(t, "segments", result.segmentCount, 9*viewerCount)
				requireAtLeast(t, "mean bitrate", result.meanBitrate, 0.55*bandwidth/viewerCount)
				for _, viewer := range viewers {
					viewer.sharedLink = nil
				}
				s.runUntil(startTime + 36*time.Second)
				requireAtLeast(t, "mean bitrate on the free link", s.measurePlayback(startTime+38*time.Second, viewers...).meanBitrate, 2.4e6)
			}, 1, 2)
		})
	}
}

func TestPrefixWithAMinorityOfTheViewersIsPacedAtItsLinksRate(t *testing.T) {
	t.Parallel()
	runWithSeeds(t, func(t *testing.T, random netem.Random) {
		const viewerCount, bandwidth = 16, 5e6
		s := newSimulation(t, 1e9, 100, smallLadder...)
		s.random = random
		others := s.addViewers(24, 2*time.Second, fiberLinks)
		s.prefixCount = 1
		viewers, sharedLink := s.addViewers(viewerCount, 2*time.Second, fiberLinks), newDropTailQueue(bandwidth, 100*time.Millisecond)
		s.runUntil(6 * time.Second)
		for _, viewer := range viewers {
			viewer.sharedLink = sharedLink
		}
		requireAtMost(t, "stall ratio as the link narrows", s.measurePlayback(12*time.Second, viewers...).stallRatio, 0)
		result := s.measurePlayback(24*time.Second, viewers...)
		requireAtMost(t, "stall ratio", result.stallRatio, 0)
		requireAtMost(t, "overhead ratio", result.overheadRatio, 0.3)
		requireAtLeast(t, "mean bitrate", result.meanBitrate, 0.6*bandwidth/viewerCount)
		requireAtLeast(t, "mean bitrate of the others", s.measurePlayback(26*time.Second, others...).meanBitrate, 1e6)
	}, 1, 2)
}

// measureCrowdedLink puts 500 viewers behind a link of which control messages take a large part, and summarizes the period from delay to 60 s afterwards.
func measureCrowdedLink(t *testing.T, random netem.Random, delay time.Duration, bitrates ...int64) playback {
	s, sharedLink := newSimulation(t, 1e9, 1000, bitrates...), netem.NewEgressQueue(1.56e6)
	s.random = random
	viewers := s.addViewers(500, 10*time.Second, newFixedLink(20e6, 0))
	s.runUntil(14 * time.Second)
	for _, viewer := range viewers {
		viewer.sharedLink = sharedLink
	}
	s.runUntil(14*time.Second + delay)
	return s.measurePlayback(74*time.Second, viewers...)
}

func TestProbesDoNotSustainABacklog(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runWithSeeds(t, func(t *testing.T, random netem.Random) {
		result := measureCrowdedLink(t, random, 30*time.Second, 1.2e3, 3e3, 8e3)
		requireAtMost(t, "stall ratio", result.stallRatio, 0.01)
		requireAtLeast(t, "segments", result.segmentCount, 14*500)
	}, 1, 2, 3, 4)
}

func TestViewersRecoverOnASharedLinkThatCarriesTheirLowestRendition(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	requireAtMost(t, "stall ratio with only the lowest rendition", measureCrowdedLink(t, netem.NewRandom(1, 1), 20*time.Second, 1.2e3).stallRatio, 0.01)
	runWithSeeds(t, func(t *testing.T, random netem.Random) {
		requireAtMost(t, "stall ratio", measureCrowdedLink(t, random, 20*time.Second, 1.2e3, 3e3, 8e3).stallRatio, 0.01)
	}, 16, 39)
}

func TestLinkThatNarrowsBehindADeepQueueStallsNobody(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < testSegmentDuration; phase += testSegmentDuration / 5 {
		for _, otherViewerCount := range []int{0, 1} {
			if testing.Short() && phase > 0 {
				continue
			}
			t.Run(fmt.Sprintf("phase=%v/others=%d", phase, otherViewerCount), func(t *testing.T) {
				t.Parallel()
				s := newSimulation(t, 1e9, 100, fullLadder[:3]...)
				s.addViewers(otherViewerCount, 0, fiberLinks)
				s.prefixCount = 1
				viewers, sharedLink := s.addViewers(20, 2*time.Second, fiberLinks), newDropTailQueue(16e6, time.Second)
				s.runUntil(6*time.Second + phase)
				for _, viewer := range viewers {
					viewer.sharedLink = sharedLink
				}
				requireAtMost(t, "stall ratio", s.measurePlayback(20*time.Second, viewers...).stallRatio, 0)
			})
		}
	}
}
