package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/sessioncount"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// A player that changes to another channel's gateway does not notify this one, whose older session must not end the new one.
func TestGatewayWithoutPlayerDoesNotCountTowardTheSessionLimit(t *testing.T) {
	for _, maxSessions := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			claims := auth.Claims{Subject: "account", Channels: []string{"*"}, Limits: auth.Limits{MaxSessions: maxSessions}}
			stream := &scriptedStream{events: make(chan any, 1)}
			stream.events <- newSegment(7)
			g := &Gateway{
				options:    Options{Stream: client.Options{Token: testutil.RequireValue(auth.MintToken(make([]byte, auth.MinKeyLength), claims))}, HandleEvent: func(client.Event) {}},
				openStream: func(context.Context, client.Options) (eventStream, error) { return stream, nil },
				secret:     "secret",
			}
			// The second playlist is held for holdTimeout, which exceeds the idle timeout.
			for _, name := range []string{multivariantName, "0/media.m3u8", "0/media.m3u8?_HLS_msn=1", "0/media.m3u8"} {
				time.Sleep(4 * time.Second)
				wasSuspended := stream.isSuspended.Load()
				if g.newHandler().ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/secret/"+name, nil)); wasSuspended || stream.isSuspended.Load() {
					t.Errorf("with max_sessions %d, the stream was suspended before %s was answered", maxSessions, name)
				}
			}
			defer g.playback.updateState(t.Context(), g.playback.stopStream)
			if time.Sleep(sessioncount.MinOverlap - time.Millisecond); stream.isSuspended.Load() != (maxSessions > 0) {
				t.Errorf("with max_sessions %d, isSuspended is %t within %v of the last request", maxSessions, stream.isSuspended.Load(), sessioncount.MinOverlap)
			}
		})
	}
}
