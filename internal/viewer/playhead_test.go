package viewer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// lagTolerance is the time for which docs/reference/metrics.md lets the lag exceed its limit.
const lagTolerance = 500 * millisecond

func (s *simulation) expectLagWithinLimit(since time.Duration) {
	s.t.Helper()
	if excess := s.getLongestLagExcess(since, since); excess > lagTolerance {
		s.t.Errorf("lag was over the limit for %s", excess)
	}
}

func (s *simulation) expectLastDelayInRange() {
	s.t.Helper()
	segments := s.listEvents(EventSegment)
	last := segments[len(segments)-1]
	if delay := last.PlayAt - last.StartOffset - s.getSaveTime(last.Sequence); delay < 3400*millisecond || delay > 2*segmentDuration {
		s.t.Errorf("segment %d plays %s after it was saved", last.Sequence, delay)
	}
}

func TestEveryJoinPhasePlaysSmoothlyWithinLagLimit(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < segmentDuration; phase += 50 * millisecond {
		s := newSimulation(t, 1)
		s.now += phase
		s.start()
		s.runFor(20 * second)
		s.expectLastDelayInRange()
		s.expectCounts(map[EventKind]int{EventJump: 0, EventSkip: 0, EventStreamLate: 0})
		if stall, excess := s.getTotalStall(), s.getLongestLagExcess(0, 0); stall != 0 || excess != 0 {
			t.Errorf("phase %s: stall %s, lag excess %s", phase, stall, excess)
		}
		s.finish()
	}
}

func TestGapIsMarkedAndRenditionChangeIsReported(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.isGap = func(sequence uint64) bool { return sequence == 52 }
	s.start()
	s.runFor(7 * second)
	s.getLength = func(uint64) int { return 200_000 }
	s.runFor(4 * second)
	s.expectCounts(map[EventKind]int{EventSkip: 1, EventJump: 0, EventRenditionChange: 1})
	if skip := s.listEvents(EventSkip)[0]; skip.Sequence != 52 || skip.LastSequence != 52 || skip.SkipReason != SkipGap {
		t.Errorf("skip is %+v", skip)
	}
	s.expectLastDelayInRange()
	s.finish()
}

func TestPublisherOutage(t *testing.T) {
	t.Parallel()
	const firstLate = 53
	for _, outage := range []time.Duration{second, 3 * second, 4500 * millisecond, 7 * second, 20 * second} {
		for _, isCatchingUp := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, catching up: %t", outage, isCatchingUp), func(t *testing.T) {
				s := newSimulation(t, 1)
				if !isCatchingUp {
					s.restartSequence = firstLate
				}
				s.getSaveTime = func(sequence uint64) time.Duration {
					nominal := time.Duration(sequence) * segmentDuration
					switch {
					case sequence < firstLate:
						return nominal
					case isCatchingUp:
						return max(nominal, firstLate*segmentDuration+outage+time.Duration(sequence-firstLate)*60*millisecond)
					default:
						return nominal + outage
					}
				}
				s.start()
				s.runFor(40 * second)
				if notices := s.listEvents(EventStreamLate); len(notices) == 0 || !errors.Is(notices[0].Err, ErrSourceLate) {
					t.Errorf("notices are %+v", notices)
				}
				if stall := s.getTotalStall(); (stall > 0) != (outage > second) && !isCatchingUp || stall > outage {
					t.Errorf("total stall is %s", stall)
				}
				if isCatchingUp || outage > second {
					s.expectLastDelayInRange()
				}
				s.expectCounts(map[EventKind]int{EventAttached: 1})
				s.expectLagWithinLimit(0)
				s.finish()
			})
		}
	}
}

// saveBacklog delays the saves from sequence number first on until outage after its due time, and returns when they resume.
func (s *simulation) saveBacklog(first uint64, outage time.Duration) time.Duration {
	endTime := time.Duration(first)*segmentDuration + outage
	s.getSaveTime = func(sequence uint64) time.Duration {
		if sequence < first {
			return time.Duration(sequence) * segmentDuration
		}
		return max(time.Duration(sequence)*segmentDuration, endTime+time.Duration(sequence-first)*30*millisecond)
	}
	return endTime
}

