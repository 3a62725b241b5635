package ingest

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// The kernel queues the connections of a paused publisher, as it does for this listener.
func TestQueuedUploadsOfTwoProcessesKeepTheirOrder(t *testing.T) {
	options, sink := newTestOptions(t)
	options.RenditionDeadline = maxLateness
	listener := testutil.RequireValue(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	first, second := testTrack{name: "v", width: 160}.scheduleUploads(t, cutPeriod("p", 0, 160)), testTrack{name: "v", width: 320}.scheduleUploads(t, cutPeriod("q", 0, 240))
	var connections []net.Conn
	for _, next := range slices.Concat(first, second) {
		connection := testutil.RequireValue(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
		defer connection.Close()
		request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodPut, "http://ingest.test/token/"+testToken+"/ingest/final/"+next.path, bytes.NewReader(next.body)))
		testutil.RequireSuccess(t, request.Write(connection))
		connections = append(connections, connection)
	}
	stop := serveListener(t, listener, options)
	for _, connection := range connections {
		testutil.RequireValue(http.ReadResponse(bufio.NewReader(connection), nil)).Body.Close()
	}
	stop()
	(&encoder{t: t, sink: sink}).checkSessions(first, second)
}

// slowReader returns one byte after each interval.
type slowReader struct{ interval time.Duration }

func (r slowReader) Read([]byte) (int, error) {
	time.Sleep(r.interval)
	return 1, nil
}

func TestUploadWaitsOnlyForAnEarlierOneThatMakesProgress(t *testing.T) {
	for name, testCase := range map[string]struct {
		host, scope            string
		interval, expectedWait time.Duration
	}{
		"short body": {"a", "final", time.Millisecond, 200 * time.Millisecond}, "slow body": {"a", "final", 15 * time.Millisecond, reorderWindow},
		"stalled body": {"a", "final", time.Second, maxReadStall}, "no request": {"a", "", 0, maxUploadSkew},
		"other host": {"b", "final", time.Millisecond, 0}, "other channel": {"a", "semifinal", time.Millisecond, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var order uploadOrder
			var handlers sync.WaitGroup
			defer handlers.Wait()
			earlier, later, startTime := order.addTicket(testCase.host), order.addTicket("a"), time.Now()
			if testCase.scope != "" {
				handlers.Go(func() {
					defer earlier.release()
					earlier.setScope(testCase.scope)
					testutil.RequireValue(io.ReadAll(&ticketReader{io.LimitReader(slowReader{testCase.interval}, 200), earlier}))
				})
			}
			later.setScope("final")
			if later.waitForTurn(); time.Since(startTime) != testCase.expectedWait {
				t.Errorf("%s: the later upload has waited %v, expected %v", name, time.Since(startTime), testCase.expectedWait)
			}
		})
	}
}
