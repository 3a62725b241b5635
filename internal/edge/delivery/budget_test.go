package delivery

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

// requireWithinCapacity runs until offset, and checks the edge's egress over every 4 s.
func requireWithinCapacity(t *testing.T, s *simulation, offset time.Duration, capacity float64) {
	t.Helper()
	const window = 4 * time.Second
	for s.now < simulationStart+offset {
		before := s.shared.Counters.SentBytes.Load()
		s.runUntil(s.now - simulationStart + window)
		requireAtMost(t, "egress", 8*float64(s.shared.Counters.SentBytes.Load()-before)/window.Seconds(), capacity)
	}
}

func TestFullEdgeLowersRenditionsBeforeItRefuses(t *testing.T) {
	t.Parallel()
	runWithSeeds(t, testFullEdge, 1, 3, 28)
}

func testFullEdge(t *testing.T, random netem.Random) {
	const capacity = 10e6
	// The floors may take 91% of the capacity. Headers and repair add up to 8% to the lowest rendition.
	const expectedViewerCount = 84 // 0.91 * capacity / (1.08 * 100e3)
	s := newSimulation(t, capacity, 1000, smallLadder...)
	s.random = random
	early := s.addViewers(8, time.Second, newFixedLink(20e6, 0))
	requireAtLeast(t, "bitrate with room", s.measurePlayback(12*time.Second, early...).meanBitrate, 0.95e6)

	late := s.addViewers(120, 8*time.Second, newFixedLink(20e6, 0))
	requireWithinCapacity(t, s, 28*time.Second, capacity)
	result := s.measurePlayback(36*time.Second, early...)
	requireAtMost(t, "bitrate without room", result.meanBitrate, 100e3)
	requireAtMost(t, "stall ratio", result.stallRatio, 0)
	viewerCount := s.shared.Ledger.GetLoad().ViewerCount
	requireAtLeast(t, "admitted viewers", viewerCount, expectedViewerCount)
	for _, viewer := range late {
		if len(viewer.listEvents(playout.EventSegment)) == 0 {
			requireAtLeast(t, "refusals of a waiting viewer", len(viewer.listEvents(playout.EventRetryAfter)), 1)
		}
	}
}

func TestMaxViewersHoldsAndFreesOnClose(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 3, smallLadder...)
	admitted := s.addViewers(3, 0, newFixedLink(20e6, 0))
	waiting := s.addViewer(time.Second, newFixedLink(20e6, 0))
	requireAtMost(t, "segments beyond max_viewers", s.measurePlayback(5*time.Second, waiting).segmentCount, 0)
	admitted[0].Stop(s.now)
	requireAtLeast(t, "segments after a viewer left", s.measurePlayback(8*time.Second, waiting).segmentCount, 1)
}

func TestEdgeFindsItsRealCapacityAndRecovers(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const configured, limited = 40e6, 26e6
	s := newSimulation(t, configured, 1000, smallLadder...)
	viewers := s.addViewers(60, 2*time.Second, newFixedLink(4e6, 0.08))
	s.runUntil(10 * time.Second)
	before := s.measurePlayback(18*time.Second, viewers...)
	if capacity := s.estimator.GetCapacity(); capacity != configured {
		t.Errorf("random loss lowered the capacity to %v", capacity)
	}
	s.uplink.SetCapacity(limited)
	requireAtMost(t, "stall ratio during the drop", s.measurePlayback(26*time.Second, viewers...).stallRatio, 0.005)
	during := s.measurePlayback(46*time.Second, viewers...)
	requireAtMost(t, "overhead ratio", during.overheadRatio, before.overheadRatio+0.08)
	requireAtLeast(t, "mean bitrate", during.meanBitrate, 0.8*before.meanBitrate*limited/configured)
	s.uplink.SetCapacity(configured)
	s.runUntil(66 * time.Second)
	requireAtLeast(t, "mean bitrate after recovery", s.measurePlayback(74*time.Second, viewers...).meanBitrate, 0.9*before.meanBitrate)
}

func TestSlowerLinksLeaveTheCapacity(t *testing.T) {
	t.Parallel()
	const capacity = 100e6
	s := newSimulation(t, capacity, 1000, 400e3, 2.5e6)
	links, slow := newFixedLink(4e6, 0.03), netem.NewConstant(1e6)
	links.Changes = []netem.LinkChange{{At: simulationStart + 10300*time.Millisecond, Bandwidth: &slow}}
	s.addViewers(20, 2*time.Second, links)
	for offset := 10 * time.Second; offset < 16*time.Second && !t.Failed(); offset += admission.ObservationInterval {
		s.runUntil(offset)
		requireAtLeast(t, "capacity", s.estimator.GetCapacity(), capacity)
	}
}

func TestDeepCapacityDropLeavesNoViewerWithoutSegments(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, prefixCount := range []int{0, 19, 60} {
		runWithSeeds(t, func(t *testing.T, random netem.Random) { testDeepCapacityDrop(t, random, prefixCount) }, 1, 4, 9)
	}
}

func testDeepCapacityDrop(t *testing.T, random netem.Random, prefixCount int) {
	s := newSimulation(t, 60e6, 1000, 100e3, 400e3, 2.5e6)
	s.random, s.prefixCount = random, prefixCount
	viewers := s.addViewers(60, 2*time.Second, newFixedLink(50e6, 0))
	s.runUntil(10 * time.Second)
	s.uplink.SetCapacity(12e6)
	requireAtMost(t, "stall ratio", s.measurePlayback(30*time.Second, viewers...).stallRatio, 0.005)
	for _, viewer := range viewers {
		requireContiguous(t, viewer)
	}
}