func TestPlayerOfPartsThatJoinsLateInAnOutageStartsAfterTheBacklog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := newSimulation(t, seed)
		s.config.PlaysParts, s.config.AdjustsSpeed = true, seed%2 == 0
		endTime := s.saveBacklog(50, 13*second+s.drawDuration(segmentDuration))
		s.now = endTime - s.drawDuration(8*second)
		s.start()
		s.runFor(20 * second)
		s.expectCounts(map[EventKind]int{EventSkip: 0, EventJump: 0, EventAttached: 1})
		if delay := s.listEvents(EventPart)[0].PlayAt - endTime; delay > segmentDuration || s.getTotalStall() != 0 {
			t.Errorf("seed %d: playback starts %s after the outage and stalls for %s, expected at most 2s and 0", seed, delay, s.getTotalStall())
		}
		s.expectLagWithinLimit(0)
		s.finish()
	}
}

func TestRenditionReturnsSoonAfterABacklog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := newSimulation(t, seed)
		s.renditionCount = 3
		endTime := s.saveBacklog(58, 13*second+s.drawDuration(segmentDuration))
		s.start()
		s.runFor(40 * second)
		for _, segment := range s.listEvents(EventSegment) {
			if segment.PlayAt > endTime+3500*millisecond && segment.Bitrate != 1.6e6 {
				t.Errorf("seed %d: %d bit/s play %s after the outage, expected the highest rendition", seed, segment.Bitrate, segment.PlayAt-endTime)
			}
		}
		s.finish()
	}
}

func TestJoinDuringLateSaveStaysWithinLagLimit(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < 2*second; phase += 100 * millisecond {
		s := newSimulation(t, 1)
		s.getSaveTime = func(sequence uint64) time.Duration {
			if sequence == 50 {
				return 51*segmentDuration - 50*millisecond
			}
			return time.Duration(sequence) * segmentDuration
		}
		s.now += phase
		s.start()
		s.runFor(10 * second)
		s.expectLagWithinLimit(0)
		s.expectLastDelayInRange()
		s.finish()
	}
}

func TestLinkBelowLowestRenditionSkipsAndRecovers(t *testing.T) {
	t.Parallel()
	for _, bandwidth := range []float64{100e3, 225e3, 350e3} { // The stream has 400 kbit/s.
		s := newSimulation(t, 1)
		s.start()
		s.runFor(5 * second)
		s.setLink(createLinkClass(bandwidth, 40*millisecond, 0))
		s.runFor(10 * second)
		segmentCount := len(s.listEvents(EventSegment))
		s.runFor(30 * second)
		if bandwidth > 200e3 && len(s.listEvents(EventSegment)) < segmentCount+3 {
			t.Errorf("at %v bit/s, playback made no progress", bandwidth)
		}
		if len(s.listEvents(EventSkip)) == 0 || len(s.listEvents(EventJump)) == 0 {
			t.Errorf("at %v bit/s, nothing was skipped", bandwidth)
		}
		s.setLink(createLinkClass(20e6, 40*millisecond, 0))
		s.runFor(10 * second)
		s.expectLagWithinLimit(0)
		s.finish()
	}
}

func TestReplayKeepsItsOffsetUntilReturnToLive(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.config.ReplayOffset = 60 * second
	s.start()
	s.runFor(20 * second)
	s.expectCounts(map[EventKind]int{EventJump: 0, EventSkip: 0})
	if segments := s.listEvents(EventSegment); segments[0].Sequence != 21 || len(segments) > 13 || s.getTotalStall() != 0 {
		t.Errorf("replay has %d segments from %d", len(segments), segments[0].Sequence)
	}
	returnTime := s.now
	s.viewer.ReturnToLive(s.now)
	s.runFor(10 * second)
	s.expectCounts(map[EventKind]int{EventSkip: 1, EventAttached: 2})
	if edge := s.edges[0]; edge.getSessionCount() != 1 || edge.lastAttach.Replay || s.listEvents(EventSkip)[0].SkipReason != SkipRequested {
		t.Error("the replay session was not replaced by a live one")
	}
	s.expectLastDelayInRange()
	s.expectLagWithinLimit(returnTime)
	s.finish()
}

