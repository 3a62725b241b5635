package viewer

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestMoveWithASessionLimitPresentsThePreviousTicket(t *testing.T) {
	for _, maxSessions := range []int{0, 1} {
		s := newSimulation(t, 1)
		s.config.Token = testutil.RequireValue(auth.MintToken(testKeys[0], auth.Claims{
			Audience: auth.AudienceUDP, Channels: []string{"final"}, ExpiresAt: testEpoch.Add(time.Hour), Limits: auth.Limits{MaxSessions: maxSessions},
		}))
		s.start()
		s.runFor(6 * second)
		s.viewer.ChangePath(s.now, false)
		for _, edge := range s.edges {
			edge.isDead = edge.peer == s.getLastEvent(EventAttached).Edge
		}
		s.runFor(6 * second)
		hasTicket := false
		for _, node := range s.steering {
			_, err := testTicketCipher.Open(node.lastRequest.AddressProof)
			hasTicket = hasTicket || err == nil && node.lastRequest.Reason == wire.ReasonFailover
		}
		if hasTicket != (maxSessions > 0) {
			t.Errorf("with maxSessions %d, hasTicket is %t", maxSessions, hasTicket)
		}
	}
}
