package auth_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// See journal/bug-udp-join-is-readable.md.
func TestUDPJoinHidesItsClaims(t *testing.T) {
	token := mintToken(currentKey, auth.AudienceUDP)
	datagram := newJoin(token, "final").AppendCopy(nil, 0, 0)
	testutil.ExpectFailure(t, "udp-join-shows-claims", "in clear text", func() error {
		if bytes.Contains(datagram, []byte(strings.Split(token, ".")[1])) {
			return errors.New("the datagram has the token's claims in clear text")
		}
		return nil
	})
}

func TestLaterTheftOfTheTicketKeyRevealsNoSessionSecret(t *testing.T) {
	join := newJoin(mintToken(currentKey, auth.AudienceUDP), "final")
	captured := answerJoin(&auth.JoinResponder{}, nil, join.AppendCopy(nil, 0, 0), 20)
	secret := testutil.RequireValue(join.OpenReply(captured)).Secret
	var reply wire.JoinReply
	testutil.RequireValue(reply.Parse(captured))
	testutil.ExpectFailure(t, "ticket-keys-lack-forward-secrecy", "session secret", func() error {
		if ticket, err := testutil.RequireValue(auth.NewTicketCipher([][]byte{currentKey})).Open(reply.Ticket); err == nil && ticket.Secret == secret {
			return errors.New("a captured reply and the ticket key give the session secret")
		}
		return nil
	})
}
