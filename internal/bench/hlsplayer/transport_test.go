package hlsplayer

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestConnectionAttemptsForVideoAndAudio(t *testing.T) {
	for name, testCase := range map[string]struct {
		isPlatform, hasHTTP2, losesSYN bool
		expectedDialCount              int32
	}{
		"a browser reuses an idle connection":          {false, false, false, 1},
		"a browser dials again after a lost SYN":       {false, false, true, 2},
		"a built-in player has a connection per track": {true, false, false, 2},
		"a built-in player waits, and shares HTTP/2":   {true, true, true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
			server.EnableHTTP2 = testCase.hasHTTP2
			server.StartTLS()
			t.Cleanup(server.Close)
			tlsConfig := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
			tlsConfig.ServerName = "example.com"
			var dialCount atomic.Int32
			transport := NewTransport(t.Context(), tlsConfig, func(ctx context.Context, address string) (net.Conn, error) {
				if dialCount.Add(1) == 1 && testCase.losesSYN {
					_ = wait.Sleep(ctx, 4*backupDialDelay) // The dial reports a cancelled ctx.
				}
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			}, testCase.isPlatform)
			for _, ctx := range []context.Context{t.Context(), withAudioMark(t.Context())} {
				request := testutil.RequireValue(http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil))
				response, err := transport.RoundTrip(request)
				testutil.RequireSuccess(t, err)
				response.Body.Close()
			}
			if dialCount.Load() != testCase.expectedDialCount {
				t.Errorf("dialled %d times, expected %d", dialCount.Load(), testCase.expectedDialCount)
			}
		})
	}
}
