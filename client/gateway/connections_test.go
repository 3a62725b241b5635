package gateway

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/connlimit/connlimittest"
)

func TestRequestsWithoutTheSecretDoNotLockOutThePlayer(t *testing.T) {
	f := startFixture(t, client.Options{}, []any{newSegment(7)})
	connections := connlimittest.SendUnfinishedRequests(t, f.options.Address.String(), maxConnectionCount)
	f.expectFile("index.m3u8", http.StatusOK, "media.m3u8")
	newest := connections[maxConnectionCount-1]
	testutil.RequireSuccess(t, newest.SetReadDeadline(time.Now().Add(time.Minute)))
	if response, err := io.ReadAll(newest); err != nil || !strings.HasPrefix(string(response), "HTTP/1.1 404") {
		t.Errorf("a request without its body got %q and error %v, expected status 404 and a closed connection", response, err)
	}
}