func TestControlMessagesDoNotDisplaceSmallSegments(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runWithSeeds(t, func(t *testing.T, random netem.Random) {
		const capacity, viewerCount = 3.5e6, 500
		s := newSimulation(t, capacity, viewerCount, 400, 1e3, 2.5e3, 5e3, 8e3)
		s.random = random
		viewers := s.addViewers(viewerCount, 4*time.Second, broadbandLinks)
		s.runUntil(12 * time.Second)
		s.uplink.SetCapacity(0.4 * capacity)
		s.runUntil(18 * time.Second)
		requireAtLeast(t, "estimated capacity", s.estimator.GetCapacity(), 0.3*capacity)
		s.uplink.SetCapacity(capacity)
		requireAtLeast(t, "segments in the next 6 s", s.measurePlayback(24*time.Second, viewers...).segmentCount, 3*viewerCount)
	}, 1, 2)
}

func TestAnswersDoNotOverdrawTheEdgeWithoutLimit(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e6, 100, 4e3)
	s.addViewers(100, time.Second, broadbandLinks)
	s.runUntil(4 * time.Second)
	s.shared.Pacer.SetCapacity(20e3)
	s.engine.BroadcastStatus(s.now)
	requireAtMost(t, "time until media may be sent", s.shared.Pacer.GetSendTime()-s.now, 600*time.Millisecond)
}

func TestFalseLossCostsNoMoreThanTheViewersShare(t *testing.T) {
	t.Parallel()
	const capacity, viewerCount = 6e6, 12
	s := newSimulation(t, capacity, viewerCount, smallLadder...)
	viewers := s.addViewers(viewerCount, 2*time.Second, newFixedLink(100e6, 0))
	viewer := viewers[0]
	s.runUntil(8 * time.Second)
	// Discarding nine symbols in ten yields the same feedback as reporting them lost.
	symbolCount := 0
	viewer.filterDownstream = func(datagram []byte) bool {
		symbolCount++
		return testutil.RequireValue(wire.ParseHeader(datagram)).Type != wire.TypeSymbol || symbolCount%10 == 0
	}
	before := s.sentBytes[viewer.address]
	others := s.measurePlayback(68*time.Second, viewers[1:]...)
	// Its grant is at most 400 kbit/s with 4.5% of headers, at the 30% loss that the edge accepts, and 6% of tail repair.
	// The allowance is 1.15 times that, for the 60 s and for 6 s that may have been left unused before.
	const grant = 400e3 * 1.045 / (1 - 0.3) * 1.06
	requireAtMost(t, "bits sent", 8*float64(s.sentBytes[viewer.address]-before), 1.15*grant*(60+6))
	requireAtMost(t, "stall ratio of the others", others.stallRatio, 0)
	// Without the false reports, each of them also plays the middle rendition throughout.
	requireAtLeast(t, "mean bitrate of the others", others.meanBitrate, 400e3)
}

func TestSilentViewerCostsOneWindowAndExpires(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, 400e3, 8e6)
	viewer := s.addViewer(0, newFixedLink(12e6, 0))
	s.runUntil(7900 * time.Millisecond)
	viewer.filterUpstream = func([]byte) bool { return false }
	before := s.sentBytes[viewer.address]
	s.runUntil(14 * time.Second)
	requireAtMost(t, "bytes sent without feedback", s.sentBytes[viewer.address]-before, 600_000)
	requireAtMost(t, "viewers", s.shared.Ledger.GetLoad().ViewerCount, 0)
}

func TestSessionOutlivesAnUnreportedBurst(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, 100e3)
	viewer := s.addViewer(0, newFixedLink(12e6, 0))
	s.runUntil(7900 * time.Millisecond)
	viewer.filterUpstream = func([]byte) bool { return false }
	var lastSymbolTime time.Duration
	viewer.filterDownstream = func(datagram []byte) bool {
		if header, _ := wire.ParseHeader(datagram); header.Type == wire.TypeSymbol {
			lastSymbolTime = s.now - simulationStart
		}
		return true
	}
	s.runUntil(11 * time.Second)
	// The viewer may first probe 2.75 s after the last symbol, and keeps probing for 0.7 s.
	s.runUntil(lastSymbolTime + 3450*time.Millisecond)
	requireAtLeast(t, "viewers while the viewer may still probe", s.shared.Ledger.GetLoad().ViewerCount, 1)
	s.runUntil(lastSymbolTime + 5*time.Second)
	requireAtMost(t, "viewers afterwards", s.shared.Ledger.GetLoad().ViewerCount, 0)
}

func TestShedTakesReplayThenTheNewest(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, smallLadder...)
	replay := s.addViewer(0, newFixedLink(20e6, 0), func(config *playout.Config) { config.ReplayOffset = 10 * time.Second })
	live := s.addViewers(3, 3*time.Second, newFixedLink(20e6, 0))
	s.runUntil(5 * time.Second)
	s.shared.Ledger.Evict(0.5, wire.RefusalFull)
	s.engine.EndEvictedSessions(s.now)
	s.advanceEngine()
	s.runUntil(8 * time.Second)
	for viewer, expected := range map[*testViewer]int{replay: 2, live[0]: 1, live[1]: 1, live[2]: 2} {
		if actual := len(viewer.listEvents(playout.EventAttached)); actual != expected {
			t.Errorf("the viewer at %v attached %d times, expected %d", viewer.address, actual, expected)
		}
	}
}
