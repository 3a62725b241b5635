package viewer

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// newPartSimulation has a viewer that plays parts, on a clean link with roundTrip.
func newPartSimulation(t testing.TB, roundTrip time.Duration) *simulation {
	s := newSimulation(t, 1)
	s.config.PlaysParts, s.config.AdjustsSpeed = true, true
	s.setLink(createLinkClass(20e6, roundTrip, 0))
	return s
}

// measureStart calls begin, and returns the time until playback starts.
func (s *simulation) measureStart(begin func()) time.Duration {
	s.events = nil
	beginTime := s.now
	begin()
	s.runFor(second)
	if parts := s.listEvents(EventPart); len(parts) > 0 {
		return parts[0].PlayAt - beginTime
	}
	return time.Hour
}

func sumSteeringBytes(counts map[PeerID]int) int {
	return counts[100] + counts[101] + counts[102] + counts[103]
}

func TestPlaybackStartsWithinTwoRoundTripsAtEveryPhase(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < segmentDuration; phase += 70 * millisecond {
		s := newPartSimulation(t, 100*millisecond)
		s.now += phase
		if start := s.measureStart(s.start); start > 150*millisecond {
			t.Errorf("phase %s: playback started after %s", phase, start)
		}
		if sent, received := sumSteeringBytes(s.downstreamBytes), sumSteeringBytes(s.upstreamBytes); sent > wire.AmplificationLimit*received {
			t.Errorf("phase %s: steering sent %d bytes for %d", phase, sent, received)
		}
		s.runFor(50 * second)
		s.expectCounts(map[EventKind]int{EventJump: 0, EventSkip: 0})
		s.expectLastDelayInRange()
		if stall, excess := s.getTotalStall(), s.getLongestLagExcess(0, 0); stall != 0 || excess != 0 {
			t.Errorf("phase %s: stall %s, lag excess %s", phase, stall, excess)
		}
		s.finish()
	}
}

func TestSlowLinksGetTheFirstSegmentNearTheirFloor(t *testing.T) {
	t.Parallel()
	samples := (&joinWorkload{links: createMobileLinks(4, 5, 60, 80, 0.015, 0.075)}).measureJoins(t, 1, 150)
	if excess := sortJoins(samples, func(j joinSample) time.Duration { return j.duration - j.getFloor() }, 0.5); excess > 30*millisecond {
		t.Errorf("the median join is %s over its floor, expected at most 30ms", excess)
	}
}

func TestSlowNetworkRarelyStallsInTheFirstSegment(t *testing.T) {
	t.Parallel()
	samples := (&joinWorkload{links: createMobileLinks(0.8, 3, 30, 80, 0.015, 0.075)}).measureJoins(t, 1, 150)
	if stalled := slices.DeleteFunc(samples, func(j joinSample) bool { return j.stall == 0 }); len(stalled) > 7 {
		t.Errorf("%d of %d viewers stalled, expected at most 7", len(stalled), len(samples))
	}
}

func TestEarlyStartLeavesTimeForAFailover(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		for seed := range uint64(60) {
			s := create(seed)
			s.renditionCount = 4
			s.setLink(createLinkClass(2e6+6e6*s.random.Float64(), 30*millisecond+s.drawDuration(50*millisecond), 0))
			s.now += s.drawDuration(segmentDuration)
			s.start()
			for len(s.listEvents(EventSegment)) < 1 || !s.config.PlaysParts && len(s.listEvents(EventSegment)) < 3 {
				s.runFor(10 * millisecond)
			}
			s.runFor(s.drawDuration(5 * second))
			s.edges[0].isDead = true
			earlierStall := s.getTotalStall()
			s.runFor(8 * second)
			if s.expectCounts(map[EventKind]int{EventAttached: 2, EventSkip: 0}); s.getTotalStall() != earlierStall {
				t.Errorf("seed %d: stall of %s:%s", seed, s.getTotalStall(), formatEvents(s.events))
			}
			s.finish()
		}
	})
}

func TestLongPathDoesNotStartBeforeItsEdgeCanContinue(t *testing.T) {
	t.Parallel()
	s := newPartSimulation(t, 600*millisecond)
	s.start()
	s.runFor(10 * second)
	if stall := s.getTotalStall(); stall != 0 || len(s.listEvents(EventSegment)) < 4 {
		t.Errorf("stall of %s:%s", stall, formatEvents(s.events))
	}
	s.finish()
}

func TestViewerWithoutHomeRegionGetsNoFirstPart(t *testing.T) {
	t.Parallel()
	s := newPartSimulation(t, 100*millisecond)
	s.config.ChooseRegionByRTT = true
	if start, sent := s.measureStart(s.start), sumSteeringBytes(s.downstreamBytes); start > 250*millisecond || sent > 3000 {
		t.Errorf("playback started after %s, and steering sent %d bytes", start, sent)
	}
}

