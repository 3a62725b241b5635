package httpsconn

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
)

func formatRequest(start string, fields ...string) string {
	return start + " HTTP/1.1\r\nHost: server\r\n" + strings.Join(append(fields, ""), "\r\n") + "\r\n"
}

func serveSamples(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case "/file":
		DeclareBody(request, "file", testFile)
		writer.Header().Set("Etag", `"1"`)
		http.ServeContent(bodyWriter{writer, request}, request, "a.mp4", time.Time{}, bytes.NewReader(testFile))
	case "/whole", "/short":
		writer.Header().Set("Content-Length", strconv.Itoa(len(testFile)))
		writer.Header().Set("Content-Type", "video/mp4")
		_ = Write(writer, request, testFile[:len(testFile)-len(request.URL.RawQuery)])
	case "/stream":
		_, _ = Write(writer, request, []byte("first")), Write(writer, request, []byte("second"))
	case "/close":
		writer.Header().Set("Connection", "close")
		http.NotFound(writer, request)
	case "/panic":
		_, _ = io.WriteString(writer, "unsent")
		panic("the handler has failed")
	default:
		body, err := io.ReadAll(request.Body)
		fmt.Fprint(writer, request.Method, request.URL, len(request.Header), request.Header["A"], string(body), err, request.Context().Value(http.LocalAddrContextKey) != nil)
	}
}

var sampleRequests = []string{
	formatRequest("GET /"), formatRequest("HEAD /"), formatRequest("OPTIONS /%41?b", "a: 1", "A: 2"), formatRequest("GET /", "Connection: keep-alive"),
	formatRequest("GET /file"), formatRequest("HEAD /file"), formatRequest("GET /file", "Range: bytes=10-50000"), formatRequest("GET /file", "Range: bytes=999999-"),
	formatRequest("GET /file", `If-None-Match: "1"`), formatRequest("GET /whole"), formatRequest("HEAD /whole"), formatRequest("GET /stream"), formatRequest("HEAD /stream"),
	// These end the connection.
	formatRequest("GET /short?missing"), formatRequest("GET /close"), formatRequest("GET /whole", "Connection: close"), formatRequest("GET /panic"),
	// These are for net/http.
	formatRequest("GET /", "Content-Length: 4") + "body", formatRequest("POST /", "Transfer-Encoding: chunked") + "1\r\na\r\n0\r\n\r\n", formatRequest("OPTIONS *"),
	formatRequest("GET /", "Cookie: "+strings.Repeat("a", 9000)), formatRequest("GET /", "Expect: nothing"), formatRequest("GET /", "invalid field"),
	"GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", "GET / HTTP/1.1\nHost: server\n\n", "\r\n", "GET / HTTP/1.1\r\nHo",
}

var dateFieldPattern, fieldsPattern = regexp.MustCompile(`Date: [^\r]*`), regexp.MustCompile(`(\r\n[\w-]+: [^\r]*)+`)

// exchangeStream sends input in records of pieceLength bytes, and then close_notify. It returns all output, without times and with sorted fields.
func exchangeStream(connection *tls.Conn, input string, pieceLength int) string {
	testutil.RequireValue(connection.Write(nil)) // It performs the handshake.
	var records bytes.Buffer
	go func() {
		for piece := range slices.Chunk([]byte(input), pieceLength) {
			_, _ = connection.Write(piece)
		}
		_ = connection.CloseWrite()
	}()
	_, _ = io.Copy(&records, connection)
	return fieldsPattern.ReplaceAllStringFunc(dateFieldPattern.ReplaceAllString(records.String(), "Date: now"), func(fields string) string {
		return strings.Join(slices.Sorted(strings.SplitSeq(fields, "\r\n")), "\r\n")
	})
}

