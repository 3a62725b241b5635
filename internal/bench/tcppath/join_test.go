package tcppath

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/rawsocket"
	"github.com/bolero-sports/spillway/internal/system/tcptuning"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const joinTestTimeout = 30 * time.Second

// dialLongPath connects to address over a tuned path of 40 ms. isDropped is optional, and sees each packet.
func dialLongPath(t *testing.T, forwarderIndex int, address netip.AddrPort, isDropped func(isDownstream bool, length int) bool) net.Conn {
	forwarder := testutil.RequireValue(NewForwarder(Config{Index: forwarderIndex, Start: time.Now(), TunesServers: true, RecordLag: func(time.Duration) {}, ScheduleTrain: func(train *Train) {
		for index, length := range train.Lengths {
			if isDropped == nil || !isDropped(train.IsDownstream, length) {
				train.Arrivals[index] = train.SentAt + 20*time.Millisecond
			}
		}
	}}))
	var group sync.WaitGroup
	group.Go(func() { forwarder.Run(t.Context()) })
	t.Cleanup(func() {
		group.Wait()
		testutil.RequireValue(forwarder.Close())
	})
	if !forwarder.IsTuned() {
		testutil.SkipOutsideCI(t, "the kernel lacks a setting of spillway tune")
	}
	connection := testutil.RequireValue(forwarder.Dial(t.Context(), 0, address))
	t.Cleanup(func() { connection.Close() })
	testutil.RequireSuccess(t, connection.SetDeadline(time.Now().Add(joinTestTimeout)))
	return connection
}

// replyCheckingListener stands for an overload listener, which takes a connection's first write for the end of the handshake's work.
type replyCheckingListener struct {
	net.Listener
	t *testing.T
}

func (l replyCheckingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &replyCheckingConn{TCPConn: connection.(*net.TCPConn), t: l.t}, nil
}

type replyCheckingConn struct {
	*net.TCPConn
	t          *testing.T
	hasWritten atomic.Bool
}

func (c *replyCheckingConn) Write(data []byte) (int, error) {
	if !c.hasWritten.Swap(true) && len(data) == 1 {
		c.t.Error("the listener's first write has 1 byte, expected the ServerHello")
	}
	return c.TCPConn.Write(data)
}

func startJoinServer(t *testing.T, handler http.HandlerFunc) netip.AddrPort {
	certificateSource, logger := httptest.NewTLSServer(nil), slog.New(slog.DiscardHandler)
	t.Cleanup(certificateSource.Close)
	listener := testutil.RequireValue(viewerhttp.Listen(t.Context(), "127.1.2.3:0", logger))
	var group sync.WaitGroup
	group.Go(func() {
		_ = viewerhttp.Serve(t.Context(), replyCheckingListener{listener, t}, handler, viewerhttp.Options{TLSConfig: certificateSource.TLS, GetMaxConnectionCount: func() int { return 10 }, ReceivesJoins: true, Logger: logger})
	})
	t.Cleanup(group.Wait)
	return listener.Addr().(*net.TCPAddr).AddrPort()
}

// fetchOverHTTP2 makes one request on connection, whose plaintext passes through wrap.
func fetchOverHTTP2(connection net.Conn, wrap func(net.Conn) net.Conn) string {
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(context.Context, string, string) (net.Conn, error) {
		return wrap(tls.Client(connection, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})), nil
	}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	_, body := testutil.SendRequest(&http.Client{Transport: transport}, testutil.RequireValue(http.NewRequest(http.MethodGet, "http://example.com", nil)))
	return body
}

func keepConnection(connection net.Conn) net.Conn { return connection }

func TestHelloPriorityDropsOnlyAcknowledgementsWithoutSACK(t *testing.T) {
	if !isolateTest(t) {
		return
	}
	for index, testCase := range []struct {
		timestamps  string
		plainLength int
	}{{"1", 52}, {"0", 40}} {
		testutil.RequireSuccess(t, os.WriteFile("/proc/sys/net/ipv4/tcp_timestamps", []byte(testCase.timestamps), 0))
		listener, address := listen(t, "127.1.2.3:0")
		var plainCount, selectiveCount atomic.Int32
		var hasData atomic.Bool
		client := dialLongPath(t, index, address, func(isDownstream bool, length int) bool {
			switch {
			case !isDownstream && length > 1000:
				hasData.Store(true)
			case !isDownstream || !hasData.Load():
			case length == testCase.plainLength:
				plainCount.Add(1)
			default:
				selectiveCount.Add(1)
			}
			return false
		})
		server := testutil.RequireValue(listener.Accept())
		defer server.Close()
		rawsocket.SetOption(testutil.RequireValue(server.(syscall.Conn).SyscallConn()), unix.SOL_SOCKET, unix.SO_PRIORITY, tcptuning.HelloPriority)
		testutil.RequireValue(client.Write(make([]byte, 1000)))
		testutil.WaitUntil(t, "a retransmission is reported twice", func() bool { return selectiveCount.Load() >= 2 || plainCount.Load() > 0 })
		if count := plainCount.Load(); count > 0 {
			t.Errorf("with tcp_timestamps=%s, the server sent %d plain acknowledgements, expected none", testCase.timestamps, count)
		}
	}
}

