package viewerhttp

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/rawsocket"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

// unsentResponse is a response that the server has written and closed, and of which the viewer has read nothing.
type unsentResponse struct {
	viewer     *tls.Conn
	connection *viewerConnection
	sentBytes  atomic.Int64
}

// unsentBodyLength exceeds a new receive buffer, and fits the send buffer.
const unsentBodyLength = httpsconn.MaxLength

func requestUnsentResponse(t *testing.T, prepare func(*viewerConnection)) *unsentResponse {
	response, connections := &unsentResponse{}, make(chan *viewerConnection, 1)
	meter := NewMeter(MeterOptions{Pacer: pacing.NewPacer(10e9), Epoch: time.Now(), RecordRetransmission: func(int) {}})
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 1 }, Meter: meter}, func(writer http.ResponseWriter, request *http.Request) {
		SetOwner(request, "viewer")
		CountSentBytes(request, &response.sentBytes)
		prepare(getConnection(request))
		_ = httpsconn.Write(writer, request, make([]byte, unsentBodyLength))
		connections <- getConnection(request)
	})
	// A fixed small buffer keeps most of the body unsent, and a small segment size gives the headers weight.
	dialer := &net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 16<<10)
			_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1000)
		})
	}}
	response.viewer = testutil.RequireValue(tls.DialWithDialer(dialer, "tcp", address, client.Transport.(*http.Transport).TLSClientConfig))
	t.Cleanup(func() { _ = response.viewer.Close() })
	testutil.RequireValue(io.WriteString(response.viewer, "GET / HTTP/1.1\r\nHost: edge\r\nConnection: close\r\n\r\n"))
	response.connection = <-connections
	testutil.WaitUntil(t, "the server has closed the connection", func() bool { return response.connection.getTCPInfo().State != unix.BPF_TCP_ESTABLISHED })
	return response
}

func (r *unsentResponse) isReleased() bool { return r.connection.getTCPInfo().Snd_mss == 0 }

func TestPacketsAfterTheCloseAreCounted(t *testing.T) {
	t.Parallel()
	startTime := time.Now()
	response := requestUnsentResponse(t, func(*viewerConnection) {})
	if length := response.sentBytes.Load(); length > unsentBodyLength/2 && time.Since(startTime) < lingerStallTimeout {
		t.Errorf("%d bytes are counted before the kernel has sent them", length)
	}
	if length := len(testutil.RequireValue(io.ReadAll(response.viewer))); length < unsentBodyLength {
		t.Fatalf("the viewer has read %d bytes, expected over %d", length, unsentBodyLength)
	}
	testutil.WaitUntil(t, "the descriptor is closed", response.isReleased)
	info := rawsocket.GetTCPInfo(testutil.RequireValue(response.viewer.NetConn().(syscall.Conn).SyscallConn()))
	// The viewer's kernel does not count the payload of a duplicate.
	if length, expected := response.sentBytes.Load(), int64(info.Bytes_received)+packetHeaderLength*int64(info.Data_segs_in); float64(length) < 0.995*float64(expected) {
		t.Errorf("%d bytes are counted, expected at least the %d that the viewer has received", length, expected)
	}
}

func TestViewerThatReadsNothingDoesNotKeepAClosedConnection(t *testing.T) {
	t.Parallel()
	response := requestUnsentResponse(t, func(*viewerConnection) {})
	testutil.WaitUntil(t, "the descriptor is closed", response.isReleased)
	if length := len(testutil.RequireValue(io.ReadAll(response.viewer))); length < unsentBodyLength || response.sentBytes.Load() < int64(length) {
		t.Errorf("the viewer has read %d bytes and %d are counted, expected over %d", length, response.sentBytes.Load(), unsentBodyLength)
	}
}

func TestResetDoesNotWaitForUnsentBytes(t *testing.T) {
	t.Parallel()
	response := requestUnsentResponse(t, func(connection *viewerConnection) { checkpoint.ResetOnClose(connection) })
	testutil.WaitUntil(t, "the descriptor is closed", response.isReleased)
	// isReleased is true just before the system call closes the descriptor, and a read in between would receive the whole body.
	viewerSocket := testutil.RequireValue(response.viewer.NetConn().(syscall.Conn).SyscallConn())
	testutil.WaitUntil(t, "the viewer has received the reset", func() bool { return rawsocket.GetTCPInfo(viewerSocket).State == unix.BPF_TCP_CLOSE })
	if _, err := io.ReadAll(response.viewer); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the read has ended with %v, expected a reset", err)
	}
}

func TestClosedListenerCountsTheUnsentBytesAtOnce(t *testing.T) {
	t.Parallel()
	response := requestUnsentResponse(t, func(*viewerConnection) {})
	response.connection.lingering.releaseAll()
	testutil.WaitUntil(t, "the descriptor is closed", response.isReleased)
	if length := response.sentBytes.Load(); length < unsentBodyLength {
		t.Errorf("%d bytes are counted, expected over %d", length, unsentBodyLength)
	}
}

func TestConnectionDrainsWhileItsViewerAcknowledges(t *testing.T) {
	t.Parallel()
	startTime := time.Now()
	response := requestUnsentResponse(t, func(*viewerConnection) {})
	if !response.connection.IsDraining() && time.Since(startTime) < lingerStallTimeout {
		t.Error("a connection with unsent bytes is not draining")
	}
	stalled := &viewerConnection{socket: response.connection.socket, meter: response.connection.meter}
	stalled.isAuthenticated.Store(true)
	if stalled.account.progressTime = time.Now().Add(-2 * lingerStallTimeout); stalled.IsDraining() {
		t.Error("a connection without acknowledgements is draining")
	}
	if testutil.RequireValue(io.ReadAll(response.viewer)); response.connection.IsDraining() {
		t.Error("a connection without unsent bytes is draining")
	}
}

// See journal/bug-crash-loses-billed-bytes.md.
func TestDownloadThatIsAbandonedAfterACleanExitCountsOnlyItsSentBytes(t *testing.T) {
	t.Parallel()
	response := requestUnsentResponse(t, func(*viewerConnection) {})
	response.connection.lingering.releaseAll()
	testutil.WaitUntil(t, "the descriptor is closed", response.isReleased)
	_ = response.viewer.NetConn().Close()
	testutil.ExpectFailure(t, "restart-bills-abandoned-download", "has read nothing", func() error {
		if length := response.sentBytes.Load(); length > unsentBodyLength/2 {
			return fmt.Errorf("%d bytes are counted for a viewer that has read nothing of %d", length, unsentBodyLength)
		}
		return nil
	})
}
