package viewerhttp

import (
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/rawsocket"
	"github.com/bolero-sports/spillway/internal/transport/connlimit"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
)

// minWritableLength is what the smallest send buffer of an established connection holds while it is still writable.
const minWritableLength = 16 << 10

// getConnection returns the connection of a request that Serve received.
func getConnection(request *http.Request) *viewerConnection {
	return httpsconn.GetConnection(request).(*viewerConnection)
}

// SetOwner counts the connection of an authenticated request for subject instead of for its address.
func SetOwner(request *http.Request, subject string) {
	if connection, ok := httpsconn.GetConnection(request).(*viewerConnection); ok && !connection.isAuthenticated.Load() {
		connection.isAuthenticated.Store(true)
		connection.Conn.(*connlimit.Conn).SetOwner(subject)
	}
}

// viewerListener adds TLS to the result of connlimit.NewFairListener.
type viewerListener struct {
	net.Listener
	options       Options
	secure        *httpsconn.Server
	tuning        *tuningMetrics
	continuations *prometheus.CounterVec
	bursts        burstSetting
	lingering     lingerSet
}

func (l *viewerListener) Close() error {
	l.lingering.releaseAll()
	return l.Listener.Close()
}

func (l *viewerListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection := &viewerConnection{Conn: accepted, socket: accepted.(*connlimit.Conn).GetSocket(), meter: l.options.Meter, use: &connectionUse{}}
	connection.bursts, connection.lingering = l.bursts.newBurstState(), &l.lingering
	connection.isHandedOver = l.options.Checkpoints.IsHandedOver
	if continued, isContinued := accepted.(*connlimit.Conn).Conn.(*continuedConn); isContinued {
		return l.continueConnection(connection, continued), nil
	}
	if l.options.ReceivesJoins {
		connection.handshake = &handshakeTimer{beginTime: time.Now()}
	}
	connection.startDuplication(l.tuning)
	if connection.meter != nil {
		connection.meter.limitUnsentLength(connection, 0)
	}
	if l.options.ReceivesJoins {
		connection.frames = &frameBatcher{Conn: l.secure.NewConn(connection), transport: connection}
		return connection.frames, nil
	}
	return l.secure.NewConn(connection), nil
}

// viewerConnection lies below TLS.
type viewerConnection struct {
	net.Conn
	socket syscall.RawConn
	// handshake and frames are nil without Options.ReceivesJoins.
	handshake   *handshakeTimer
	frames      *frameBatcher
	duplication duplicationState
	use         *connectionUse
	bursts      *burstState
	// lingering is nil for a connection of TrackPeer.
	lingering *lingerSet
	// isHandedOver is CheckpointOptions.IsHandedOver.
	isHandedOver func() bool
	// isAuthenticated is set by SetOwner.
	isAuthenticated atomic.Bool
	// framedLength counts the handshake and the HTTP/2 frames, including those that the kernel has yet to get. It omits the records' overhead.
	framedLength atomic.Uint64

	// meter is optional. isActive is set while the connection awaits its next reconciliation.
	meter    *Meter
	isActive atomic.Bool
	// unsentLimit is the socket's TCP_NOTSENT_LOWAT.
	unsentLimit atomic.Int64
	// queuedLength counts the bytes of the finished writes. The peer has acknowledged at least drainedLength of them.
	queuedLength, drainedLength atomic.Int64
	// bypassesCut is that of the latest PathLimits.
	bypassesCut atomic.Bool
	account     account
	path        pathState
	// anonymousLength counts the overhead before SetOwner, without the first write.
	anonymousLength atomic.Int64
	hasWritten      atomic.Bool
}

// pathState holds the kernel's counters at the previous PathMeasurement.
type pathState struct {
	mutex                                   sync.Mutex
	observer                                PathObserver
	acknowledgedLength, retransmittedLength uint64
	deliveredCount                          uint32
	retransmissions                         retransmissionCounts
	// hasKernelTimeout is set while the connection has kernelRetransmissionTimeout.
	hasKernelTimeout bool
	// maxPacingRate is the socket's limit in bytes/s, or 0 for none.
	maxPacingRate int
	// pacingRate is the kernel's, in bit/s.
	pacingRate float64
	// needsRestart is set if pacingRate was below the observer's MinRate at the latest request.
	needsRestart bool
	// algorithm is that of the congestion control, or empty before the first restart.
	algorithm string
	// resumeRate, in bit/s, limits the connection until the peer has acknowledged resumeEndLength bytes. It is 0 otherwise.
	resumeRate      float64
	resumeEndLength uint64
	// progressTime is when the data in flight last made progress, or zero if there is none.
	progressTime time.Time
	// backlogTime is that of the previous measurement if data waited for the path, and otherwise zero.
	backlogTime time.Time
}

func (c *viewerConnection) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	switch {
	case c.handshake == nil || err != nil:
	case !c.handshake.hasHello:
		info := c.getTCPInfo()
		c.handshake.recordHello(time.Now(), &info)
	case c.handshake.isAwaitingFinished():
		c.handshake.endTime = time.Now()
	}
	return length, err
}

func (c *viewerConnection) Write(data []byte) (int, error) {
	c.limitDuplication(len(data))
	if c.handshake != nil {
		c.handshake.hasReplied.Store(true)
	}
	if c.meter != nil {
		if err := c.meter.waitForOverhead(c, len(data)); err != nil {
			_ = c.Close() // Otherwise the alert that ends TLS would wait too.
			return 0, err
		}
		// The first call covers a write that blocks, and the second a reconciliation that came before the kernel had the data.
		c.meter.markActive(c)
		defer c.finishWrite(len(data))
	}
	if c.duplication.firstSegment != nil {
		return c.writeFirstSegment(data)
	}
	return c.writeBursts(data)
}

func (c *viewerConnection) finishWrite(length int) {
	c.queuedLength.Add(int64(length))
	c.meter.markActive(c)
}

// waitUntilWritable asks the kernel only if the writes that it may still hold could fill the socket.
func (c *viewerConnection) waitUntilWritable() error {
	if c.queuedLength.Load()-c.drainedLength.Load() < min(c.unsentLimit.Load()/2, minWritableLength) && !c.use.isClosed.Load() {
		return nil
	}
	return rawsocket.WaitUntilWritable(c.socket)
}

func (c *viewerConnection) Close() error {
	if c.use.isClosed.Swap(true) {
		return net.ErrClosed
	}
	if c.duplication.firstSegment != nil {
		c.endHelloWait() // The acknowledgement of the peer's FIN must not be dropped.
	}
	if c.meter != nil && c.isAuthenticated.Load() && c.lingering.addConnection(c) {
		c.meter.markActive(c)
		return nil
	}
	return c.releaseSocket()
}

// releaseSocket closes the descriptor.
func (c *viewerConnection) releaseSocket() error {
	if c.meter != nil {
		c.meter.reconcileClosing(c)
		c.account.reportUncountedBytes()
	}
	return c.Conn.Close()
}

// SyscallConn implements syscall.Conn.
func (c *viewerConnection) SyscallConn() (syscall.RawConn, error) { return c.socket, nil }

// getTCPInfo returns the zero value for a closed connection.
func (c *viewerConnection) getTCPInfo() unix.TCPInfo { return rawsocket.GetTCPInfo(c.socket) }
