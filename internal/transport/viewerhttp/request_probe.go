package viewerhttp

import (
	"net/http"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
)

const (
	// The first probe follows a response by firstProbeRoundTrips, and each further one by probeIntervalRoundTrips.
	firstProbeRoundTrips, probeIntervalRoundTrips = 1.3, 0.4
	maxProbeCount                                 = 5
	// pingFrame has 8 bytes of payload, type 6, no flags and stream 0 (RFC 9113, section 6.7).
	pingFrame = "\x00\x00\x08\x06\x00\x00\x00\x00\x00spillway"
)

// requestProbe sends HTTP/2 PINGs while a join's next request is late. The acknowledgement of an answer shows the viewer's
// kernel that an earlier packet is lost, for which it would otherwise wait over 200 ms (journal/hls-join-losses.md).
type requestProbe struct {
	mutex          sync.Mutex
	timer          *time.Timer
	interval       time.Duration
	remainingCount int
	hasEnded       bool
}

// ExpectRequest declares that a starting player follows the response to request with another request on the same connection.
// It has no effect on a short path, or after MeasureStart.
func ExpectRequest(request *http.Request) {
	c, hasSocket := httpsconn.GetConnection(request).(*viewerConnection)
	if !hasSocket || c.duplication.firstSegment == nil || request.ProtoMajor != 2 {
		return
	}
	p := &c.duplication.firstSegment.probe
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hasEnded {
		return
	}
	roundTrip := float64(max(GetMinRTT(request), MinRadioRTT))
	p.interval, p.remainingCount = time.Duration(probeIntervalRoundTrips*roundTrip), maxProbeCount
	if delay := time.Duration(firstProbeRoundTrips * roundTrip); p.timer == nil {
		p.timer = time.AfterFunc(delay, c.sendRequestProbe)
	} else {
		p.timer.Reset(delay)
	}
}

func (c *viewerConnection) sendRequestProbe() {
	p := &c.duplication.firstSegment.probe
	p.mutex.Lock()
	if p.remainingCount--; p.remainingCount > 0 {
		p.timer.Reset(p.interval)
	}
	isDue := p.remainingCount >= 0
	p.mutex.Unlock()
	if isDue {
		c.frames.sendPing()
	}
}

func (c *viewerConnection) endRequestProbes() {
	if w := c.duplication.firstSegment; w != nil {
		w.probe.mutex.Lock()
		defer w.probe.mutex.Unlock()
		if w.probe.hasEnded, w.probe.remainingCount = true, 0; w.probe.timer != nil {
			w.probe.timer.Stop()
		}
	}
}

// sendPing does nothing during a write or inside a frame. net/http ignores the answer.
func (b *frameBatcher) sendPing() {
	if !b.mutex.TryLock() {
		return
	}
	defer b.mutex.Unlock()
	if b.batch == nil && b.scanner.headerLength == 0 {
		b.transport.framedLength.Add(uint64(len(pingFrame)))
		_, _ = b.Conn.Write([]byte(pingFrame)) // The next write of net/http returns the same error.
	}
}
