package viewer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func (s *simulation) getLastEvent(kind EventKind) Event {
	s.t.Helper()
	events := s.listEvents(kind)
	if len(events) == 0 {
		s.t.Fatalf("no event of kind %d among:%s", kind, formatEvents(s.events))
	}
	return events[len(events)-1]
}

// delaySavesFrom lets the encoder restart with sequence, after an outage.
func (s *simulation) delaySavesFrom(first uint64, outage time.Duration) {
	s.restartSequence = first
	s.getSaveTime = func(sequence uint64) time.Duration {
		if sequence >= first {
			return time.Duration(sequence)*segmentDuration + outage
		}
		return time.Duration(sequence) * segmentDuration
	}
}

func (s *simulation) suspendFor(duration time.Duration) {
	s.t.Helper()
	s.viewer.Suspend(s.now)
	eventCount := len(s.events)
	s.runFor(duration)
	if len(s.events) != eventCount || len(s.sessionIDs) != 0 {
		s.t.Errorf("a suspended viewer has %d session IDs, and the events:%s", len(s.sessionIDs), formatEvents(s.events[eventCount:]))
	}
	s.viewer.Resume(s.now)
}

func TestSuspendedReplayContinuesAtItsPosition(t *testing.T) {
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		for seed := range uint64(10) {
			s := create(seed)
			s.config.StartSequence = 7
			s.setLink(createLinkClass(1e6, 40*millisecond, 0))
			s.start()
			for range 5 {
				s.runFor(s.drawDuration(3 * second))
				sequence, offset, _ := s.viewer.GetPlayhead(s.now)
				s.suspendFor(s.drawDuration(20 * second))
				if resumedSequence, resumedOffset, _ := s.viewer.GetPlayhead(s.now); resumedSequence != sequence || resumedOffset != offset {
					t.Errorf("seed %d: resumed at %s within segment %d, expected %s within %d", seed, resumedOffset, resumedSequence, offset, sequence)
				}
			}
			s.runFor(10 * second)
			s.expectCounts(map[EventKind]int{EventSkip: 0, EventJump: 0, EventStreamLate: 0})
			if last := s.getLastEvent(EventSegment); int(last.Sequence) != 6+len(s.listEvents(EventSegment)) || last.Time < s.now-2*segmentDuration {
				t.Errorf("seed %d: the segments are%s", seed, formatEvents(s.listEvents(EventSegment)))
			}
		}
	})
}

// A player that appends each segment to the last, pauses during Suspend and seeks by SeekDuration must agree with the viewer's play times.
func TestSeekDurationsBringASuspendedPlayerToTheLivePoint(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		s := newSimulation(t, seed)
		s.start()
		s.runFor(4*second + s.drawDuration(segmentDuration))
		last, eventCount, duration := s.getLastEvent(EventSegment), len(s.events), s.drawDuration(20*second)
		s.suspendFor(duration)
		resumeTime, bufferEndTime := s.now, last.PlayAt+last.Duration+duration
		s.runFor(10 * second)
		for _, event := range s.events[eventCount:] {
			bufferEndTime -= event.SeekDuration
			if event.Kind == EventSkip && event.SkipReason != SkipSuspended || event.SeekDuration > 0 && bufferEndTime < event.Time {
				t.Errorf("seed %d: %+v has a wrong reason, or seeks beyond the buffer", seed, event)
			}
			if event.Kind == EventSegment {
				bufferEndTime = max(bufferEndTime, event.Time) + event.Duration
			}
		}
		if last = s.getLastEvent(EventSegment); (last.PlayAt + last.Duration - bufferEndTime).Abs() > millisecond {
			t.Errorf("seed %d: the player's buffer ends at %s, expected %s", seed, bufferEndTime, last.PlayAt+last.Duration)
		}
		s.expectLagWithinLimit(resumeTime)
		s.expectLastDelayInRange()
	}
}

func TestNoSkipPassesTheEndOfTheStream(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]func(*simulation){
		"suspension": func(s *simulation) {
			s.start()
			s.runFor(3 * second)
			s.suspendFor(time.Minute)
		},
		"return to live": func(s *simulation) {
			s.now, s.config.ReplayOffset = s.now+time.Minute, 20*second
			s.start()
			s.runFor(second)
			s.viewer.ReturnToLive(s.now)
		},
		"slow link": func(s *simulation) {
			s.start()
			s.runFor(second)
			s.setLink(createLinkClass(50e3, 40*millisecond, 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.endSequence = 60
			s.delaySavesFrom(s.endSequence+1, time.Hour)
			run(s)
			s.runFor(time.Minute)
			s.expectCounts(map[EventKind]int{EventEnd: 1})
		})
	}
}

