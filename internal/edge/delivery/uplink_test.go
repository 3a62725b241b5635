package delivery

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/testutil"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

var uplinkSeedCount = flag.Int("uplink-seeds", 4, "number of seeds for each case of the uplink tests")

const configuredUplink, narrowedUplink = 100e6, 28e6

// pauseSchedule holds disjoint periods in ascending order.
type pauseSchedule []netem.Range[time.Duration]

// getResumeTime returns the first time from dueTime on that is in no pause.
func (p pauseSchedule) getResumeTime(dueTime time.Duration) time.Duration {
	if index := sort.Search(len(p), func(index int) bool { return p[index].Max > dueTime }); index < len(p) && p[index].Min <= dueTime {
		return p[index].Max
	}
	return dueTime
}

// drawPauses returns pauses of 20 to 300 ms that take about a tenth of the time.
func (s *simulation) drawPauses() (pauses pauseSchedule) {
	for endTime := s.now; len(pauses) < 100; {
		startTime := endTime + s.random.DrawInterval(1500*time.Millisecond)
		endTime = startTime + newMillisecondRange(20, 300).Draw(&s.random)
		pauses = append(pauses, netem.Range[time.Duration]{Min: startTime, Max: endTime})
	}
	return pauses
}

// runWithMixedAudience gives test 40 HLS and 20 native viewers of 1 Mbit/s, for each seed and kind of pause.
func runWithMixedAudience(t *testing.T, test func(t *testing.T, s *simulation)) {
	t.Helper()
	links := &netem.LinkClass{Bandwidth: netem.Range[float64]{Min: 20e6, Max: 50e6}, RTT: newMillisecondRange(15, 40), QueueDepth: 100 * time.Millisecond}
	var seeds []uint64
	for seed := range uint64(*uplinkSeedCount) {
		seeds = append(seeds, seed+1)
	}
	for name, addPauses := range map[string]func(s *simulation){
		"no pauses":      func(*simulation) {},
		"paused viewers": func(s *simulation) { s.viewerPauses = s.drawPauses() },
		"paused edge":    func(s *simulation) { s.edgePauses = s.drawPauses() },
		"both paused":    func(s *simulation) { s.viewerPauses, s.edgePauses = s.drawPauses(), s.drawPauses() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithSeeds(t, func(t *testing.T, random netem.Random) {
				s := newSimulation(t, configuredUplink, 200, smallLadder...)
				s.random = random
				addPauses(s)
				s.addViewers(20, 2*time.Second, links)
				s.addHLSViewers(40, links)
				test(t, s)
			}, seeds...)
		})
	}
}

// recordCuts runs until offset, and returns the estimate after each cut. It grows between them, so they are its lowest values.
func (s *simulation) recordCuts(offset time.Duration) (estimates []float64) {
	for s.now < simulationStart+offset {
		previous := s.estimator.GetCapacity()
		s.runUntil(s.now - simulationStart + admission.ObservationInterval/4)
		if estimate := s.estimator.GetCapacity(); estimate < previous {
			estimates = append(estimates, estimate)
		}
	}
	return estimates
}

func TestEdgeFindsNarrowedUplinkWithBothKindsOfViewer(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runWithMixedAudience(t, func(t *testing.T, s *simulation) {
		s.scheduleAt(simulationStart+6*time.Second, func() { s.uplink.SetCapacity(narrowedUplink) })
		estimates := s.recordCuts(66 * time.Second)
		t.Logf("estimates: %.3g", estimates)
		if slices.Sort(estimates); len(estimates) == 0 || math.Abs(estimates[len(estimates)/2]/narrowedUplink-1) > 0.1 {
			t.Errorf("expected a median within 10%% of %.3g", narrowedUplink)
		}
	})
}

func TestPausesLeaveTheCapacityOfAHealthyUplink(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runWithMixedAudience(t, func(t *testing.T, s *simulation) {
		if estimates := s.recordCuts(30 * time.Second); len(estimates) > 0 {
			t.Errorf("the capacity was cut to %.3g, expected no cut", estimates)
		}
	})
}

func TestFullAccessLinkHarmsNoViewerOfAnotherPrefix(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		prefixCount   int
		cleanJoinTime time.Duration
	}{
		"clean viewers first":        {1, 0},
		"clean viewers after a cut":  {1, 14 * time.Second},
		"three prefixes on the link": {3, 14 * time.Second},
		"eight prefixes on the link": {8, 0},
		"eight prefixes and a cut":   {8, 14 * time.Second},
		"eighteen prefixes":          {18, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithSeeds(t, func(t *testing.T, random netem.Random) {
				clean, result := playBesideFullAccessLink(t, random, test.prefixCount, test.cleanJoinTime)
				requireAtLeast(t, "segments", result.segmentCount, 9*len(clean))
				requireAtLeast(t, "mean bitrate", result.meanBitrate, 1e6)
				requireAtMost(t, "stall ratio", result.stallRatio, 0)
				requireAtMost(t, "refusals", len(clean[0].listEvents(playout.EventRetryAfter)), 0)
			}, 1, 2, 3)
		})
	}
}

// playBesideFullAccessLink measures two viewers on clean links, while 60 others from prefixCount prefixes fill one link.
func playBesideFullAccessLink(t *testing.T, random netem.Random, prefixCount int, cleanJoinTime time.Duration) (clean []*testViewer, result playback) {
	s := newSimulation(t, 1e9, 1000, smallLadder...)
	s.random = random
	clean = []*testViewer{s.addViewer(cleanJoinTime, fiberLinks), s.addViewer(cleanJoinTime, fiberLinks)}
	s.prefixCount = prefixCount
	sharedLink := netem.NewEgressQueue(6e6)
	for _, viewer := range s.addViewers(60, 8*time.Second, newFixedLink(50e6, 0)) {
		viewer.sharedLink = sharedLink
	}
	s.runUntil(20 * time.Second)
	return clean, s.measurePlayback(40*time.Second, clean...)
}

