package admission

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// openSessions returns the admitted sessions of count requests, which alternate between the transports.
func openSessions(ledger *Ledger, count int, getSubject func(index int) string) (sessions []*Session) {
	for index := range count {
		request := Request{Floor: wireRates[0], Viewer: Viewer{Subject: getSubject(index), Transport: Transport(index) % transportCount}}
		if s := ledger.Open(request); s != nil {
			sessions = append(sessions, s)
		}
	}
	return sessions
}

func repeatSubject(subject string) func(int) string { return func(int) string { return subject } }

func countEvicted(sessions []*Session) int {
	return len(slices.DeleteFunc(slices.Clone(sessions), func(s *Session) bool { return s.GetEviction() == 0 }))
}

func TestSubjectWithManySessionsYieldsThemOnlyWhenFull(t *testing.T) {
	for _, subject := range []string{"mallory", "token:1"} {
		for name, ledger := range map[string]*Ledger{
			"max_viewers": NewLedger(1e12, 3000), "floors": NewLedger(3000.5*wireRates[0]/floorFraction, 10_000),
		} {
			held := openSessions(ledger, 3100, repeatSubject(subject))
			if len(held) != 3000 || countEvicted(held) != 0 {
				t.Errorf("%s: %q holds %d sessions, of which %d are evicted; expected 3000 and 0", name, subject, len(held), countEvicted(held))
			}
			others := openSessions(ledger, 50, strconv.Itoa)
			regained := openSessions(ledger, 50, repeatSubject(subject))
			if load := ledger.GetLoad(); len(others) != 50 || countEvicted(held[2950:]) != 50 || len(regained) != 0 || load.ViewerCount != 3000 {
				t.Errorf("%s: %d others admitted, %d evicted, %d regained, %d viewers; expected 50, 50, 0 and 3000",
					name, len(others), countEvicted(held), len(regained), load.ViewerCount)
			}
		}
	}
}

func TestTokenWithoutASubjectProtectsOnlySessionsThatHavePlayed(t *testing.T) {
	ledger := NewLedger(1e12, 1000)
	held := openSessions(ledger, 100, repeatSubject("token:1"))
	for _, s := range held[:30] {
		ledger.Grant(s, wireRates)
	}
	if others := openSessions(ledger, 1000, strconv.Itoa); len(others) != 970 || countEvicted(held[:30]) != 0 {
		t.Errorf("%d others admitted and %d playing sessions evicted, expected 970 and 0", len(others), countEvicted(held[:30]))
	}
}

func TestFullEdgeEvictsNoOrdinaryViewer(t *testing.T) {
	for name, getSubject := range map[string]func(int) string{
		"households":                    func(index int) string { return strconv.Itoa(index / protectedSessionCount) },
		"identical tokens every second": func(index int) string { return "token:" + strconv.Itoa(index/100) },
		"one token per transport":       func(index int) string { return "token:" + strconv.Itoa(index%10/9) },
		"a second token when full":      func(index int) string { return "token:" + strconv.Itoa(index/1000) },
		"one token for all":             repeatSubject("token:1"),
	} {
		sessions := openSessions(NewLedger(1e12, 1000), 2000, getSubject)
		if len(sessions) != 1000 || countEvicted(sessions) != 0 {
			t.Errorf("%s: %d admitted and %d evicted, expected 1000 and 0", name, len(sessions), countEvicted(sessions))
		}
	}
}

func TestTokensWithoutSubjectYieldOnlyPausedSessionsToEachOther(t *testing.T) {
	ledger := NewLedger(1e12, 100)
	held := openSessions(ledger, 100, repeatSubject("token:1"))
	for _, s := range held[:12] {
		ledger.SetPaused(s, true)
	}
	ledger.SetPaused(held[10], false)
	ledger.SetPaused(held[11], false)
	if count := ledger.GetLoad().YieldablePausedCount; count != 10 {
		t.Errorf("YieldablePausedCount is %d, expected 10", count)
	}
	others := openSessions(ledger, 30, repeatSubject("token:2"))
	if len(others) != 10 || countEvicted(held[:10]) != 10 || countEvicted(held[10:]) != 0 {
		t.Errorf("%d admitted, %d paused and %d playing sessions evicted; expected 10, 10 and 0", len(others), countEvicted(held[:10]), countEvicted(held[10:]))
	}
	ledger.SetPaused(held[0], true)
	if count := ledger.GetLoad().YieldablePausedCount; count != 0 {
		t.Errorf("YieldablePausedCount is %d after the evictions, expected 0", count)
	}
}

