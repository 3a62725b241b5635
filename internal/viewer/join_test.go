package viewer

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// cleanJoinTime bounds two 40 ms round trips and the first transfer, which takes 42 ms on the link.
const cleanJoinTime = 124 * millisecond

func (s *simulation) expectJoinWithin(limit time.Duration) {
	s.t.Helper()
	if segments := s.listEvents(EventSegment); len(segments) == 0 {
		s.t.Fatalf("no segment; events: %+v", s.events)
	} else if joinTime := segments[0].Time - startTime; joinTime > limit {
		s.t.Errorf("join took %s, expected at most %s", joinTime, limit)
	}
}

func TestJoinDelayAfterFault(t *testing.T) {
	t.Parallel()
	dropFirst := func(messageType wire.Type) func(*simulation) {
		return func(s *simulation) {
			isDropped := false
			s.filterDownstream = func(datagram []byte) bool {
				if header, _ := wire.ParseHeader(datagram); header.Type == messageType && !isDropped {
					isDropped = true
					return false
				}
				return true
			}
		}
	}
	for _, c := range []struct {
		name       string
		prepare    func(*simulation)
		extraDelay time.Duration
	}{
		{"none", func(*simulation) {}, 0},
		{"lost join reply", dropFirst(wire.TypeJoinReply), 25 * millisecond},
		{"lost announcement", dropFirst(wire.TypeAnnouncement), 25 * millisecond},
		{"challenge", func(s *simulation) { s.hasChangedAddress = true }, 45 * millisecond},
		{"two full edges", func(s *simulation) { s.edges[0].isFull, s.edges[1].isFull = true, true }, 85 * millisecond},
		{"dead steering node", func(s *simulation) { s.steering[0].isDead = true }, 75 * millisecond},
		{"overloaded steering node", func(s *simulation) { s.steering[0].refusal = wire.JoinOverloaded }, 45 * millisecond},
		{"dead edge", func(s *simulation) { s.edges[0].isDead = true }, 175 * millisecond},
		{"dead steering region", func(s *simulation) { s.steering[0].isDead, s.steering[1].isDead = true, true }, 75 * millisecond},
	} {
		t.Run(c.name, func(t *testing.T) {
			for seed := range uint64(8) {
				s := newSimulation(t, seed)
				c.prepare(s)
				s.start()
				s.runFor(3 * second)
				s.expectJoinWithin(cleanJoinTime + c.extraDelay)
				s.expectCounts(map[EventKind]int{EventAttached: 1, EventRetryAfter: 0, EventUnreachable: 0})
				s.finish()
			}
		})
	}
}

func TestCleanJoinAsksOneSteeringNodeAndOneEdge(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.start()
	s.runFor(second)
	if min(s.steering[0].joinCount, s.steering[1].joinCount)+s.steering[2].joinCount+s.steering[3].joinCount+s.edges[1].getAdmissionCount() != 0 {
		t.Error("a second steering node or edge was asked")
	}
	s.finish()
	s.runFor(second)
	if s.edges[0].getSessionCount() != 0 {
		t.Error("Stop did not close the session")
	}
}

func TestSatelliteLinkIsNotTakenForAFault(t *testing.T) {
	t.Parallel()
	// The edge sends the first segment to an unknown network on a long path at about 8 Mbit/s.
	for length, limit := range map[int]time.Duration{20_000: 1250 * millisecond, 100_000: 1320 * millisecond} {
		s := newSimulation(t, 1)
		s.getLength = func(uint64) int { return length }
		s.setLink(createLinkClass(20e6, 600*millisecond, 0))
		s.start()
		s.runFor(30 * second)
		s.expectJoinWithin(limit)
		s.expectCounts(map[EventKind]int{EventAttached: 1, EventUnreachable: 0})
		if s.edges[1].getAdmissionCount() != 0 {
			t.Error("a second edge was asked")
		}
		s.finish()
	}
}

func TestHedgedEdgeThatAlsoAdmitsIsClosed(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.start()
	s.runFor(41 * millisecond)
	s.setLink(createLinkClass(20e6, 400*millisecond, 0))
	s.edges[0].isDead = true
	s.scheduleEvent(s.now+100*millisecond, func() { s.edges[0].isDead = false })
	s.runFor(3 * second)
	if first, hedged := s.edges[0], s.edges[1]; hedged.getAdmissionCount() != 1 || hedged.getSessionCount() != 0 || first.getSessionCount() != 1 {
		t.Errorf("expected only the hedged session to be closed")
	}
	s.expectCounts(map[EventKind]int{EventAttached: 1})
	s.finish()
}

func TestRegionIsChosenByRoundTripTime(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.config.ChooseRegionByRTT = true
	s.steering[0].extraDelay, s.steering[1].extraDelay = 80*millisecond, 80*millisecond
	s.start()
	s.runFor(second)
	s.expectJoinWithin(cleanJoinTime)
	farJoinCount := s.steering[0].joinCount + s.steering[1].joinCount
	s.edges[0].isDead = true
	s.runFor(5 * second)
	if s.steering[0].joinCount+s.steering[1].joinCount != farJoinCount {
		t.Error("the failover did not use the nearest region")
	}
	s.expectCounts(map[EventKind]int{EventAttached: 2})
	s.finish()
}

