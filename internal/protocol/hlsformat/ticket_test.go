package hlsformat

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var ticketTestKeys = [][]byte{make([]byte, auth.MinKeyLength)}

// joinOverUDP returns what a native viewer knows after its join.
func joinOverUDP(t *testing.T, cipher *auth.TicketCipher, now time.Time) auth.JoinResult {
	token := testutil.RequireValue(auth.MintToken(ticketTestKeys[0], auth.Claims{Audience: auth.AudienceUDP, Channels: []string{"final"}, ExpiresAt: now.Add(time.Minute)}))
	join := testutil.RequireValue(auth.NewJoin(testutil.RequireValue(auth.ParseCredential(token)), wire.JoinRequest{Session: 1, Channel: "final"}))
	var responder auth.JoinResponder
	testutil.RequireSuccess(t, responder.Parse(join.AppendCopy(nil, 0, 0)))
	if status := responder.Verify(testutil.RequireValue(auth.NewTokenVerifier(ticketTestKeys)), now); status != wire.JoinAccepted {
		t.Fatalf("the join has status %v", status)
	}
	ticket := auth.Ticket{Session: 1, Channel: "final", IssuedAt: now, Reason: wire.ReasonRebalance}
	ticket.SetGrant(responder.Grant)
	candidates := []wire.Candidate{{ID: 1, Address: netip.MustParseAddrPort("127.0.0.1:1")}}
	return testutil.RequireValue(join.OpenReply(responder.AppendAcceptance(nil, cipher, &ticket, candidates, nil)))
}

func TestTicketOfANativeViewerIsInvalidOverHLS(t *testing.T) {
	cipher, now := testutil.RequireValue(auth.NewTicketCipher(ticketTestKeys)), time.Now()
	result := joinOverUDP(t, cipher, now)
	opened := testutil.RequireValue(cipher.Open(result.Ticket))
	if opened.Reason != wire.ReasonRebalance {
		t.Errorf("the ticket has the reason %v, expected %v", opened.Reason, wire.ReasonRebalance)
	}
	expiry := binary.BigEndian.AppendUint64(nil, uint64(now.Add(time.Hour).Unix()))
	// An edge seals a viewer's ticket again after a rotation of the keys.
	for _, sealed := range [][]byte{result.Ticket, cipher.Seal(nil, &opened)} {
		text := base64.RawURLEncoding.EncodeToString(slices.Concat(sealed, expiry, computeTicketTag(&auth.Ticket{Secret: result.Secret}, expiry)))
		if _, err := OpenTicket(cipher, text, now); !errors.Is(err, auth.ErrInvalidTicket) {
			t.Errorf("got the error %v, expected %v", err, auth.ErrInvalidTicket)
		}
	}
}

func TestTicketExpiryCannotExceedTheSealedSessionEnd(t *testing.T) {
	cipher, ticket := testutil.RequireValue(auth.NewTicketCipher(ticketTestKeys)), auth.Ticket{Channel: "final", ExpiresAt: time.Now()}
	endTime := ticket.GetSessionEndTime()
	text := SealTicket(cipher, &ticket, endTime.Add(24*time.Hour))
	for now, expected := range map[time.Time]error{endTime: nil, endTime.Add(time.Second): auth.ErrExpiredToken} {
		if _, err := OpenTicket(cipher, text, now); !errors.Is(err, expected) {
			t.Errorf("%v after the session's end: got the error %v, expected %v", now.Sub(endTime), err, expected)
		}
	}
}