func TestLoopAnswersAStreamOfRequestsAsNetHTTPDoes(t *testing.T) {
	suites := []uint16{0, 0, tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, 0, tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA}
	const reusableCount = 13
	for seed := range 6 * len(sampleRequests) {
		random, input := rand.New(rand.NewPCG(uint64(seed), 0)), ""
		for range random.IntN(4) {
			input += sampleRequests[random.IntN(reusableCount)]
		}
		input += sampleRequests[seed%len(sampleRequests)] + strings.Repeat(sampleRequests[0], random.IntN(2))
		setup := testSetup{handler: serveSamples, suite: suites[seed%len(suites)], lingers: true}
		if seed%2 == 0 {
			setup.store = ignoreCheckpoint
		}
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			pieceLength := []int{7, 100, 1 << 14}[random.IntN(3)]
			expected := exchangeStream(setup.dial(t), input, pieceLength)
			setup.usesLoop = true
			if actual := exchangeStream(setup.dial(t), input, pieceLength); actual != expected {
				t.Errorf("%.300q: got %d bytes, expected %d:\n%.500q\n%.500q", input, len(actual), len(expected), actual, expected)
			}
		})
	}
}

func TestRequestTakesOneCheckpointAndOneWrite(t *testing.T) {
	var saveCount atomic.Int64
	var socket atomic.Value
	connection := testSetup{usesLoop: true, store: func(*checkpoint.Checkpoint) error { saveCount.Add(1); return nil }, handler: func(writer http.ResponseWriter, request *http.Request) {
		socket.Store(GetConnection(request))
		serveSamples(writer, request)
	}}.dial(t)
	exchangeRequest(connection, formatRequest("GET /"))
	writeCount := socket.Load().(countingSocket).writeCount
	for _, path := range []string{"/", "/whole"} {
		saveCount.Store(0)
		writeCount.Store(0)
		if exchangeRequest(connection, formatRequest("GET "+path)); saveCount.Load() != 1 || writeCount.Load() != 1 {
			t.Errorf("%s took %d checkpoints and %d writes, expected 1 of each", path, saveCount.Load(), writeCount.Load())
		}
	}
}

func TestContextEndsWhenTheClientLeavesOrTheHandlerReturns(t *testing.T) {
	departures := map[string]func(*tls.Conn){
		"close_notify": func(c *tls.Conn) { _ = c.CloseWrite() },
		"FIN":          func(c *tls.Conn) { _ = c.NetConn().Close() },
		"reset":        func(c *tls.Conn) { _, _ = c.NetConn().(*net.TCPConn).SetLinger(0), c.NetConn().Close() },
	}
	for name, leave := range departures {
		for _, path := range []string{"/derived", "/polled"} {
			t.Run(name+path, func(t *testing.T) {
				contexts := make(chan context.Context, 1)
				hasEnded := make(chan struct{})
				connection := testSetup{usesLoop: true, store: ignoreCheckpoint, handler: func(_ http.ResponseWriter, request *http.Request) {
					switch contexts <- request.Context(); request.URL.Path {
					case "/derived":
						ctx, cancel := context.WithTimeout(request.Context(), time.Hour)
						defer cancel()
						<-ctx.Done()
						close(hasEnded)
					case "/polled":
						for request.Context().Err() == nil {
							time.Sleep(time.Millisecond)
						}
						close(hasEnded)
					}
				}}.dial(t)
				exchangeRequest(connection, formatRequest("GET /"))
				<-(<-contexts).Done()
				testutil.RequireValue(io.WriteString(connection, formatRequest("GET "+path)))
				if err := (<-contexts).Err(); err != nil {
					t.Fatalf("the context has ended with %v while the client is there", err)
				}
				leave(connection)
				<-hasEnded
			})
		}
	}
}

func TestPipelinedRequestDoesNotEndTheContext(t *testing.T) {
	started, sent := make(chan struct{}), make(chan struct{})
	connection := testSetup{usesLoop: true, store: ignoreCheckpoint, handler: func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/first" {
			request.Context().Done()
			close(started)
			<-sent
			writer.Header().Set("Error", fmt.Sprint(request.Context().Err()))
		}
	}}.dial(t)
	testutil.RequireValue(io.WriteString(connection, formatRequest("GET /first")))
	<-started
	testutil.RequireValue(io.WriteString(connection, formatRequest("GET /second", "Connection: close")))
	close(sent)
	if output := string(testutil.RequireValue(io.ReadAll(connection))); strings.Count(output, "200 OK") != 2 || !strings.Contains(output, "Error: <nil>") {
		t.Errorf("got %q, expected two responses, and no error of the first context", output)
	}
}