func TestRefusedViewerIsToldAndRetries(t *testing.T) {
	t.Parallel()
	for name, setRefusing := range map[string]func(s *simulation, isRefusing bool){
		"steering": func(s *simulation, isRefusing bool) {
			for _, node := range s.steering {
				if node.refusal, node.retryAfter = 0, 7*second; isRefusing {
					node.refusal = wire.JoinNoCapacity
				}
			}
		},
		"edges": func(s *simulation, isRefusing bool) {
			for _, edge := range s.edges {
				edge.isFull = isRefusing
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			setRefusing(s, true)
			s.start()
			s.runFor(13 * second)
			if first := s.events[0]; first.Kind != EventRetryAfter || first.Time > startTime+500*millisecond || s.sentCounts[wire.TypeJoin] > 30 {
				t.Errorf("first event is %+v, and %d joins were sent", first, s.sentCounts[wire.TypeJoin])
			}
			setRefusing(s, false)
			s.runFor(3 * second)
			s.expectJoinWithin(15 * second)
			s.finish()
		})
	}
}

func TestUnansweredJoinIsReportedAndBacksOff(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.setLink(createLinkClass(20e6, 40*millisecond, 1))
	s.start()
	s.runFor(20 * second)
	if first := s.events[0]; !errors.Is(first.Err, ErrNoAnswer) || first.Time != startTime+minUnreachableTimeout {
		t.Errorf("first event is %+v", first)
	}
	if count := s.sentCounts[wire.TypeJoin]; count > 100 {
		t.Errorf("%d joins were sent in 20 s", count)
	}
	s.finish()
}

func TestUnansweredAttachBacksOff(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	for _, edge := range s.edges {
		edge.inputDelay = time.Hour
	}
	s.start()
	s.runFor(10 * second)
	previousCount := s.sentCounts[wire.TypeAttach]
	s.runFor(60 * second)
	if count := s.sentCounts[wire.TypeAttach] - previousCount; count == 0 || count > 270 {
		t.Errorf("three silent candidates got %d requests in 60 s, expected 1 to 270", count)
	}
}

func TestPermanentErrorStopsViewer(t *testing.T) {
	t.Parallel()
	for expected, prepare := range map[error]func(*simulation){
		auth.ErrChannelDenied: func(s *simulation) { s.config.Channel = "other" },
		ErrOutsideWindow:      func(s *simulation) { s.config.ReplayOffset = time.Hour },
	} {
		s := newSimulation(t, 1)
		prepare(s)
		s.start()
		s.runFor(10 * second)
		if len(s.events) != 1 || s.events[0].Kind != EventFailed || !errors.Is(s.events[0].Err, expected) || len(s.sessionIDs) != 0 {
			t.Errorf("events are %+v, expected only a failure with %q", s.events, expected)
		}
	}
}

func TestInvalidConfigIsRejected(t *testing.T) {
	t.Parallel()
	for expected, modify := range map[string]func(*Config){
		"token":         func(c *Config) { c.Token = "text" },
		"channel name":  func(c *Config) { c.Channel = "a/b" },
		"steering":      func(c *Config) { c.Steering = [][]PeerID{{}} },
		"replay offset": func(c *Config) { c.ReplayOffset = -1 },
		"bitrate":       func(c *Config) { c.MaxBitrate = -1 },
		"hint":          func(c *Config) { c.NetworkHint = strings.Repeat("x", wire.MaxHintLength+1) },
	} {
		s := newSimulation(t, 1)
		modify(&s.config)
		if _, err := NewViewer(s.config, s); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to name %q", err, expected)
		}
	}
}

func TestOtherRegionIsToldThatTheHomeRegionHasNotAnswered(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.steering[0].isDead, s.steering[1].isDead = true, true
	s.start()
	s.runFor(second)
	if reason := max(s.steering[2].lastRequest.Reason, s.steering[3].lastRequest.Reason); reason != wire.ReasonFailover {
		t.Errorf("the other region got the reason %s, expected %s", reason, wire.ReasonFailover)
	}
	if reason := s.getLastEvent(EventAttached).Reason; reason != wire.ReasonJoin {
		t.Errorf("the application got the reason %s, expected %s", reason, wire.ReasonJoin)
	}
}

func TestKnownLongRoundTripCausesNoHedge(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.setLink(createLinkClass(20e6, 300*millisecond, 0))
	s.start()
	s.runFor(3 * second)
	clear(s.upstreamBytes)
	s.viewer.Start(s.now)
	s.runFor(3 * second)
	if len(s.upstreamBytes) != 2 {
		t.Errorf("the second join sent %v bytes by peer, expected one steering node and one edge", s.upstreamBytes)
	}
}

func TestRetryAfterARefusalIsOneRequest(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	for _, node := range s.steering {
		node.refusal, node.retryAfter, node.extraDelay = wire.JoinNoCapacity, second, 200*millisecond
	}
	s.start()
	s.runFor(second)
	requestCount, searchCount := s.sentCounts[wire.TypeJoin], s.searchCount
	s.runFor(20 * second)
	if requestCount, searchCount = s.sentCounts[wire.TypeJoin]-requestCount, s.searchCount-searchCount; requestCount != searchCount {
		t.Errorf("%d retries sent %d requests", searchCount, requestCount)
	}
}

func TestViewerThatKeepsCodecsGetsOnlyThoseOfTheLowestRendition(t *testing.T) {
	t.Parallel()
	for keepsCodecs, expected := range map[bool]int64{false: 1_600_000, true: 800_000} {
		s := newSimulation(t, 1)
		s.renditionCount, s.codecs, s.config.KeepsCodecs = 3, map[int]string{0: "avc1.42c00b", 1: "avc1.640028", 2: "hvc1.1.6.L93"}, keepsCodecs
		s.config.Tracks = bundle.WithCodecs(bundle.FormatSelection("", ""), []string{"hvc1"}, wire.MaxTracksLength)
		s.start()
		s.runFor(20 * second)
		if bitrate := s.getLastEvent(EventSegment).Bitrate; bitrate != expected {
			t.Errorf("KeepsCodecs %t: got %d bit/s, expected %d", keepsCodecs, bitrate, expected)
		}
	}
}
