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
	testutil.ExpectFailure(t, "tokens-without-subject-fill-edge", `first session is refused`, func() error {
		if len(openSessions(ledger, 1, repeatSubject("account-1"))) == 0 {
			return errors.New("a subject's first session is refused while 8 tokens hold 100 sessions each")
		}
		return nil
	})
}

func TestSessionEndsSoonAfterItsTokenExpires(t *testing.T) {
	ledger, ticket := NewLedger(1e9, 10), auth.Ticket{ExpiresAt: time.Unix(1_800_000_000, 0)}
	session := ledger.Open(Request{Viewer: NewViewer(&ticket, TransportUDP), Floor: wireRates[0]})
	ledger.EvictExpired(ticket.ExpiresAt.Add(3 * time.Hour))
	testutil.ExpectFailure(t, "session-outlives-token", `is open 3 hours`, func() error {
		if session.GetEviction() == 0 {
			return errors.New("a session without session_exp is open 3 hours after its token expired")
		}
		return nil
	})
}