func TestEvictionOrderIgnoresTheTransport(t *testing.T) {
	ledger := NewLedger(1e12, 100)
	replay := ledger.Open(Request{Floor: 1, Replay: true, Viewer: Viewer{Subject: "replay", Transport: TransportHLS}})
	shared := openSessions(ledger, protectedSessionCount+2, repeatSubject("shared"))
	others := openSessions(ledger, 13, strconv.Itoa)
	ledger.Evict(0.25, wire.RefusalFull)
	evicted := slices.Concat([]*Session{replay}, shared[protectedSessionCount:], others[11:])
	if countEvicted(evicted) != 5 || ledger.GetLoad().ViewerCount != 15 {
		t.Errorf("%d of the 5 expected sessions are evicted, and %d remain", countEvicted(evicted), ledger.GetLoad().ViewerCount)
	}
	for _, s := range slices.Concat(evicted, shared, others) {
		ledger.Grant(s, wireRates)
		ledger.Close(s)
	}
	if load := ledger.GetLoad(); load.ViewerCount != 0 || load.Granted != 0 || load.DepartureCount != 20 {
		t.Errorf("load %+v, expected an empty ledger after 20 departures", load)
	}
}

func TestMoveRequestsReachEverySessionOnce(t *testing.T) {
	ledger := NewLedger(1e12, 100)
	sessions := openSessions(ledger, 20, strconv.Itoa)
	requestCounts := map[*Session]int{}
	for range 5 {
		ledger.RequestMoves(2, func(s *Session) bool { return s.Transport == TransportHLS }, func(*Session) bool { return true })
		for _, s := range sessions {
			if ledger.TakeMoveRequest(s) {
				requestCounts[s]++
			}
		}
	}
	for index, s := range sessions {
		if requestCounts[s] != int(s.Transport) {
			t.Errorf("session %d of transport %d was asked %d times", index, s.Transport, requestCounts[s])
		}
	}
}

func TestEvictionTakesTheNewestTicketAndNotTheLatestAdmission(t *testing.T) {
	ledger, now := NewLedger(1e12, 10), time.Now()
	native := ledger.Open(Request{Viewer: NewViewer(&auth.Ticket{IssuedAt: now}, TransportUDP, time.Now())})
	player := ledger.Open(Request{Viewer: NewViewer(&auth.Ticket{IssuedAt: now.Add(-time.Second)}, TransportHLS, time.Now())})
	if ledger.Evict(0.5, wire.RefusalFull); native.GetEviction() == 0 || player.GetEviction() != 0 {
		t.Errorf("evictions are %v for the newer ticket and %v for the older, expected only the first", native.GetEviction(), player.GetEviction())
	}
}

func TestRefusedRequestEvictsNoSession(t *testing.T) {
	for floorCount, expectedCount := range map[float64]int{3: 3, 6: 6, 7: 0} {
		ledger := NewLedger(10.5*wireRates[0]/floorFraction, 100)
		held := openSessions(ledger, 10, repeatSubject("mallory"))
		ledger.SetPaused(held[0], true)
		s := ledger.Open(Request{Viewer: Viewer{Subject: "alice"}, Floor: floorCount * wireRates[0]})
		if countEvicted(held) != expectedCount || (s != nil) != (expectedCount > 0) {
			t.Errorf("a request for %v floors evicted %d sessions (admitted: %v), expected %d", floorCount, countEvicted(held), s != nil, expectedCount)
		}
	}
}

func TestPausedSessionIsDueNoMedia(t *testing.T) {
	ledger := NewLedger(1e9, 10)
	sessions := openSessions(ledger, 3, strconv.Itoa)
	ledger.SetPaused(sessions[0], true)
	ledger.SetPaused(sessions[1], true)
	ledger.SetIdle(sessions[1], true)
	ledger.Close(sessions[1])
	if dueTime, _ := ledger.AdvanceTime(time.Second); dueTime != time.Second {
		t.Errorf("%v of media are due in 1s, expected that of one viewer", dueTime)
	}
}
