package delivery

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

// smallLadder keeps tests quick. Its renditions still span many bursts.
var smallLadder = []int64{100e3, 400e3, 1e6}

func requireAtMost[T time.Duration | ~float64 | int](t *testing.T, name string, actual, limit T) {
	t.Helper()
	if actual > limit || math.IsNaN(float64(actual)) {
		t.Errorf("%s = %v, expected at most %v", name, actual, limit)
	}
}

func requireAtLeast[T time.Duration | ~float64 | int](t *testing.T, name string, actual, limit T) {
	t.Helper()
	if actual < limit || math.IsNaN(float64(actual)) {
		t.Errorf("%s = %v, expected at least %v", name, actual, limit)
	}
}

func TestRandomLossCostsRepairButNoRendition(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, loss := range []float64{0, 0.02, 0.08, 0.2} {
		s := newSimulation(t, 10e9, 10, 400e3, 2.5e6, 8e6)
		viewer := s.addViewer(0, newFixedLink(5e6, loss))
		s.runUntil(7 * time.Second)
		result := s.measurePlayback(37*time.Second, viewer)
		requireAtMost(t, "stall ratio", result.stallRatio, 0)
		requireAtLeast(t, "mean bitrate", result.meanBitrate, 2.4e6)
		// One segment of the period may be sent but not yet verified.
		requireAtMost(t, "overhead ratio", result.overheadRatio, 1.14/(1-loss)-1)
	}
}

func TestRenditionFollowsBandwidthWithoutStall(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 10, 400e3, 1e6, 2.5e6, 5e6)
	links := newFixedLink(7e6, 0.03)
	slow, fast := netem.NewConstant(0.8e6), netem.NewConstant(7e6)
	links.Changes = []netem.LinkChange{
		{At: simulationStart + 10300*time.Millisecond, Bandwidth: &slow}, {At: simulationStart + 24*time.Second, Bandwidth: &fast},
	}
	viewer := s.addViewer(0, links)
	requireAtMost(t, "stall ratio", s.measurePlayback(32*time.Second, viewer).stallRatio, 0)
	requireAtLeast(t, "abandoned transfers", int(s.shared.Counters.AbandonedTransfers.Load()), 1)
	recovered := s.measurePlayback(52*time.Second, viewer)
	requireAtLeast(t, "mean bitrate after recovery", recovered.meanBitrate, 5e6)
	requireAtMost(t, "switches after recovery", recovered.switchCount, 1)
}

func TestLinkBelowLowestRenditionGetsMarkedSkips(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 10, 400e3, 1e6)
	viewer := s.addViewer(0, newFixedLink(280e3, 0.02))
	s.runUntil(60 * time.Second)
	requireAtLeast(t, "segments", len(viewer.listEvents(playout.EventSegment)), 10)
	requireAtLeast(t, "skips", len(viewer.listEvents(playout.EventSkip)), 3)
	requireContiguous(t, viewer)
}

// requireContiguous checks that segments and skips cover every sequence number once, with an event at least every 5 s.
func requireContiguous(t *testing.T, viewer *testViewer) {
	t.Helper()
	var expected uint64
	previousTime := viewer.joinTime
	for _, event := range viewer.events {
		requireAtMost(t, "time between events", event.Time-previousTime, 5*time.Second)
		previousTime = event.Time
		if event.Kind != playout.EventSegment && event.Kind != playout.EventSkip {
			continue
		}
		if expected != 0 && event.Sequence != expected {
			t.Errorf("got sequence %d, expected %d", event.Sequence, expected)
		}
		expected = max(event.Sequence, event.LastSequence) + 1
	}
	requireAtMost(t, "time since the last event", viewer.simulation.now-previousTime, 5*time.Second)
}

