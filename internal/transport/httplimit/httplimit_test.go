package httplimit

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

const testTimeout = time.Minute

// pipeListener accepts one connection, and then fails.
type pipeListener struct {
	net.Listener
	connection net.Conn
}

func (l *pipeListener) Accept() (connection net.Conn, err error) {
	if connection, l.connection = l.connection, nil; connection == nil {
		return nil, net.ErrClosed
	}
	return connection, nil
}

func (*pipeListener) Close() error { return nil }

func TestRequestEndsOnlyWithoutProgress(t *testing.T) {
	const header = "PUT / HTTP/1.1\r\nHost: server\r\nContent-Length: 4\r\n\r\n"
	readBody := func(writer http.ResponseWriter, request *http.Request) {
		if _, err := io.ReadAll(request.Body); err != nil {
			writer.WriteHeader(http.StatusRequestTimeout)
		}
	}
	for name, test := range map[string]struct {
		handler http.HandlerFunc
		// pieces are sent half of testTimeout apart.
		pieces           []string
		expectedStatus   int
		expectedDuration time.Duration
	}{
		"unread body": {http.NotFound, []string{header}, http.StatusNotFound, testTimeout},
		"silent body": {readBody, []string{header, "a", "b"}, http.StatusRequestTimeout, 2 * testTimeout},
		"slow body":   {readBody, []string{header, "a", "b", "c", "d"}, http.StatusOK, 2 * testTimeout},
		"handler's own deadline": {func(writer http.ResponseWriter, request *http.Request) {
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now())
			readBody(writer, request)
		}, []string{header}, http.StatusRequestTimeout, 0},
		"slow handler": {func(writer http.ResponseWriter, request *http.Request) {
			readBody(writer, request)
			readBody(writer, request)
			if time.Sleep(3 * testTimeout); request.Context().Err() != nil {
				writer.WriteHeader(http.StatusRequestTimeout)
			}
		}, []string{header + "abcd"}, http.StatusOK, 3 * testTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, accepted := net.Pipe()
			defer client.Close()
			server := &http.Server{Handler: test.handler, ReadHeaderTimeout: time.Second, WriteTimeout: time.Second}
			LimitBodySilence(server, testTimeout)
			LimitFinalWrite(server, testTimeout)
			_ = server.Serve(&pipeListener{connection: accepted})
			startTime := time.Now()
			for index, piece := range test.pieces {
				time.Sleep(time.Duration(min(index, 1)) * testTimeout / 2)
				_, _ = io.WriteString(client, piece)
			}
			response, err := http.ReadResponse(bufio.NewReader(client), nil)
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			defer response.Body.Close()
			if response.StatusCode != test.expectedStatus || time.Since(startTime) != test.expectedDuration {
				t.Errorf("%s: status %d after %v, expected %d after %v", name, response.StatusCode, time.Since(startTime), test.expectedStatus, test.expectedDuration)
			}
		})
	}
}
