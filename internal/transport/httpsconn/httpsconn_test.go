package httpsconn

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/tlsrecord"
)

var getServerConfig = sync.OnceValue(func() *tls.Config {
	issued := testutil.IssueCertificate("server", nil, nil, time.Hour)
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{issued.Raw}, PrivateKey: issued.Key}}}
})

type countingListener struct{ net.Listener }

func (l countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return &countingConnection{Conn: connection}, err
}

type countingConnection struct {
	net.Conn
	writeCount atomic.Int64
}

func (c *countingConnection) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

// dialHandler returns a connection to a new server without checkpoints. suite is 0 for TLS 1.3.
func dialHandler(t *testing.T, suite uint16, handler http.HandlerFunc) *tls.Conn {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	server := &http.Server{Handler: handler}
	ConfigureServer(server)
	secure := NewServer(Options{TLSConfig: getServerConfig(), ReportFailure: func(_ net.Addr, err error) { t.Error(err) }})
	go func() { _ = server.Serve(secure.NewListener(countingListener{listener}, time.Minute)) }()
	connection := testutil.RequireValue(tls.Dial("tcp", listener.Addr().String(), newClientConfig(suite)))
	t.Cleanup(func() { _, _ = connection.Close(), server.Close() })
	return connection
}

func newClientConfig(suite uint16) *tls.Config {
	if suite == 0 {
		return &tls.Config{InsecureSkipVerify: true}
	}
	return &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{suite}}
}

func exchangeRequest(connection net.Conn, request string) []byte {
	go func() { _, _ = io.WriteString(connection, request) }()
	return testutil.RequireValue(io.ReadAll(testutil.RequireValue(http.ReadResponse(bufio.NewReader(connection), nil)).Body))
}

func TestManyRecordsTakeOneWrite(t *testing.T) {
	expected := bytes.Repeat([]byte("spillway"), MaxLength/8)
	for _, kind := range []string{"chunked", "with length", "declared"} {
		writeCounts := make(chan int64, 1)
		connection := dialHandler(t, 0, func(writer http.ResponseWriter, request *http.Request) {
			connection := GetConnection(request).(*countingConnection)
			initialCount := connection.writeCount.Load()
			if kind != "chunked" {
				writer.Header().Set("Content-Length", strconv.Itoa(len(expected)))
			}
			if kind == "declared" {
				DeclareBody(request, "file", expected)
			}
			if err := Write(writer, request, expected); err != nil {
				t.Error(err)
			}
			writeCounts <- connection.writeCount.Load() - initialCount
		})
		body := exchangeRequest(connection, "GET / HTTP/1.1\r\nHost: server\r\n\r\n")
		if writeCount := <-writeCounts; writeCount != 1 || !bytes.Equal(body, expected) {
			t.Errorf("%s: got %d bytes in %d writes, expected the %d bytes of the response in 1", kind, len(body), writeCount, len(expected))
		}
	}
}

func TestHeaderSharesAFullRecordWithTheBody(t *testing.T) {
	const recordLength = tlsrecord.MaxContentLength
	for index, bodyLength := range slices.Repeat([]int{1, recordLength - 100, recordLength, 5 * recordLength}, 2) {
		expected := bytes.Repeat([]byte("\x17"), bodyLength)
		connection := dialHandler(t, 0, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Length", strconv.Itoa(bodyLength))
			if index >= 4 {
				DeclareBody(request, "file", expected)
			}
			testutil.RequireSuccess(t, Write(writer, request, expected))
		})
		testutil.RequireValue(io.WriteString(connection, "GET / HTTP/1.0\r\n\r\n"))
		// A read returns at most one record.
		record := make([]byte, 2*recordLength)
		length, _ := connection.Read(record)
		response := slices.Concat(record[:length], testutil.RequireValue(io.ReadAll(connection)))
		if _, body, _ := bytes.Cut(response, []byte("\r\n\r\n")); length != min(len(response), recordLength) || !bytes.Equal(body, expected) {
			t.Errorf("a body of %d bytes arrived as %d, with a first record of %d of the response's %d", bodyLength, len(body), length, len(response))
		}
	}
}

func TestRequestBodiesAndTheTLSStateReachTheHandler(t *testing.T) {
	upload := strings.Repeat("upload", 100_000)
	for _, suite := range []uint16{0, tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA} {
		connection := dialHandler(t, suite, func(writer http.ResponseWriter, request *http.Request) {
			body := testutil.RequireValue(io.ReadAll(request.Body))
			_ = Write(writer, request, append(body, tls.CipherSuiteName(request.TLS.CipherSuite)...))
		})
		for range 2 {
			body := exchangeRequest(connection, "PUT / HTTP/1.1\r\nHost: server\r\nContent-Length: "+strconv.Itoa(len(upload))+"\r\n\r\n"+upload)
			if expected := upload + tls.CipherSuiteName(connection.ConnectionState().CipherSuite); string(body) != expected {
				t.Errorf("suite %x: got %d bytes, expected %d others", suite, len(body), len(expected))
			}
		}
	}
}

func TestSendKeysChangeOnRequestAndBeforeTheirLimit(t *testing.T) {
	var secrets []string
	connection := dialHandler(t, 0, func(_ http.ResponseWriter, request *http.Request) {
		c := findHTTP1Conn(request)
		c.stateMutex.Lock()
		defer c.stateMutex.Unlock()
		keys, _ := c.sender.GetState()
		secrets = append(secrets, string(keys.Secret))
		c.state.Receiver.IsKeyUpdateRequested = request.URL.Path == "/requested"
		if c.server.keyUpdateSequence = defaultKeyUpdateSequence; request.URL.Path == "/exhausted" {
			c.server.keyUpdateSequence = keys.Sequence
		}
	})
	for _, path := range []string{"/", "/requested", "/exhausted", "/"} {
		exchangeRequest(connection, "GET "+path+" HTTP/1.1\r\nHost: server\r\n\r\n")
	}
	if secrets[0] != secrets[1] || len(slices.Compact(secrets)) != 3 {
		t.Errorf("the responses had the secrets %x, expected a change after the second and the third", secrets)
	}
}
