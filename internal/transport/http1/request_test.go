package http1

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"
)

// memoryConn gives a server its input, and takes its output.
type memoryConn struct {
	net.Conn
	input  io.Reader
	output bytes.Buffer
	closed chan struct{}
}

func (c *memoryConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (c *memoryConn) Write(data []byte) (int, error)  { return c.output.Write(data) }
func (c *memoryConn) Close() error                    { close(c.closed); return nil }
func (*memoryConn) RemoteAddr() net.Addr              { return nil }
func (*memoryConn) LocalAddr() net.Addr               { return nil }
func (*memoryConn) SetReadDeadline(time.Time) error   { return nil }
func (*memoryConn) SetWriteDeadline(time.Time) error  { return nil }

type singleListener struct {
	net.Listener
	connection net.Conn
}

func (l *singleListener) Accept() (connection net.Conn, err error) {
	if connection, l.connection = l.connection, nil; connection == nil {
		return nil, net.ErrClosed
	}
	return connection, nil
}

func (*singleListener) Close() error { return nil }

// runStandardServer returns the output of net/http for input.
func runStandardServer(input string, handler http.HandlerFunc) string {
	connection := &memoryConn{input: strings.NewReader(input), closed: make(chan struct{})}
	_ = (&http.Server{Handler: handler, ErrorLog: log.New(io.Discard, "", 0)}).Serve(&singleListener{connection: connection})
	<-connection.closed
	return connection.output.String()
}

var supportedRequests = []string{
	"GET /hls/a-b_c.d~/0/live.m3u8?_HLS_msn=7&a=%zz#b HTTP/1.1\r\nHost: edge:443\r\nUser-Agent: Lavf/60\r\nAccept: */*\r\nRange: bytes=0-\r\nConnection: keep-alive\r\nIcy-MetaData: 1\r\n\r\n",
	"HEAD /a%2Fb/%41? HTTP/1.1\r\nhost:\t[::1] \r\nConnection: close\r\nA: 1\r\na:\r\nB: \xff\r\nA: 3\r\n\r\n",
	"OPTIONS //a/../b;c=[d]\xff HTTP/1.1\r\nHost: a\r\nPragma: no-cache\r\nTrailer: A\r\n\r\n",
}

var unsupportedRequests = []string{
	"POST / HTTP/1.1\r\n", "get / HTTP/1.1\r\n", "GET / HTTP/1.0\r\n", "GET * HTTP/1.1\r\n", "GET http://a/ HTTP/1.1\r\n", "GET /a b HTTP/1.1\r\n",
	"GET /%zz HTTP/1.1\r\n", "GET /\x00 HTTP/1.1\r\n", "GET / HTTP/1.1\n", "\r\n", "\n", "GET / HTTP/1.1\r\n\r\n", "GET /" + strings.Repeat("a", MaxHeaderLength),
}

var unsupportedFields = []string{
	"Content-Length: 0\r\n", "transfer-encoding: chunked\r\n", "Expect: 100-continue\r\n", "Upgrade: a\r\n", "Host: b\r\n", "Connection: a, close\r\n",
	"A : b\r\n", " folded\r\n", ": b\r\n", "A\r\n", "A: b\rc\r\n", "A: \x7f\r\n", "A: b\n", "\n", strings.Repeat("A: b\r\n", maxFieldCount),
}

func TestOnlyOrdinaryRequestsAreAccepted(t *testing.T) {
	parseText := func(text string) (int, error) { return new(Parser).ParseRequest(&http.Request{}, []byte(text)) }
	for _, text := range supportedRequests {
		if length, err := parseText(text + "GET"); length != len(text) || err != nil {
			t.Errorf("%q: got length %d and error %v, expected %d", text, length, err, len(text))
		}
		for length := range len(text) {
			if _, err := parseText(text[:length]); !errors.Is(err, ErrIncomplete) {
				t.Errorf("%q: got error %v, expected ErrIncomplete", text[:length], err)
			}
		}
	}
	texts := unsupportedRequests
	for _, line := range unsupportedFields {
		texts = append(texts, "GET / HTTP/1.1\r\nHost: a\r\n"+line)
	}
	for _, text := range texts {
		if _, err := parseText(text); !errors.Is(err, ErrUnsupported) {
			t.Errorf("%.80q: got error %v, expected ErrUnsupported", text, err)
		}
	}
}

func describeRequest(request *http.Request) []any {
	return []any{
		request.Method, request.RequestURI, *request.URL, request.Proto, request.ProtoMajor, request.ProtoMinor, request.Header.Clone(),
		request.Body, request.ContentLength, request.TransferEncoding, request.Close, request.Host, request.Trailer,
	}
}

func FuzzAcceptedRequestEqualsThatOfNetHTTP(f *testing.F) {
	for _, text := range append(supportedRequests, unsupportedRequests...) {
		f.Add(text)
	}
	for _, line := range unsupportedFields {
		f.Add("GET / HTTP/1.1\r\nHost: a\r\n" + line + "\r\n")
	}
	f.Fuzz(func(t *testing.T, input string) {
		var parser Parser
		var request http.Request
		_, _ = parser.ParseRequest(&http.Request{}, []byte(supportedRequests[0])) // Nothing of it may remain.
		length, err := parser.ParseRequest(&request, []byte(input))
		if err != nil {
			return
		}
		var expected []any
		output := runStandardServer(input[:length], func(_ http.ResponseWriter, standard *http.Request) { expected = describeRequest(standard) })
		if actual := describeRequest(&request); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("got %#v, but net/http has %#v, and answers %q", actual, expected, output)
		}
		reader := bufio.NewReader(strings.NewReader(input))
		_, _ = http.ReadRequest(reader)
		if rest, _ := io.ReadAll(reader); string(rest) != input[length:] {
			t.Errorf("the request is followed by %q, but for net/http by %q", input[length:], rest)
		}
	})
}