func TestPausedReplayIsSentLater(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.config.ReplayOffset = 60 * second
	s.start()
	s.runFor(second)
	segmentCount := len(s.listEvents(EventSegment))
	s.viewer.SetPaused(s.now, true)
	s.runFor(3 * maxDeadline)
	if count := len(s.listEvents(EventSegment)); count > segmentCount+1 {
		t.Errorf("%d segments arrived during the pause", count-segmentCount)
	}
	s.expectCounts(map[EventKind]int{EventAttached: 1, EventStreamLate: 0})
	s.viewer.SetPaused(s.now, false)
	s.runFor(10 * second)
	if len(s.listEvents(EventSegment)) < segmentCount+4 || s.getTotalStall() != 0 {
		t.Error("replay did not continue after the pause")
	}
}

// joinWithCorruption runs a join during whose first duration every symbol is corrupt.
func joinWithCorruption(t *testing.T, duration time.Duration) *simulation {
	t.Helper()
	s := newSimulation(t, 1)
	s.filterDownstream = func(datagram []byte) bool {
		if len(datagram) > 1000 && s.now < startTime+duration {
			// Only a holder of the key can corrupt a part.
			var symbol wire.Symbol
			_ = symbol.Parse(datagram)
			symbol.Payload[100] ^= 1
			authenticator := wire.NewSymbolAuthenticator(testTicketCipher.DeriveSegmentKey(s.segments[47].Renditions[0].Digest))
			authenticator.Seal(symbol.Datagram, int(symbol.Block), int(symbol.Index))
		}
		return true
	}
	s.start()
	s.runFor(5 * second)
	return s
}

func TestCorruptSegmentIsFetchedAgainAndReportedIfItRepeats(t *testing.T) {
	t.Parallel()
	s := joinWithCorruption(t, 150*millisecond)
	s.expectJoinWithin(334 * millisecond)
	if reports := s.listEvents(EventUnreachable); len(reports) != 1 || !errors.Is(reports[0].Err, ErrCorrupt) {
		t.Errorf("reports are %+v", reports)
	}
	s.finish()
}

func TestPathThatDropsLargeDatagramsIsReported(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.filterDownstream = func(datagram []byte) bool { return len(datagram) < 600 }
	s.start()
	s.runFor(2 * second)
	if reports := s.listEvents(EventUnreachable); len(reports) != 1 || !errors.Is(reports[0].Err, ErrSymbolsDropped) {
		t.Errorf("reports are %+v", reports)
	}
	s.finish()
}

func TestSymbolsDoNotAllocate(t *testing.T) {
	s := newSimulation(t, 1)
	s.start()
	s.runFor(second)
	datagram := make([]byte, wire.SymbolOverhead+1152)
	authenticator, index := wire.NewSymbolAuthenticator([16]byte{100}), 0
	allocationCount := testing.AllocsPerRun(50, func() {
		authenticator.Seal(datagram, 0, index)
		s.viewer.HandleDatagram(s.now, s.edges[0].peer, datagram)
		s.viewer.GetDeadline()
		index++
	})
	if allocationCount != 0 || s.bufferCount != 1 {
		t.Errorf("%v allocations per symbol, %d buffers", allocationCount, s.bufferCount)
	}
}

// FuzzHandleDatagram sends arbitrary datagrams with the session's ID and the edge's address.
func FuzzHandleDatagram(f *testing.F) {
	f.Add(byte(wire.TypeSymbol), append([]byte{8, 0, 1, 0, 0, 0, 0, 0, 9, 0, 0}, make([]byte, 256)...))
	f.Add(byte(wire.TypeRefusal), make([]byte, 40))
	f.Fuzz(func(t *testing.T, messageType byte, body []byte) {
		s := newSimulation(t, 1)
		s.start()
		s.runFor(second)
		header := wire.Header{Type: wire.Type(messageType % 16), Session: s.viewer.session.id}
		s.viewer.HandleDatagram(s.now, s.edges[0].peer, append(header.Append(nil), body...))
		s.runFor(6 * second)
		s.finish()
	})
}
