package delivery

import (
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
		queueDepth, narrowingTime time.Duration
		loss                      float64
	}{
		"shallow queue":    {queueDepth: 30 * time.Millisecond},
		"deep queue":       {queueDepth: 400 * time.Millisecond},
		"random loss":      {queueDepth: 100 * time.Millisecond, loss: 0.04},
		"sudden narrowing": {queueDepth: 100 * time.Millisecond, narrowingTime: 12 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithSeeds(t, func(t *testing.T, random netem.Random) {
				s := newSimulation(t, 1e9, 100, fullLadder[:3]...)
				s.random = random
				s.addViewer(0, fiberLinks) // Its prefix disputes every cut.
				s.prefixCount = 1
				viewers, sharedLink := s.addViewers(viewerCount, 4*time.Second, newFixedLink(100e6, test.loss)), newDropTailQueue(bandwidth, test.queueDepth)
				s.runUntil(test.narrowingTime)
				for _, viewer := range viewers {
					viewer.sharedLink = sharedLink
				}
				s.runUntil(12 * time.Second)
				result := s.measurePlayback(32*time.Second, viewers...)
				requireAtMost(t, "stall ratio", result.stallRatio, 0.01)
				requireAtLeast(t, "segments", result.segmentCount, 9*viewerCount)
				requireAtLeast(t, "mean bitrate", result.meanBitrate, 0.55*bandwidth/viewerCount)
				for _, viewer := range viewers {
					viewer.sharedLink = nil
				}
				s.runUntil(48 * time.Second)
				requireAtLeast(t, "mean bitrate on the free link", s.measurePlayback(50*time.Second, viewers...).meanBitrate, 2.4e6)
			}, 1, 2)
		})
	}
}
