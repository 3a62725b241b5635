package viewerhttp

import (
	"io"
	"net/http"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
)

func TestHandshakeDelay(t *testing.T) {
	const rtt = 50 * time.Millisecond
	acceptTime := time.Unix(1000, 0)
	for name, test := range map[string]struct {
		info                                unix.TCPInfo
		tlsDuration, requestDelay, expected time.Duration
	}{
		"no loss":           {tlsDuration: rtt},
		"lost TLS flight":   {tlsDuration: 7 * rtt, expected: 6 * rtt},
		"lost SYN-ACK":      {info: unix.TCPInfo{Total_retrans: 2}, tlsDuration: rtt, expected: time.Second},
		"listen backlog":    {info: unix.TCPInfo{Last_data_recv: 200}, tlsDuration: rtt, expected: 200 * time.Millisecond},
		"reused connection": {tlsDuration: 7 * rtt, requestDelay: 3 * time.Second},
	} {
		timer := handshakeTimer{beginTime: acceptTime, endTime: acceptTime.Add(test.tlsDuration)}
		timer.recordHello(acceptTime, &test.info)
		if delay := timer.computeDelay(timer.endTime.Add(test.requestDelay), rtt); delay != test.expected {
			t.Errorf("%s: the delay is %v, expected %v", name, delay, test.expected)
		}
	}
}

func TestStartIsReportedOnceTheSegmentIsAcknowledged(t *testing.T) {
	t.Parallel()
	const segmentLength, bufferLength = 100_000, 4096 // net/http can hold bufferLength bytes of a written response.
	for _, usesHTTP2 := range []bool{false, true} {
		acknowledgedLengths := make(chan uint64, 1)
		address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 4 }, ReceivesJoins: true}, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Length", strconv.Itoa(segmentLength))
			_ = httpsconn.Write(writer, request, make([]byte, segmentLength))
			isReported := make(chan struct{})
			MeasureStart(request, time.Now(), func(time.Duration) {
				acknowledgedLengths <- getConnection(request).getTCPInfo().Bytes_acked
				close(isReported)
			})
			<-isReported // The frames then leave after maxBatchDelay.
		})
		client.Transport.(*http.Transport).ForceAttemptHTTP2 = usesHTTP2
		response := sendRequest(t, client, address)
		testutil.RequireValue(io.Copy(io.Discard, response.Body))
		if length := <-acknowledgedLengths; length < segmentLength-bufferLength {
			t.Errorf("%s: the start was reported after %d acknowledged bytes, expected at least %d", response.Proto, length, segmentLength-bufferLength)
		}
		testutil.RequireSuccess(t, response.Body.Close())
	}
}
