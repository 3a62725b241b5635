package gateway

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/sessioncount"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// A player that changes to another channel's gateway does not notify this one, whose older session then ends the new one.
func TestGatewayWithoutPlayerDoesNotCountTowardTheSessionLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		token := testutil.RequireValue(auth.MintToken(make([]byte, auth.MinKeyLength), auth.Claims{Subject: "account", Channels: []string{"*"}, Limits: auth.Limits{MaxSessions: 1}}))
		stream := &scriptedStream{events: make(chan any, 1)}
		stream.events <- newSegment(7)
		g := &Gateway{
			options:    Options{Stream: client.Options{Token: token}, HandleEvent: func(client.Event) {}},
			openStream: func(context.Context, client.Options) (eventStream, error) { return stream, nil },
		}
		p := startPlayback(g, selection{})
		defer p.updateState(t.Context(), p.stopStream)
		testutil.ExpectFailure(t, "abandoned-gateway-counts-as-session", "still streams", func() error {
			if time.Sleep(sessioncount.MinOverlap); !stream.isSuspended.Load() {
				return fmt.Errorf("the gateway still streams %v after the player's last request", sessioncount.MinOverlap)
			}
			return nil
		})
	})
}
