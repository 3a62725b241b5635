package delivery

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/testutil"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

func TestLossyJoinsStayNearTheLinkFloor(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	s := newSimulation(t, 10e9, 1000, 400e3)
	viewers := s.addViewers(200, time.Second, mobileLinks)
	s.runUntil(2 * time.Second)
	joinTimes, overFloor := listJoinTimes(viewers)
	requireAtMost(t, "p95 join time", getQuantile(joinTimes, 0.95), 450*time.Millisecond)
	requireAtMost(t, "p95 join time over the floor", getQuantile(overFloor, 0.95), 150*time.Millisecond)
}

// newLinkRange returns links like those of newFixedLink, with a bandwidth between low and high.
func newLinkRange(low, high, loss float64) *netem.LinkClass {
	links := newFixedLink(low, loss)
	links.Bandwidth.Max = high
	return links
}

// joinKnownNetwork plays 100 viewers for at least 4 s, after the edge has learned the network of links from others.
func joinKnownNetwork(t *testing.T, random netem.Random, links *netem.LinkClass) (overFloor []time.Duration, result playback) {
	t.Helper()
	s := newSimulation(t, 10e9, 1000, 400e3)
	s.random = random
	s.addViewers(30, time.Second, links)
	s.runUntil(4 * time.Second)
	viewers := s.addViewers(100, testSegmentDuration, links)
	result = s.measurePlayback(10*time.Second, viewers...)
	_, overFloor = listJoinTimes(viewers)
	return overFloor, result
}

func TestJoinsRecoverFromAnOverflow(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	links := newLinkRange(2e6, 20e6, 0)
	links.QueueDepth = 10 * time.Millisecond
	runWithSeeds(t, func(t *testing.T, random netem.Random) {
		overFloor, _ := joinKnownNetwork(t, random, links)
		requireAtMost(t, "slowest join over the floor", getQuantile(overFloor, 1), 900*time.Millisecond)
	}, 1, 2, 3, 4)
}

func TestJoinsOnLongPathsAvoidARepairRound(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	links := newLinkRange(4e6, 40e6, 0)
	links.RTT = newMillisecondRange(300, 300)
	runWithSeeds(t, func(t *testing.T, random netem.Random) {
		overFloor, _ := joinKnownNetwork(t, random, links)
		requireAtMost(t, "slowest join over the floor", getQuantile(overFloor, 1), 150*time.Millisecond)
	}, 1, 2, 3, 4)
}

func TestSmallFirstSegmentsLeaveTheNetworksRate(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 1000, 4e3)
	viewer := s.addViewers(300, 3*time.Second, fiberLinks)[0]
	initialRate := s.shared.Networks.GetPrior(viewer.network).Rate
	s.runUntil(4 * time.Second)
	requireAtLeast(t, "rate of the network", s.shared.Networks.GetPrior(viewer.network).Rate, 0.9*initialRate)
}

func TestSlowLinksGetTheSecondSegmentInTime(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	links := newLinkRange(0.9e6, 3e6, 0)
	links.QueueDepth = 500 * time.Millisecond
	runWithSeeds(t, func(t *testing.T, random netem.Random) {
		_, result := joinKnownNetwork(t, random, links)
		requireAtMost(t, "stall ratio", result.stallRatio, 0.0005)
	}, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
}

func TestJoinAfterADelayedSaveNeedsNoJump(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 100, smallLadder...)
	s.channel.isPaused = true
	s.runUntil(2300 * time.Millisecond)
	s.channel.isPaused = false
	s.channel.saveEntry()
	viewers := s.addViewers(10, time.Second, newFixedLink(20e6, 0))
	s.runUntil(9 * time.Second)
	for _, viewer := range viewers {
		requireAtLeast(t, "segments", len(viewer.listEvents(playout.EventSegment)), 4)
		requireAtMost(t, "jumps", len(viewer.listEvents(playout.EventJump)), 0)
	}
}
