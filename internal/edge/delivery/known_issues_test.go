package delivery

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestCapturedAttachStaysWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, smallLadder...)
	viewer := s.addViewer(0, newFixedLink(20e6, 0))
	attach := recordUpstream(s, viewer, 500*time.Millisecond, false)[0]
	s.deliverToEdge(viewer.address, attach)
	s.runUntil(3 * time.Second)
	testutil.ExpectFailure(t, "captured-attach-is-amplified", `to a silent address`, func() error {
		if byteCount := s.sentBytes[viewer.address]; byteCount > wire.AmplificationLimit*(len(attach)+wire.IPOverhead) {
			return fmt.Errorf("the edge sent %d bytes to a silent address for one datagram of %d", byteCount, len(attach))
		}
		return nil
	})
}

func TestSlowLinksGetTheSecondSegmentInTimeWithEverySeed(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	links := newLinkRange(0.9e6, 3e6, 0)
	links.QueueDepth = 500 * time.Millisecond
	testutil.ExpectFailure(t, "slow-link-stalls-after-join", `stall ratio is 0\.00`, func() error {
		for seed := uint64(19); seed < 200; seed++ {
			if _, result := joinKnownNetwork(t, netem.NewRandom(seed, 1), links); result.stallRatio > 0.0005 {
				return fmt.Errorf("seed %d: stall ratio is %.5f, expected at most 0.0005", seed, result.stallRatio)
			}
		}
		return nil
	})
}

func TestSaturatedEdgeRecoversFromAPause(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const viewerCount = 1000
	result := measureAfterPause(t, netem.NewRandom(1, 1), viewerCount, 0.8, 1200*time.Microsecond)
	testutil.ExpectFailure(t, "saturated-edge-recovers-slowly", `segments from 10 to 16 s`, func() error {
		if result.segmentCount < 3*viewerCount*99/100 {
			return fmt.Errorf("viewers got %d segments from 10 to 16 s after the pause, expected %d", result.segmentCount, 3*viewerCount)
		}
		return nil
	})
}

func TestEdgeRecoversAfterSharingItsCore(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	// checkRecovery divides the core of an edge that uses 60% of it among processCount processes for 10 s.
	checkRecovery := func(processCount int) error {
		const viewerCount = 1000
		s, viewers := startBusyEdge(t, netem.NewRandom(1, 1), viewerCount, 0.6, 900*time.Microsecond)
		s.worker.messageCost *= time.Duration(processCount)
		s.runUntil(21 * time.Second)
		s.worker.messageCost /= time.Duration(processCount)
		s.runUntil(41 * time.Second)
		if count := s.measurePlayback(47*time.Second, viewers...).segmentCount; count < 3*viewerCount*9/10 {
			return fmt.Errorf("viewers got %d segments from 20 to 26 s after the core became free, expected %d", count, 3*viewerCount)
		}
		return nil
	}
	testutil.RequireSuccess(t, checkRecovery(1))
	testutil.ExpectFailure(t, "edge-stays-overloaded-after-sharing-core", `segments from 20 to 26 s`, func() error { return checkRecovery(4) })
}

// The simulated steering refuses nobody, as if it had no load report.
func TestEdgeRecoversFromTenTimesItsAudience(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const viewerCount = 1000
	s, viewers := startBusyEdge(t, netem.NewRandom(1, 1), viewerCount, 0.8, 1200*time.Microsecond)
	excess := s.addViewers(9*viewerCount, 2*time.Second, newFixedLink(20e6, 0))
	s.runUntil(17 * time.Second)
	for _, viewer := range excess {
		viewer.filterUpstream = func([]byte) bool { return false }
	}
	s.runUntil(27 * time.Second)
	testutil.ExpectFailure(t, "edge-collapses-at-ten-times-capacity", `segments from 10 to 16 s`, func() error {
		if count := s.measurePlayback(33*time.Second, viewers...).segmentCount; count < 3*viewerCount*9/10 {
			return fmt.Errorf("viewers got %d segments from 10 to 16 s after the overload, expected %d", count, 3*viewerCount)
		}
		return nil
	})
}