func TestViewerOfExpiredChannelPlaysItsNextSegment(t *testing.T) {
	t.Parallel()
	const nextSequence = 21
	s := newSimulation(t, 1)
	s.firstRetainedSequence = nextSequence
	s.delaySavesFrom(nextSequence, 68*second)
	s.start()
	s.runFor(20 * second)
	if first := s.listEvents(EventSegment)[0]; first.Sequence != nextSequence || s.getLastEvent(EventSkip).SkipReason != SkipExpired {
		t.Errorf("the events are%s\nexpected only expired segments before number %d", formatEvents(s.events), nextSequence)
	}
	s.finish()
}

func TestDelayedReplayStartsWithTheHighestRenditionThatTheLinkCarries(t *testing.T) {
	t.Parallel()
	for bandwidth, expected := range map[float64]int64{20e6: 6_400_000, 3e6: 1_600_000, 700e3: 400_000} {
		s := newSimulation(t, 1)
		s.renditionCount, s.config.ReplayOffset, s.config.ReplayStartDelay = 5, time.Minute, 4*second
		s.setLink(createLinkClass(bandwidth, 40*millisecond, 0))
		s.start()
		s.runFor(20 * second)
		if first := s.listEvents(EventSegment)[0]; first.Bitrate < expected || first.PlayAt != startTime+4*second || s.getTotalStall() != 0 {
			t.Errorf("%v bit/s: the first segment has %d bit/s and plays at %s, and the stall is %s; expected at least %d", bandwidth, first.Bitrate, first.PlayAt, s.getTotalStall(), expected)
		}
		s.finish()
	}
}

func TestTicketsDoNotPostponeTheTokensRenewal(t *testing.T) {
	t.Parallel()
	const lifetime = 40 * second
	s := newSimulation(t, 1)
	s.config.Token, s.config.RefreshesToken = mintToken(startTime+lifetime), true
	for _, edge := range s.edges {
		edge.isFull = true
	}
	s.start()
	s.runFor(lifetime/2 + second/2)
	s.getLastEvent(EventTokenNeeded)
}

func TestMarginReturnsAfterAnEncoderRestart(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		for outage := 200 * millisecond; outage < 7*second; outage += 330 * millisecond {
			s := create(uint64(outage))
			s.now += s.drawDuration(segmentDuration)
			s.delaySavesFrom(55, outage)
			s.start()
			s.runFor(s.getSaveTime(55) + 45*second - s.now)
			last, stall := s.getLastEvent(EventSegment), s.getTotalStall()
			if delay := last.PlayAt - s.getSaveTime(last.Sequence); delay < 1500*millisecond {
				t.Errorf("outage %s: a segment plays %s after its save, expected at least 1.5s", outage, delay)
			}
			s.runFor(s.drawDuration(segmentDuration))
			s.edges[0].isDead = true
			s.runFor(10 * second)
			if s.getTotalStall() != stall {
				t.Errorf("outage %s: the next fault caused a stall of %s", outage, s.getTotalStall()-stall)
			}
			s.finish()
		}
	})
}

func TestEndOfAnEarlierStream(t *testing.T) {
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		for _, startSequence := range []uint64{0, 50} {
			s := create(1)
			s.endSequence, s.config.StartSequence = 55, startSequence
			s.delaySavesFrom(s.endSequence, 12*second)
			s.start()
			s.runFor(16 * second)
			s.suspendFor(time.Minute)
			s.runFor(3 * second)
			if startSequence != 0 {
				if end := s.getLastEvent(EventEnd); !end.HasRestarted {
					t.Errorf("the replay has the end %+v, expected HasRestarted", end)
				}
				continue
			}
			s.expectCounts(map[EventKind]int{EventEnd: 0})
			if skip := s.getLastEvent(EventSkip); skip.SkipReason != SkipSuspended || skip.LastSequence+4 < s.getNewestSequence(s.now) {
				t.Errorf("the last skip is %+v, expected missed segments up to the live point", skip)
			}
		}
	})
}

func TestExpiredStartSequenceFailsOnlyIfItIsRequired(t *testing.T) {
	t.Parallel()
	for requiresStart, expected := range map[bool]map[EventKind]int{true: {EventFailed: 1, EventSkip: 0}, false: {EventFailed: 0, EventSkip: 15}} {
		s := newSimulation(t, 1)
		s.firstRetainedSequence, s.config.StartSequence, s.config.RequiresStart = 20, 5, requiresStart
		s.start()
		s.runFor(4 * second)
		s.expectCounts(expected)
		s.finish()
	}
}