func TestPolicerIsNotTakenForRandomLoss(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 10, 400e3, 1e6, 2.5e6, 8e6)
	viewer := s.addViewer(0, newFixedLink(100e6, 0))
	const policedBytesPerSecond, bucketSize = 4e6 / 8, 30e3
	tokens, refillTime := bucketSize, s.now
	viewer.filterDownstream = func(datagram []byte) bool {
		tokens, refillTime = min(tokens+(s.now-refillTime).Seconds()*policedBytesPerSecond, bucketSize), s.now
		if tokens < float64(len(datagram)) {
			return false
		}
		tokens -= float64(len(datagram))
		return true
	}
	s.runUntil(9 * time.Second)
	result := s.measurePlayback(49*time.Second, viewer)
	requireAtMost(t, "stall ratio", result.stallRatio, 0)
	requireAtLeast(t, "mean bitrate", result.meanBitrate, 1.8e6)
	requireAtMost(t, "overhead ratio", result.overheadRatio, 0.25)
}

func TestDeepQueueStaysShort(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 10, 400e3, 2.5e6, 8e6)
	links := newFixedLink(3.5e6, 0)
	links.QueueDepth = 5 * time.Second
	viewer := s.addViewer(0, links)
	for offset := 5 * time.Second; offset < 20*time.Second; offset += 50 * time.Millisecond {
		s.runUntil(offset)
		arrival, _ := viewer.link.SendDownstream(s.now, 0)
		requireAtMost(t, "one-way delay", arrival-s.now, 100*time.Millisecond)
	}
}

func TestShallowQueueShortensBursts(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 10, 400e3, 2.5e6)
	links := newFixedLink(10e6, 0)
	links.QueueDepth = 6 * time.Millisecond
	viewer := s.addViewer(0, links)
	s.runUntil(9 * time.Second)
	result := s.measurePlayback(39*time.Second, viewer)
	requireAtLeast(t, "mean bitrate", result.meanBitrate, 2.5e6)
	requireAtMost(t, "overhead ratio", result.overheadRatio, 0.15)
}

func TestGapsAreSkippedOrServedInAnotherRendition(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 10, smallLadder...)
	const partialGap, fullGap = 15, 17
	s.channel.editEntry = func(entry *media.Entry) {
		for index := range entry.Renditions {
			if entry.Sequence == fullGap || entry.Sequence == partialGap && index == len(entry.Renditions)-1 {
				entry.Renditions[index].Length = 0
			}
		}
	}
	viewer := s.addViewer(0, newFixedLink(20e6, 0.05))
	s.runUntil(20 * time.Second)
	requireContiguous(t, viewer)
	if skips := viewer.listEvents(playout.EventSkip); len(skips) != 1 || skips[0].Sequence != fullGap || skips[0].SkipReason != playout.SkipGap {
		t.Errorf("got skips %+v, expected one gap at sequence %d", skips, fullGap)
	}
}

func TestFillerIsSkippedOrServedInAnotherRendition(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 10, smallLadder...)
	const partialFiller, fullFiller = 15, 17
	s.channel.editEntry = func(entry *media.Entry) {
		for index := range entry.Renditions {
			entry.Renditions[index].IsFiller = entry.Sequence == fullFiller || entry.Sequence == partialFiller && index > 0
		}
	}
	viewer := s.addViewer(0, newFixedLink(20e6, 0.05))
	s.runUntil(20 * time.Second)
	requireContiguous(t, viewer)
	if skips := viewer.listEvents(playout.EventSkip); len(skips) != 1 || skips[0].Sequence != fullFiller || skips[0].SkipReason != playout.SkipGap {
		t.Errorf("got skips %+v, expected one gap at sequence %d", skips, fullFiller)
	}
	for _, event := range viewer.listEvents(playout.EventSegment) {
		if event.Sequence == partialFiller && event.Bitrate != smallLadder[0] {
			t.Errorf("got filler of %d bit/s, expected the media of the lowest rendition", event.Bitrate)
		}
	}
}

func TestLateStreamIsReported(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 10, smallLadder...)
	viewer := s.addViewer(0, newFixedLink(20e6, 0.05))
	s.runUntil(5 * time.Second)
	s.channel.isPaused = true
	s.runUntil(25 * time.Second)
	s.channel.isPaused = false
	requireAtLeast(t, "segments after the outage", s.measurePlayback(35*time.Second, viewer).segmentCount, 4)
	requireAtLeast(t, "late notices", len(viewer.listEvents(playout.EventStreamLate)), 3)
	requireAtMost(t, "attachments", len(viewer.listEvents(playout.EventAttached)), 1)
	requireContiguous(t, viewer)
}

