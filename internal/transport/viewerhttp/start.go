package viewerhttp

import (
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
)

const (
	// The interval between two looks at the socket is a twentieth of the time so far, which bounds the error at 5%.
	startPollDivisor     = 20
	minStartPollInterval = 2 * time.Millisecond
	maxStartTime         = time.Minute
	// synRetransmissionTimeout is TCP's wait for the first SYN-ACK (RFC 6298).
	synRetransmissionTimeout = time.Second
	// A request that comes more than maxRequestDelay after its connection's handshake has not waited for it.
	maxRequestDelay = 500 * time.Millisecond
)

// handshakeTimer measures a connection's TCP and TLS handshakes. Only hasReplied is written after them.
type handshakeTimer struct {
	// beginTime is when the ClientHello would have arrived without loss, and endTime when the client's Finished did.
	beginTime, endTime time.Time
	hasHello           bool
	hasReplied         atomic.Bool
}

// recordHello takes the socket's state at the first read. Both peers retransmit after one lost SYN-ACK, so the count proves only one timeout.
func (h *handshakeTimer) recordHello(now time.Time, info *unix.TCPInfo) {
	h.hasHello = true
	if arrivalTime := now.Add(-time.Duration(info.Last_data_recv) * time.Millisecond); arrivalTime.Before(h.beginTime) {
		h.beginTime = arrivalTime
	}
	if info.Total_retrans > 0 {
		h.beginTime = h.beginTime.Add(-synRetransmissionTimeout)
	}
}

func (h *handshakeTimer) isAwaitingFinished() bool { return h.endTime.IsZero() && h.hasReplied.Load() }

func (h *handshakeTimer) computeDelay(requestTime time.Time, rtt time.Duration) time.Duration {
	if requestTime.Sub(h.endTime) > maxRequestDelay {
		return 0
	}
	return max(h.endTime.Sub(h.beginTime)-rtt, 0)
}

// GetHandshakeDelay returns what loss and queues added to the handshakes before request, which arrived at requestTime.
// It cannot see a lost SYN.
func GetHandshakeDelay(request *http.Request, requestTime time.Time) time.Duration {
	connection, hasSocket := httpsconn.GetConnection(request).(*viewerConnection)
	if !hasSocket || connection.handshake == nil {
		return 0
	}
	return connection.handshake.computeDelay(requestTime, GetMinRTT(request))
}

// GetMinRTT returns the lowest round-trip time of the connection of request, or 0 if that is unknown.
func GetMinRTT(request *http.Request) time.Duration {
	if connection, hasSocket := httpsconn.GetConnection(request).(*viewerConnection); hasSocket {
		return time.Duration(connection.getTCPInfo().Min_rtt) * time.Microsecond
	}
	return 0
}

// MeasureStart estimates a player's start time, after its first segment has been written in response to request.
// Steering received the join at joinTime. A write returns before its bytes arrive, so report is
// called on another goroutine once they are acknowledged or the connection has closed. The duplication of its packets ends then.
func MeasureStart(request *http.Request, joinTime time.Time, report func(startTime time.Duration)) {
	connection, hasSocket := httpsconn.GetConnection(request).(*viewerConnection)
	if !hasSocket {
		report(time.Since(joinTime))
		return
	}
	connection.endRequestProbes()
	info := connection.getTCPInfo()
	// An HTTP/2 response reaches the kernel only after its handler has returned.
	writtenLength := max(info.Bytes_sent-info.Bytes_retrans+uint64(info.Notsent_bytes), connection.framedLength.Load())
	// The join took 2.5 round trips to reach steering, and the last acknowledgement takes half of one to return.
	beginTime := joinTime.Add(-2 * time.Duration(info.Min_rtt) * time.Microsecond)
	go func() {
		for info.Snd_mss != 0 && info.Bytes_acked < writtenLength && time.Since(beginTime) < maxStartTime {
			time.Sleep(max(time.Since(beginTime)/startPollDivisor, minStartPollInterval))
			info = connection.getTCPInfo()
		}
		connection.endFirstSegment()
		report(time.Since(beginTime))
	}()
}
