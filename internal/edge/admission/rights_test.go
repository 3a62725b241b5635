package admission

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/sessioncount"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// journal/bug-tokens-without-subject-fill-edge.md derives the bound.
func TestSevenTokensWithoutSubjectLeaveRoomForAnotherViewer(t *testing.T) {
	for tokenCount := 1; tokenCount < 8; tokenCount++ {
		ledger := NewLedger(1e12, 800)
		for _, s := range openSessions(ledger, 800, func(index int) string { return fmt.Sprint("token:", index%tokenCount) }) {
			ledger.Grant(s, wireRates)
		}
		if len(openSessions(ledger, 1, repeatSubject("account-1"))) == 0 {
			t.Errorf("beside %d tokens, a subject's first session is refused", tokenCount)
		}
	}
}

func TestEightTokensWithoutSubjectLeaveRoomForAnotherViewer(t *testing.T) {
	ledger := NewLedger(1e12, 800)
	for _, s := range openSessions(ledger, 800, func(index int) string { return fmt.Sprint("token:", index%8) }) {
		ledger.Grant(s, wireRates)
	}
	testutil.ExpectFailure(t, "tokens-without-subject-fill-edge", "is refused", func() error {
		if len(openSessions(ledger, 1, repeatSubject("account-1"))) == 0 {
			return errors.New("a subject's first session is refused while 8 tokens hold 100 sessions each")
		}
		return nil
	})
}

func TestSessionEndsSoonAfterItsTokenExpires(t *testing.T) {
	ledger, ticket := NewLedger(1e9, 10), auth.Ticket{ExpiresAt: time.Unix(1_800_000_000, 0)}
	session := ledger.Open(Request{Viewer: NewViewer(&ticket, TransportUDP, time.Now()), Floor: wireRates[0]})
	ledger.EvictExpired(ticket.ExpiresAt.Add(3 * time.Hour))
	testutil.ExpectFailure(t, "session-outlives-token", "is open", func() error {
		if session.GetEviction() == 0 {
			return errors.New("a session without session_exp is open 3 hours after its token expired")
		}
		return nil
	})
}

// journal/bug-session-outlives-token.md derives the bound.
func TestSessionEndsAtItsRevocationOrWithinFourHoursOfItsToken(t *testing.T) {
	const clockLeeway = 30 * time.Second
	ledger, expiryTime := NewLedger(1e9, 10), time.Unix(1_800_000_000, 0)
	ledger.IsRevoked = func(subject string, _ time.Time) bool { return subject == "thief" }
	var sessions []*Session
	for _, subject := range []string{"thief", "honest"} {
		ticket := auth.Ticket{Subject: subject, ExpiresAt: expiryTime.Add(clockLeeway)}
		sessions = append(sessions, ledger.Open(Request{Viewer: NewViewer(&ticket, TransportUDP, time.Now()), Floor: wireRates[0]}))
	}
	if ledger.EvictExpired(expiryTime.Add(4*time.Hour - time.Second)); sessions[0].GetEviction().GetDenial() != wire.DenialRevoked || sessions[1].GetEviction() != 0 {
		t.Errorf("expected only the revoked session to end, got %v and %v", sessions[0].GetEviction(), sessions[1].GetEviction())
	}
	if ledger.EvictExpired(expiryTime.Add(4 * time.Hour)); sessions[1].GetEviction() != wire.RefusalExpired {
		t.Error("a session is open 4 hours after its token's expiry")
	}
}

func TestSessionHasTheLimitOfTheTokenThatKeepsItOpen(t *testing.T) {
	ledger, endTime := NewLedger(1e9, 10), time.Unix(1_800_000_000, 0)
	ticket := auth.Ticket{Subject: "token:first", Session: 7, SessionExpiresAt: endTime, Candidates: []wire.EdgeID{1, 2}}
	session := ledger.Open(Request{Viewer: NewViewer(&ticket, TransportUDP, time.Now()), Floor: wireRates[0]})
	ticket.Subject = "token:second"
	ledger.RenewSession(session, &ticket)
	for now := time.Second; now < 10*time.Second; now += time.Second {
		ledger.RecordActivity(now, session, time.Second)
	}
	for _, step := range []struct {
		extension            time.Duration
		limit, expectedLimit int
	}{{time.Minute, 3, 3}, {time.Hour, 1, 1}, {time.Minute, 3, 1}, {time.Hour, 2, 2}} {
		ticket.SessionExpiresAt, ticket.MaxSessions = endTime.Add(step.extension), step.limit
		ledger.RenewSession(session, &ticket)
		if records := ledger.AppendSessionRecords(nil, 10*time.Second, endTime, true); int(records[0].Limit) != step.expectedLimit {
			t.Errorf("after the renewal %+v, the limit is %d", step, records[0].Limit)
		}
	}
	forwarded := ledger.ApplyVerdicts([]sessioncount.Record{{Subject: "token:first", Session: 7}})
	if denial := ledger.CheckRights(endTime, &ticket, netip.Addr{}); denial != wire.DenialSessionLimit || len(forwarded) != 2 || forwarded[1].Subject != ticket.Subject {
		t.Errorf("expected both listed edges to deny the renewed ticket, got the denial %v and the verdicts %v", denial, forwarded)
	}
}

func TestRenewedSessionCountsUnderTheSubjectOfItsLimit(t *testing.T) {
	for name, test := range map[string]struct {
		firstSubjects, renewedSubjects string
		// The first session takes no segment after lastActivityTime.
		lastActivityTime      time.Duration
		expectedEvictionCount int
	}{
		"shared, then distinct":           {"aaa", "bcd", time.Minute, 0},
		"distinct, then shared":           {"abc", "ddd", time.Minute, 2},
		"renewed after another has ended": {"ab", "aa", 10 * time.Second, 0},
	} {
		ledger, endTime := NewLedger(1e9, 10), time.Unix(1_800_000_000, 0)
		var sessions []*Session
		for index, subject := range test.firstSubjects {
			ticket := auth.Ticket{Subject: "token:" + string(subject), Session: wire.SessionID(index + 1), SessionExpiresAt: endTime}
			sessions = append(sessions, ledger.Open(Request{Viewer: NewViewer(&ticket, TransportUDP, time.Now()), Floor: wireRates[0]}))
		}
		for now := time.Second; now < 25*time.Second; now += time.Second {
			for index, s := range sessions {
				if now == 11*time.Second {
					ledger.RenewSession(s, &auth.Ticket{Subject: "token:" + test.renewedSubjects[index:index+1], SessionExpiresAt: endTime.Add(time.Hour), Limits: auth.Limits{MaxSessions: 1}})
				}
				if index > 0 || now <= test.lastActivityTime {
					ledger.RecordActivity(now, s, time.Second)
				}
			}
			recordsBySubject := map[string][]sessioncount.Record{}
			for _, record := range ledger.AppendSessionRecords(nil, now, endTime, true) {
				recordsBySubject[record.Subject] = append(recordsBySubject[record.Subject], record)
			}
			for _, records := range recordsBySubject {
				ledger.ApplyVerdicts(sessioncount.FindExcess(records))
			}
		}
		if evicted := slices.DeleteFunc(sessions, func(s *Session) bool { return s.GetEviction() == 0 }); len(evicted) != test.expectedEvictionCount {
			t.Errorf("%s: %d sessions were evicted, expected %d", name, len(evicted), test.expectedEvictionCount)
		}
	}
}
