package admission

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestEightTokensWithoutSubjectLeaveRoomForAnotherViewer(t *testing.T) {
	ledger := NewLedger(1e12, 800)
	for _, s := range openSessions(ledger, 800, func(index int) string { return fmt.Sprint("token:", index%8) }) {
		ledger.Grant(s, wireRates)
	}
	testutil.ExpectFailure(t, "tokens-without-subject-fill-edge", func() error {
		if len(openSessions(ledger, 1, repeatSubject("account-1"))) == 0 {
			return errors.New("a subject's first session is refused while 8 tokens hold 100 sessions each")
		}
		return nil
	})
}

func TestRepeatedJoinsOfOneSubjectLeaveRoomForAnotherViewer(t *testing.T) {
	ledger := NewLedger(100e6, 1000)
	request := Request{Viewer: Viewer{Subject: "account-1"}, Floor: wireRates[0], SegmentDuration: 2 * time.Second}
	for range 100 {
		if s := ledger.Open(request); s != nil {
			ledger.Close(s)
		}
	}
	request.Subject = "account-2"
	testutil.ExpectFailure(t, "one-token-fills-join-backlog", func() error {
		if ledger.Open(request) == nil {
			return fmt.Errorf("another subject is refused by an edge with %d viewers", ledger.GetLoad().ViewerCount)
		}
		return nil
	})
}

func TestSessionEndsSoonAfterItsTokenExpires(t *testing.T) {
	ledger, ticket := NewLedger(1e9, 10), auth.Ticket{ExpiresAt: time.Unix(1_800_000_000, 0)}
	session := ledger.Open(Request{Viewer: NewViewer(&ticket, TransportUDP), Floor: wireRates[0]})
	ledger.EvictExpired(ticket.ExpiresAt.Add(3 * time.Hour))
	testutil.ExpectFailure(t, "session-outlives-token", func() error {
		if session.GetEviction() == 0 {
			return errors.New("a session without session_exp is open 3 hours after its token expired")
		}
		return nil
	})
}
