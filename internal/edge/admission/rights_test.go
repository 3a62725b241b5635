package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// journal/bug-tokens-without-subject-fill-edge.md derives the bound.
func TestItTakesEightTokensWithoutSubjectToFillAnEdge(t *testing.T) {
	for tokenCount := 1; tokenCount <= 8; tokenCount++ {
		ledger := NewLedger(1e12, 800)
		for _, s := range openSessions(ledger, 800, func(index int) string { return fmt.Sprint("token:", index%tokenCount) }) {
			ledger.Grant(s, wireRates)
		}
		if isAdmitted := len(openSessions(ledger, 1, repeatSubject("account-1"))) == 1; isAdmitted != (tokenCount < 8) {
			t.Errorf("beside %d tokens, the admission of a subject's first session is %t", tokenCount, isAdmitted)
		}
	}
}

// journal/bug-session-outlives-token.md derives the bound.
func TestSessionEndsFourHoursAfterItsTokenUnlessRevoked(t *testing.T) {
	const clockLeeway = 30 * time.Second
	ledger, expiryTime := NewLedger(1e9, 10), time.Unix(1_800_000_000, 0)
	ledger.IsRevoked = func(subject string, _ time.Time) bool { return subject == "thief" }
	var sessions []*Session
	for _, subject := range []string{"thief", "honest"} {
		ticket := auth.Ticket{Subject: subject, ExpiresAt: expiryTime.Add(clockLeeway)}
		sessions = append(sessions, ledger.Open(Request{Viewer: NewViewer(&ticket, TransportUDP), Floor: wireRates[0]}))
	}
	if ledger.EvictExpired(expiryTime.Add(4*time.Hour - time.Second)); sessions[0].GetEviction().GetDenial() != wire.DenialRevoked || sessions[1].GetEviction() != 0 {
		t.Errorf("expected only the revoked session to end, got %v and %v", sessions[0].GetEviction(), sessions[1].GetEviction())
	}
	if ledger.EvictExpired(expiryTime.Add(4 * time.Hour)); sessions[1].GetEviction() != wire.RefusalExpired {
		t.Error("a session is open 4 hours after its token's expiry")
	}
}