func TestPreparedJoinAndChannelChangeNeedNoPadding(t *testing.T) {
	t.Parallel()
	s := newPartSimulation(t, 100*millisecond)
	s.config.ChooseRegionByRTT = true
	s.start()
	s.viewer.Prepare(s.now)
	s.runFor(15 * time.Minute)
	s.expectCounts(map[EventKind]int{EventPrepared: 1, EventAttached: 0})
	for _, channel := range []string{"final", "semifinal"} {
		clear(s.upstreamBytes)
		start := s.measureStart(func() {
			if err := s.viewer.Select(s.now, Selection{Channel: channel}); err != nil {
				t.Fatal(err)
			}
		})
		if sent := sumSteeringBytes(s.upstreamBytes); start > 125*millisecond || sent > 2*wire.MaxDatagramSize {
			t.Errorf("%s: playback started after %s, with %d bytes of requests", channel, start, sent)
		}
	}
	s.finish()
}

func TestMoveKeepsTheRendition(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		for seed := range uint64(10) {
			s := create(seed)
			s.renditionCount = 4
			s.start()
			s.runFor(8*second + s.drawDuration(segmentDuration))
			s.edges[0].isDead, s.edges[0].isDraining = seed%2 == 0, true
			s.runFor(8 * second)
			s.expectCounts(map[EventKind]int{EventAttached: 2, EventRenditionChange: 1})
			if expected := []wire.JoinReason{wire.ReasonFailover, wire.ReasonLeave}[seed%2]; s.listEvents(EventAttached)[1].Reason != expected {
				t.Errorf("seed %d: the reason is %s, expected %s", seed, s.listEvents(EventAttached)[1].Reason, expected)
			}
			s.finish()
		}
	})
}

func TestViewerFailsOverAfterItsRoundTripHasRisen(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.setLink(createLinkClass(20e6, 10*millisecond, 0))
	s.start()
	s.runFor(5 * second)
	s.setLink(createLinkClass(20e6, 700*millisecond, 0))
	s.runFor(10 * second)
	faultTime := s.now
	s.edges[s.viewer.session.edge.peer-1].isDead, s.events = true, nil
	s.runFor(20 * second)
	if segments := s.listEvents(EventSegment); len(segments) < 8 || s.listEvents(EventAttached)[0].Time > faultTime+5*second {
		t.Errorf("events after the fault at %s:%s", faultTime, formatEvents(s.events))
	}
	s.finish()
}

func TestTokenIsReplacedBeforeAFailoverNeedsIt(t *testing.T) {
	t.Parallel()
	for name, isPrompt := range map[string]bool{"in time": true, "after the expiry": false} {
		s := newSimulation(t, 1)
		s.getLength = func(uint64) int { return 2000 }
		s.config.Token, s.config.RefreshesToken = mintToken(startTime+20*second), true
		s.start()
		s.runFor(15 * second)
		if len(s.listEvents(EventTokenNeeded)) == 0 {
			t.Fatalf("%s: no token was requested", name)
		}
		replaceToken := func() {
			if err := s.viewer.SetToken(s.now, mintToken(time.Hour)); err != nil {
				t.Fatal(err)
			}
		}
		if isPrompt {
			replaceToken()
		}
		s.runFor(time.Minute)
		s.edges[0].isDead = true
		s.runFor(4 * second)
		replaceToken()
		s.runFor(second)
		s.expectCounts(map[EventKind]int{EventAttached: 2, EventFailed: 0})
		if count := len(s.listEvents(EventTokenNeeded)); isPrompt && (count > 3 || s.getTotalStall() != 0) || count > 10 {
			t.Errorf("%s: %d requests for a token, and a stall of %s", name, count, s.getTotalStall())
		}
		s.finish()
	}
}

func TestTicketEndsWithItsToken(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.config.Token = mintToken(startTime + second)
	s.start()
	s.runFor(40 * second)
	s.edges[0].isDead = true
	for _, node := range s.steering {
		node.isDead = true
	}
	s.runFor(10 * second)
	s.expectCounts(map[EventKind]int{EventAttached: 1})
}

func TestReplayStartsAtAWallClockTime(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.config.StartTime = testEpoch.Add(31 * second)
	s.start()
	s.runFor(3 * second)
	if first := s.listEvents(EventSegment)[0]; first.Sequence != 16 {
		t.Errorf("the replay starts with segment %d, expected 16", first.Sequence)
	}
	s.finish()
}

func TestEndOfStreamIsReportedOnceAndIsNoStall(t *testing.T) {
	t.Parallel()
	const endSequence, pause = 54, 20 * second
	s := newSimulation(t, 1)
	s.endSequence, s.restartSequence = endSequence, endSequence+1
	s.getSaveTime = func(sequence uint64) time.Duration {
		if sequence > endSequence {
			return time.Duration(sequence)*segmentDuration + pause
		}
		return time.Duration(sequence) * segmentDuration
	}
	s.start()
	s.runFor(40 * second)
	s.expectCounts(map[EventKind]int{EventEnd: 1, EventStreamLate: 0, EventSkip: 0, EventJump: 0, EventAttached: 1})
	if !slices.ContainsFunc(s.listEvents(EventSegment), func(event Event) bool { return event.Sequence == endSequence+1 }) || s.getTotalStall() != 0 {
		t.Errorf("playback did not continue without a stall:%s", formatEvents(s.events))
	}
}
