package ingest

import (
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/connlimit/connlimittest"
)

func TestRequestsWithoutTheTokenDoNotLockOutEncoders(t *testing.T) {
	options, _ := newTestOptions(t)
	url, _ := startServer(t, options)
	expectAnswer := func(client *http.Client, expectsReuse bool) {
		t.Helper()
		t.Cleanup(client.CloseIdleConnections)
		var isReused bool
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isReused = info.Reused }})
		request := testutil.RequireValue(http.NewRequestWithContext(ctx, http.MethodGet, url+"/token/"+testToken+"/status", nil))
		if status, body := testutil.SendRequest(client, request); status != http.StatusOK || isReused != expectsReuse {
			t.Errorf("status %d and %q with isReused = %v, expected 200 and %v", status, body, isReused, expectsReuse)
		}
	}
	connected := &http.Client{Transport: new(http.Transport)}
	expectAnswer(connected, false)
	connlimittest.SendUnfinishedRequests(t, strings.TrimPrefix(url, "http://"), maxConnectionCount)
	expectAnswer(&http.Client{Transport: new(http.Transport)}, false)
	expectAnswer(connected, true)
}