func TestEarlySaveMakesViewersJumpAtOnce(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 100, smallLadder...)
	viewers := s.addViewers(20, time.Second, newFixedLink(20e6, 0))
	s.runUntil(7 * time.Second)
	s.channel.saveEntry()
	s.runUntil(7*time.Second + 100*time.Millisecond)
	for _, viewer := range viewers {
		requireAtLeast(t, "jumps", len(viewer.listEvents(playout.EventJump)), 1)
	}
}

func TestEarlySaveIsRepeatedAfterLoss(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 100, smallLadder...)
	viewers := s.addViewers(20, time.Second, newFixedLink(20e6, 0))
	s.runUntil(7 * time.Second)
	lossEnd := s.now + 200*time.Millisecond
	for _, viewer := range viewers {
		viewer.filterDownstream = func([]byte) bool { return s.now > lossEnd }
	}
	s.channel.saveEntry()
	s.runUntil(7*time.Second + 400*time.Millisecond)
	for _, viewer := range viewers {
		requireAtLeast(t, "jumps", len(viewer.listEvents(playout.EventJump)), 1)
	}
}

func TestReplayStartsAtItsOffsetAndPlaysAtNormalSpeed(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 10, smallLadder...)
	s.channel.oldestSequence = 3
	addReplay := func(offset time.Duration) *testViewer {
		return s.addViewer(0, newFixedLink(50e6, 0), func(config *playout.Config) { config.ReplayOffset = offset })
	}
	inside, expired, beforeStart := addReplay(15*time.Second), addReplay(19*time.Second), addReplay(time.Hour)
	result := s.measurePlayback(20*time.Second, inside)
	// The live point is at 22 s, so 15 s behind it lies the fourth segment.
	if first := inside.listEvents(playout.EventSegment)[0].Sequence; first != 4 {
		t.Errorf("replay began at sequence %d, expected 4", first)
	}
	requireAtLeast(t, "segments", result.segmentCount, 10)
	requireAtMost(t, "segments", result.segmentCount, 13)
	for _, viewer := range []*testViewer{expired, beforeStart} {
		if failures := viewer.listEvents(playout.EventFailed); len(failures) != 1 || !errors.Is(failures[0].Err, playout.ErrOutsideWindow) {
			t.Errorf("got failures %+v, expected %v", failures, playout.ErrOutsideWindow)
		}
	}
}

func TestMaxBitrateLimitsTheRendition(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 10, smallLadder...)
	viewer := s.addViewer(0, newFixedLink(50e6, 0), func(config *playout.Config) { config.MaxBitrate = 500e3 })
	if bitrate := s.measurePlayback(20*time.Second, viewer).meanBitrate; bitrate != 400e3 {
		t.Errorf("mean bitrate = %v, expected 400000", bitrate)
	}
}

func TestViewerStaysWhileSymbolsArriveAndAnswersAreLost(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, 400e3)
	links, slow := newFixedLink(4e6, 0), netem.NewConstant(150e3)
	links.Changes = []netem.LinkChange{{At: simulationStart + 5*time.Second, Bandwidth: &slow}}
	s.addViewer(0, links).filterDownstream = func(datagram []byte) bool {
		header, _ := wire.ParseHeader(datagram)
		return header.Type != wire.TypeStatus || s.now < simulationStart+5*time.Second
	}
	s.runUntil(20 * time.Second)
	requireAtMost(t, "ended sessions", int(s.shared.Ledger.GetLoad().DepartureCount), 0)
}

func TestPausesOfAViewerLeaveNoLastingRateLimit(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const seedCount = 8
	links := newFixedLink(12e6, 0.08)
	links.RTT = newMillisecondRange(120, 120)
	var meanBitrate float64
	for seed := range uint64(seedCount) {
		s := newSimulation(t, 1e9, 10, fullLadder...)
		s.random = netem.NewRandom(seed, 1)
		s.viewerPauses = s.drawPauses()
		meanBitrate += s.measurePlayback(time.Minute, s.addViewer(0, links)).meanBitrate / seedCount
	}
	requireAtLeast(t, "mean bitrate", meanBitrate, 6.5e6)
}