func TestFullAccessLinkWithManyPrefixesHarmsNoOtherViewer(t *testing.T) {
	t.Parallel()
	runWithSeeds(t, func(t *testing.T, random netem.Random) {
		_, result := playBesideFullAccessLink(t, random, 60, 14*time.Second)
		requireAtLeast(t, "segments", result.segmentCount, 18)
		requireAtLeast(t, "mean bitrate", result.meanBitrate, 1e6)
	}, 1, 2, 3)
}

func TestLossOnTheViewersLinksLeavesTheCapacity(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, test := range []struct {
		loss                   float64
		prefixCount, seedCount int
	}{{0.25, 60, 30}, {0.25, 1, 3}, {0.3, 4, 3}} {
		links, loss := newLinkRange(4e6, 12e6, 0.01), netem.NewConstant(test.loss)
		links.Changes = []netem.LinkChange{{At: simulationStart + 10*time.Second, Loss: &loss}}
		for seed := range uint64(test.seedCount) {
			t.Run(fmt.Sprintf("loss=%v/prefixes=%d/seed=%d", test.loss, test.prefixCount, seed), func(t *testing.T) {
				t.Parallel()
				s := newSimulation(t, configuredUplink, 200, smallLadder...)
				s.random, s.prefixCount = netem.NewRandom(seed, 1), test.prefixCount
				s.addViewers(60, 2*time.Second, links)
				if estimates := s.recordCuts(14 * time.Second); len(estimates) > 0 {
					t.Errorf("a healthy uplink of %.3g bit/s was cut to %.3g", configuredUplink, estimates)
				}
			})
		}
	}
}

func TestViewersThatWaitForANarrowedUplinkKeepTheirTransport(t *testing.T) {
	t.Parallel()
	runWithSeeds(t, func(t *testing.T, random netem.Random) {
		s := newSimulation(t, 1e9, 100, fullLadder[:3]...)
		s.random = random
		viewers := s.addViewers(17, 2*time.Second, fiberLinks)
		s.runUntil(9500 * time.Millisecond)
		s.uplink.SetCapacity(8e6)
		s.runUntil(16 * time.Second)
		for _, viewer := range viewers {
			requireAtMost(t, "reports of a path without media", len(viewer.listEvents(playout.EventUnreachable)), 0)
		}
	}, 1, 2, 3, 4, 5, 6)
}

// Enqueue implements packetQueue for a host that drops packets while it is paused.
func (p pauseSchedule) Enqueue(now time.Duration, _ int) (time.Duration, bool) {
	return now, p.getResumeTime(now) == now
}

func checkPausesWithLoss(t *testing.T, prefixCount int, seeds ...uint64) error {
	for _, seed := range seeds {
		s := newSimulation(t, configuredUplink, 1000, smallLadder...)
		s.random, s.prefixCount = netem.NewRandom(seed, 1), prefixCount
		viewers := s.addViewers(60, 2*time.Second, broadbandLinks)
		s.runUntil(8 * time.Second)
		pauses := s.drawPauses()
		for _, viewer := range viewers {
			viewer.sharedLink = pauses
		}
		if estimates := s.recordCuts(34 * time.Second); len(estimates) > 0 {
			return fmt.Errorf("seed %d: the capacity was cut to %.3g, expected no cut", seed, estimates)
		}
	}
	return nil
}

func TestPausesWithLossLeaveTheCapacityOfAHealthyUplink(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(*uplinkSeedCount) {
		testutil.RequireSuccess(t, checkPausesWithLoss(t, 60, seed))
	}
	testutil.RequireSuccess(t, checkPausesWithLoss(t, 1, 5, 38, 44, 48, 70, 83, 86))
}

func TestEdgeWithManyPrefixesFindsASlightlyNarrowUplink(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runWithSeeds(t, func(t *testing.T, random netem.Random) {
		s := newSimulation(t, 185e6, 100, fullLadder[:3]...)
		s.random, s.prefixCount = random, 60
		viewers, uplink := s.addViewers(60, 4*time.Second, broadbandLinks), newDropTailQueue(136e6, 50*time.Millisecond)
		s.runUntil(10 * time.Second)
		for _, viewer := range viewers {
			viewer.sharedLink = uplink
		}
		requireAtLeast(t, "cuts within 6 s", len(s.recordCuts(16*time.Second)), 1)
		result := s.measurePlayback(26*time.Second, viewers...)
		requireAtMost(t, "stall ratio", result.stallRatio, 0)
		requireAtMost(t, "overhead ratio", result.overheadRatio, 0.15)
	}, 1, 2, 3)
}

func TestEstimateStaysNearANarrowedUplinkWithADeepQueue(t *testing.T) {
	t.Parallel()
	runWithSeeds(t, func(t *testing.T, random netem.Random) {
		const bandwidth = 16e6
		s := newSimulation(t, 1e9, 100, fullLadder[:3]...)
		s.random = random
		viewers, uplink := s.addViewers(20, 2*time.Second, fiberLinks), newDropTailQueue(bandwidth, time.Second)
		s.runUntil(8 * time.Second)
		for _, viewer := range viewers {
			viewer.sharedLink = uplink
		}
		for offset := 13 * time.Second; offset < 30*time.Second && !t.Failed(); offset += admission.ObservationInterval {
			s.runUntil(offset)
			requireAtMost(t, "capacity", s.estimator.GetCapacity(), 2*bandwidth)
		}
	}, 1, 2)
}
