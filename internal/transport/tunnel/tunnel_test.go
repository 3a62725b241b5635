package tunnel

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func dialTestServer(t *testing.T, handler http.Handler) (*Conn, error) {
	t.Helper()
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	// Cancelling the handshake's context must not end the tunnel.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	conn, err := Dial(ctx, NewClient(server.Client().Transport.(*http.Transport).TLSClientConfig), server.Listener.Addr().String())
	if err == nil {
		t.Cleanup(func() { _ = conn.Close() })
	}
	return conn, err
}

func TestTunnelKeepsDatagramBoundaries(t *testing.T) {
	conn, err := dialTestServer(t, NewHandler(time.Minute, func(_ *http.Request, conn *Conn) {
		for buffer := make([]byte, MaxDatagramLength); ; {
			if datagram, err := conn.Receive(buffer); err != nil || conn.Send(datagram) != nil {
				return
			}
		}
	}))
	if err != nil {
		t.Fatal(err)
	}
	datagrams := [][]byte{{1}, bytes.Repeat([]byte{2}, 1200), {3, 3}}
	if err := conn.Send(datagrams...); err != nil {
		t.Fatal(err)
	}
	for index, expected := range datagrams {
		if actual, err := conn.Receive(make([]byte, MaxDatagramLength)); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("datagram %d has %d bytes and error %v, expected %d bytes", index, len(actual), err, len(expected))
		}
	}
}

func TestUnansweredTunnelIsClosed(t *testing.T) {
	conn, err := dialTestServer(t, NewHandler(10*time.Millisecond, func(_ *http.Request, conn *Conn) {
		for buffer := make([]byte, 1); ; {
			if _, err := conn.Receive(buffer); err != nil {
				return
			}
		}
	}))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := conn.Receive(nil); err == nil {
		t.Error("Receive succeeded, expected the server to close the tunnel")
	}
}

func TestDialReportsStatusOfOtherServer(t *testing.T) {
	if _, err := dialTestServer(t, http.NotFoundHandler()); err == nil || !strings.Contains(err.Error(), "404") {
		t.Errorf("error %v, expected one with status 404", err)
	}
}

type bufferStream struct{ bytes.Buffer }

func (*bufferStream) Close() error { return nil }

func FuzzReceive(f *testing.F) {
	f.Add([]byte{0, 2, 7, 8, 0, 0, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, input []byte) {
		var output bufferStream
		conn := &Conn{stream: &output, reader: bufio.NewReader(bytes.NewReader(input))}
		for buffer := make([]byte, 16); ; {
			datagram, err := conn.Receive(buffer)
			if err != nil || conn.Send(datagram) != nil {
				break
			}
		}
		if !bytes.HasPrefix(input, output.Bytes()) {
			t.Errorf("the datagrams of %x encode to %x", input, output.Bytes())
		}
	})
}

func TestCancelledDialClosesItsConnection(t *testing.T) {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _, _ = Dial(ctx, NewClient(nil), listener.Addr().String()) }()
	connection := testutil.RequireValue(listener.Accept())
	defer connection.Close()
	cancel()
	testutil.RequireSuccess(t, connection.SetReadDeadline(time.Now().Add(30*time.Second)))
	if _, err := io.Copy(io.Discard, connection); os.IsTimeout(err) {
		t.Error("the client still waits for the TLS handshake of a cancelled dial")
	}
}