// stalledHelloConn sends the end of its first write only after the server's first byte, as a congestion window of one packet would.
type stalledHelloConn struct {
	net.Conn
	hasWritten bool
	unread     []byte
}

func (c *stalledHelloConn) Write(data []byte) (int, error) {
	if c.hasWritten {
		return c.Conn.Write(data)
	}
	const headLength = 100
	c.hasWritten, c.unread = true, make([]byte, 1)
	if _, err := c.Conn.Write(data[:headLength]); err != nil {
		return 0, err
	}
	if _, err := io.ReadFull(c.Conn, c.unread); err != nil {
		return 0, err
	}
	length, err := c.Conn.Write(data[headLength:])
	return headLength + length, err
}

func (c *stalledHelloConn) Read(buffer []byte) (int, error) {
	if length := copy(buffer, c.unread); length > 0 {
		c.unread = nil
		return length, nil
	}
	return c.Conn.Read(buffer)
}

func TestIncompleteHelloIsAcknowledgedWithTheFirstByteOfTheReply(t *testing.T) {
	if !isolateTest(t) {
		return
	}
	address := startJoinServer(t, func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "playlist") })
	// The hello's first bytes complete the TCP handshake, so that they precede the server's timeout on a busy machine too.
	hasData := false
	connection := dialLongPath(t, 0, address, func(isDownstream bool, length int) bool {
		const synLength = 60
		hasData = hasData || length > 100
		return !isDownstream && !hasData && length != synLength
	})
	if body := fetchOverHTTP2(&stalledHelloConn{Conn: connection}, keepConnection); body != "playlist" {
		t.Errorf("received %q, expected the playlist", body)
	}
}

// pingCountingConn counts the PING frames that begin a read.
type pingCountingConn struct {
	net.Conn
	count *atomic.Int32
}

func (c pingCountingConn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	if length >= 5 && slices.Equal(buffer[:5], []byte{0, 0, 8, 6, 0}) {
		c.count.Add(1)
	}
	return length, err
}

func TestLateRequestIsProbedWithPings(t *testing.T) {
	if !isolateTest(t) {
		return
	}
	address := startJoinServer(t, func(_ http.ResponseWriter, request *http.Request) { viewerhttp.ExpectRequest(request) })
	var count atomic.Int32
	fetchOverHTTP2(dialLongPath(t, 0, address, nil), func(plaintext net.Conn) net.Conn { return pingCountingConn{plaintext, &count} })
	testutil.WaitUntil(t, "a PING arrives", func() bool { return count.Load() > 0 })
}

func TestOnlyTheFirstSegmentHasAPacingLimit(t *testing.T) {
	if !isolateTest(t) {
		return
	}
	limits := make(chan uint32, 2)
	address := startJoinServer(t, func(writer http.ResponseWriter, request *http.Request) {
		socket := testutil.RequireValue(httpsconn.GetConnection(request).(syscall.Conn).SyscallConn())
		reportLimit := func(time.Duration) {
			_ = socket.Control(func(descriptor uintptr) {
				limit, _ := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE)
				limits <- uint32(limit)
			})
		}
		reportLimit(0)
		_, _ = writer.Write(make([]byte, 50_000))
		viewerhttp.MeasureStart(request, time.Now(), reportLimit)
	})
	fetchOverHTTP2(dialLongPath(t, 0, address, nil), keepConnection)
	if first, later := <-limits, <-limits; first < 1_250_000 || first > 2_500_000 || later != math.MaxUint32 {
		t.Errorf("SO_MAX_PACING_RATE was %d and then %d, expected 10 to 20 Mbit/s and then no limit", first, later)
	}
}