func TestUnreadRequestDoesNotResetTheLastResponse(t *testing.T) {
	started := make(chan *Conn)
	connection := testSetup{usesLoop: true, store: ignoreCheckpoint, handler: func(writer http.ResponseWriter, request *http.Request) {
		serveSamples(writer, request)
		started <- findHTTP1Conn(request)
		<-started
	}}.dial(t)
	testutil.RequireValue(io.WriteString(connection, formatRequest("GET /whole", "Connection: close")))
	c := <-started
	testutil.RequireValue(io.WriteString(connection, formatRequest("GET /")))
	testutil.WaitUntil(t, "the second request has arrived", c.hasUnreadBytes)
	close(started)
	testutil.WaitUntil(t, "the server has closed the socket", func() bool { return c.socket.Control(func(uintptr) {}) != nil })
	output, _ := io.ReadAll(connection)
	if _, err := connection.NetConn().Read(make([]byte, 1)); !bytes.HasSuffix(output, testFile) || !errors.Is(err, io.EOF) {
		t.Errorf("got %d bytes and then %v, expected the whole response and a FIN", len(output), err)
	}
	// The kernel reports a reset after a FIN only to a write.
	testutil.RequireValue(connection.NetConn().Write([]byte{0}))
}

// In each case only one timeout is short, so the test ends only if that one applies.
func TestEachTimeoutEndsAConnection(t *testing.T) {
	const timeout = 50 * time.Millisecond
	for name, rest := range map[string]string{"idle": "", "header": "GET / HTTP/1.1\r\n", "header for net/http": "POST / HTTP/1.1\r\n", "first request": "", "write": formatRequest("GET /endless")} {
		t.Run(name, func(t *testing.T) {
			hasFailed := make(chan struct{})
			connection := testSetup{usesLoop: true, handler: func(writer http.ResponseWriter, request *http.Request) {
				for request.URL.Path == "/endless" {
					if Write(writer, request, testFile) != nil {
						close(hasFailed)
						return
					}
				}
			}, configure: func(server *http.Server) {
				*map[bool]*time.Duration{true: &server.IdleTimeout, false: &server.ReadTimeout}[name == "idle"] = timeout
				if name == "write" {
					server.ReadTimeout, server.WriteTimeout = time.Hour, timeout
				}
			}}.dial(t)
			if name != "first request" && name != "write" {
				rest = formatRequest("GET /") + rest
			}
			if _, _ = io.WriteString(connection, rest); name == "write" {
				<-hasFailed
			}
			_, _ = io.Copy(io.Discard, connection)
		})
	}
}

func TestIdleTimeoutStartsAgainWhileTheTransportDrains(t *testing.T) {
	const drainingCallCount = 3
	for rest, expectedCallCount := range map[string]int64{"": drainingCallCount + 1, "GET / HTTP/1.1\r\n": 0} {
		var callCount atomic.Int64
		connection := testSetup{
			usesLoop: true, handler: serveSamples, isDraining: func() bool { return callCount.Add(1) <= drainingCallCount },
			configure: func(server *http.Server) {
				*map[bool]*time.Duration{true: &server.IdleTimeout, false: &server.ReadTimeout}[rest == ""] = 20 * time.Millisecond
			},
		}.dial(t)
		_, _ = io.WriteString(connection, formatRequest("GET /")+rest)
		if _, _ = io.Copy(io.Discard, connection); callCount.Load() != expectedCallCount {
			t.Errorf("with the further input %q, the close followed %d calls of IsDraining, expected %d", rest, callCount.Load(), expectedCallCount)
		}
	}
}

func TestSocketThatWasResetBeforeItsTransferIsClosed(t *testing.T) {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client, accepted := testutil.RequireValue(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn), testutil.RequireValue(listener.Accept()).(*net.TCPConn)
	defer accepted.Close()
	_, _ = client.SetLinger(0), client.Close()
	_, _ = io.Copy(io.Discard, accepted)
	file := testutil.RequireValue(accepted.File())
	defer file.Close()
	socket := testutil.RequireValue(net.FileConn(file))
	connection := NewServer(Options{TLSConfig: getServerConfig()}).NewConn(socket)
	loop := testutil.RequireValue(NewLoop(newTestServer(http.NotFoundHandler()), newSingleListener(connection), LoopOptions{Handler: http.NotFoundHandler()}))
	defer loop.CloseConnections()
	defer loop.Close()
	testutil.WaitUntil(t, "the loop has closed the socket", func() bool { return socket.SetWriteDeadline(time.Time{}) != nil })
}
