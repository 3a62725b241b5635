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
