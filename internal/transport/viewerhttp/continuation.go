package viewerhttp

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

// minWriteLength keeps a packet full on an edge with little capacity.
const minWriteLength = 1400

// CheckpointOptions lets connections pass between processes.
type CheckpointOptions struct {
	// Stores receive the checkpoints of this process's connections.
	Stores []checkpoint.Store
	// Continuations are the connections of other processes. They need the remaining fields.
	Continuations <-chan checkpoint.Continuation
	// RestoreSession receives what a handler has passed to httpsconn.SetSession. request only identifies the connection.
	RestoreSession func(request *http.Request, state []byte)
	// OpenFile returns the file that a handler has passed to httpsconn.DeclareBody with name.
	OpenFile func(name string) ([]byte, error)
	// RecordEgress counts the IP bytes of the continued responses.
	RecordEgress func(byteCount int)
	// IsHandedOver, if not nil, reports whether the server has left its connections to other machines, which count what they have yet to send.
	IsHandedOver func() bool
}

type continuedConn struct {
	*net.TCPConn
	continuation checkpoint.Continuation
}

// continuationListener returns connections of type *continuedConn.
type continuationListener struct {
	continuations <-chan checkpoint.Continuation
	closed        <-chan struct{}
	close         func()
}

func newContinuationListener(continuations <-chan checkpoint.Continuation) net.Listener {
	ctx, cancel := context.WithCancel(context.Background())
	return continuationListener{continuations, ctx.Done(), cancel}
}

func (l continuationListener) Accept() (net.Conn, error) {
	select {
	case continuation := <-l.continuations:
		return &continuedConn{continuation.Socket, continuation}, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (continuationListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l continuationListener) Close() error {
	l.close()
	return nil
}

func newContinuationCounter(options Options) *prometheus.CounterVec {
	if options.Checkpoints.Continuations == nil {
		return nil
	}
	counter := promauto.With(options.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "spillway_https_continuations_total", Help: "Viewers' connections that came from another process with a checkpoint.",
	}, []string{"result"})
	for _, result := range []string{"between_responses", "in_response", "reset"} {
		counter.WithLabelValues(result)
	}
	return counter
}

// continueConnection starts the measurements of connection at the kernel's present counters, and removes the former process's limits.
func (l *viewerListener) continueConnection(connection *viewerConnection, continued *continuedConn) net.Conn {
	info := connection.getTCPInfo()
	connection.account.reconcileCharges(&info)
	connection.account.sentBytes.skipQueuedBytes(&info, continued.continuation.Offsets.Sent-continued.continuation.CountedOffset)
	connection.duplication.writtenLength.Store(joinLength)
	connection.queuedLength.Store(minWritableLength) // The former process may have filled the socket.
	connection.setPriority(0)
	path := &connection.path
	path.acknowledgedLength, path.retransmittedLength, path.deliveredCount, path.maxPacingRate = info.Bytes_acked, info.Bytes_retrans, info.Delivered, -1
	path.retransmissions.takeSpuriousFraction(&info)
	connection.applyLimits()
	connection.meter.limitUnsentLength(connection, 0)
	saved, offsets := continued.continuation.Checkpoint, continued.continuation.Offsets
	continued.continuation = checkpoint.Continuation{}
	isInResponse := offsets.Sent < saved.GetEndOffset()
	connection.account.sentBytes.continuesResponse = isInResponse || info.Notsent_bytes > 0
	return l.secure.ContinueConn(connection, saved, offsets, continuer{connection, l, isInResponse})
}

// continuer implements httpsconn.Continuer.
type continuer struct {
	connection   *viewerConnection
	listener     *viewerListener
	isInResponse bool
}

func (c continuer) RestoreSession(request *http.Request, state []byte) {
	c.listener.options.Checkpoints.RestoreSession(request, state)
	c.connection.meter.markActive(c.connection) // The kernel may be sending what the former process has written.
}

func (c continuer) OpenFile(name string) ([]byte, error) {
	return c.listener.options.Checkpoints.OpenFile(name)
}

func (c continuer) WaitToWrite(unsentLength int) (int, error) {
	meter := c.connection.meter
	length := min(unsentLength, max(meter.GetMaxWriteLength(), minWriteLength), httpsconn.MaxLength)
	wireLength := int(pacing.TLSOverheadFactor * float64(length))
	c.listener.options.Checkpoints.RecordEgress(wireLength)
	return length, meter.waitToWrite(c.connection, wireLength, time.Time{})
}

func (c continuer) HandleResult(err error) {
	result := "between_responses"
	if c.isInResponse {
		result = "in_response"
	}
	if err != nil {
		result = "reset"
		c.listener.options.Logger.Debug("cannot continue a connection", "client", c.connection.RemoteAddr().String(), "error", err)
	}
	c.listener.continuations.WithLabelValues(result).Inc()
	_ = c.connection.SetReadDeadline(time.Now().Add(idleTimeout)) // The read reports a closed connection.
}
