package viewerhttp

import (
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/system/rawsocket"
	"github.com/bolero-sports/spillway/internal/system/tcptuning"
	"github.com/bolero-sports/spillway/internal/transport/tlsrecord"
)

// An acknowledgement that is sent helloWaitRoundTrips after the accept arrives after the client's tail loss probe has left.
const helloWaitRoundTrips = 1.4

// helloFragmentEnd completes the record that acknowledgeHello has begun, if an alert follows: TLS 1.2, a length of 1, and the type of a ServerHello.
// A client reads an alert between the fragments of a handshake message, but rejects an empty fragment.
var helloFragmentEnd = []byte{3, 3, 0, 1, 2}

// helloWait withholds the acknowledgement of an incomplete ClientHello, which has two packets with ML-KEM. A client repeats a lost last
// packet after two round trips if both are unacknowledged, but over 200 ms later if only one is (RFC 8985, section 7.2).
type helloWait struct {
	mutex    sync.Mutex
	timer    *time.Timer
	hasEnded bool
	// sentLength bytes of the connection's first write have been sent ahead of it.
	sentLength int
}

func (c *viewerConnection) startHelloWait(roundTrip time.Duration) {
	w := &c.duplication.firstSegment.hello
	w.mutex.Lock()
	defer w.mutex.Unlock()
	c.setPriority(tcptuning.HelloPriority)
	w.timer = time.AfterFunc(time.Duration(helloWaitRoundTrips*float64(roundTrip)), c.acknowledgeHello)
}

// acknowledgeHello releases a client whose congestion window has one packet, as after lost SYNs. No socket
// option repeats an acknowledgement, so it goes with the first byte of the ServerHello's record.
func (c *viewerConnection) acknowledgeHello() {
	w := &c.duplication.firstSegment.hello
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if c.stopHelloWait() && c.getTCPInfo().Bytes_received > 0 {
		// An overload.Conn would charge the wait to its gate as processor time. The send buffer is empty, and the next write reports an error.
		w.sentLength, _ = rawsocket.WriteBursts(c.socket, []byte{byte(tlsrecord.TypeHandshake)}, 0, 0)
	}
}

// endHelloWait precedes the connection's first write, and returns how many of its bytes to omit.
func (c *viewerConnection) endHelloWait() (sentLength int) {
	w := &c.duplication.firstSegment.hello
	w.mutex.Lock()
	defer w.mutex.Unlock()
	c.stopHelloWait()
	return w.sentLength
}

// stopHelloWait requires the mutex of the helloWait.
func (c *viewerConnection) stopHelloWait() (wasWaiting bool) {
	w := &c.duplication.firstSegment.hello
	if wasWaiting, w.hasEnded = !w.hasEnded, true; wasWaiting {
		w.timer.Stop()
		c.setPriority(tcptuning.DuplicatePriority)
	}
	return wasWaiting
}