func TestReplayFromTheNewestSegmentReachesTheHighestRendition(t *testing.T) {
	t.Parallel()
	for delay := 50 * millisecond; delay < segmentDuration; delay += 300 * millisecond {
		s := newSimulation(t, 1)
		s.now, s.renditionCount, s.config.ReplayOffset = s.now+delay, 3, second
		s.start()
		s.runFor(20 * second)
		if last := s.getLastEvent(EventSegment); last.Bitrate != 1_600_000 || s.getTotalStall() > 0 {
			t.Errorf("a start %s after a save gives %d bit/s and a stall of %s, expected 1600000 and none", delay, last.Bitrate, s.getTotalStall())
		}
	}
}

func TestDroppedSymbolsAreReportedWithinATransfer(t *testing.T) {
	t.Parallel()
	for dropsControl, expectedCount := range map[bool]int{false: 1, true: 0} {
		s, symbolCount := newSimulation(t, 1), 0
		s.config.StartSequence = 7
		s.filterDownstream = func(datagram []byte) bool {
			isSymbol := testutil.RequireValue(wire.ParseHeader(datagram)).Type.IsSymbol()
			if isSymbol {
				symbolCount++
			}
			return symbolCount < 10 || !isSymbol && !dropsControl || s.now > startTime+2*second
		}
		s.start()
		s.runFor(4 * second)
		if events := slices.DeleteFunc(s.events, func(event Event) bool { return !errors.Is(event.Err, ErrSymbolsDropped) }); len(events) != expectedCount {
			t.Errorf("dropsControl %t: got %d reports of dropped symbols, expected %d", dropsControl, len(events), expectedCount)
		}
	}
}

func TestThrottlingAfterJumpsIsNotReportedAsDroppedSymbols(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{20 * millisecond, 50 * millisecond, 100 * millisecond, 200 * millisecond} {
		const firstSequence, lastSequence = 50, 140
		s := newSimulation(t, 1)
		s.setLink(createLinkClass(1e9, millisecond, 0))
		s.getSaveTime = func(sequence uint64) time.Duration {
			earlyCount := min(max(sequence, firstSequence), lastSequence) - firstSequence
			return time.Duration(sequence)*segmentDuration - time.Duration(earlyCount)*(segmentDuration-interval)
		}
		s.getLength = func(uint64) int { return 70_000 }
		s.start()
		s.runFor(30 * second)
		s.expectCounts(map[EventKind]int{EventUnreachable: 0})
	}
}

func TestChangeOfTracksOrPositionKeepsTheSlot(t *testing.T) {
	t.Parallel()
	for _, selection := range []Selection{{Channel: "final", Tracks: "es"}, {Channel: "final", ReplayOffset: time.Minute}} {
		for _, isSteeringDead := range []bool{false, true} {
			for seed := range uint64(10) {
				s := newSimulation(t, seed)
				s.start()
				s.runFor(6*second + s.drawDuration(segmentDuration))
				for _, node := range s.steering {
					node.refusal, node.retryAfter, node.isDead = wire.JoinNoCapacity, 5*second, isSteeringDead
				}
				s.events = nil
				testutil.RequireSuccess(t, s.viewer.Select(s.now, selection))
				s.runFor(2 * second)
				s.expectCounts(map[EventKind]int{EventAttached: 1})
				s.runFor(10 * second)
				s.expectCounts(map[EventKind]int{EventAttached: 1, EventRetryAfter: 0, EventSkip: 0, EventStreamLate: 0})
				s.finish()
			}
		}
	}
}

func TestChangeOfTracksKeepsTheEdge(t *testing.T) {
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		s := create(1)
		s.edges[0].isDead = true
		s.start()
		s.runFor(6 * second)
		s.edges[0].isDead = false
		for index := range 20 {
			s.events = nil
			testutil.RequireSuccess(t, s.viewer.Select(s.now, Selection{Channel: "final", Tracks: []string{"es", "en"}[index%2]}))
			s.runFor(4*second + s.drawDuration(segmentDuration))
			s.expectCounts(map[EventKind]int{EventAttached: 1, EventSkip: 0})
			if edge, stall := s.getLastEvent(EventSegment).Edge, s.getTotalStall(); edge != s.edges[1].peer || stall > 0 {
				t.Fatalf("change %d: edge %d sends after a stall of %s, expected edge 2 and no stall", index, edge, stall)
			}
		}
		s.finish()
	})
}
