package hls

import (
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/system/expiring"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// Later requests may overtake a deferred one for deferredSlack. No other has slack: a player
	// opens further connections when some of its requests take longer than others.
	deferredSlack = 1500 * time.Millisecond
	// The requests of a viewer with over ampleBufferSegmentCount segments are deferred.
	ampleBufferSegmentCount = 4
	// An address counts as a viewer's for viewerAddressLifetime after its last request, which covers the longest target duration.
	viewerAddressLifetime, maxViewerAddressCount = 15 * time.Second, 1 << 18
)

// trafficState is what the edge's gates and its estimate of the CPU's capacity need to know of the requests.
type trafficState struct {
	// TakeRequestCounts resets these two.
	requestCount, sessionRequestCount atomic.Int64
	// sessionsByAddress holds the admitted session that has last sent a request from each address.
	sessionsByAddress *expiring.Map[netip.Addr, *admission.Session]
	// queueDelay is the argument of SetQueueDelay.
	queueDelay atomic.Int64
}

func newAddressTable() *expiring.Map[netip.Addr, *admission.Session] {
	return expiring.NewMap[netip.Addr, *admission.Session](viewerAddressLifetime, maxViewerAddressCount)
}

func (t *trafficState) recordSessionRequest(r *mediaRequest) {
	t.sessionRequestCount.Add(1)
	t.sessionsByAddress.SetValue(viewerhttp.GetRemoteAddress(r.Request).Addr(), r.session.getAdmission())
}

// recordKeepAlive counts a part of a held reload, which costs nearly as much as a request.
func (t *trafficState) recordKeepAlive() {
	t.requestCount.Add(1)
	t.sessionRequestCount.Add(1)
}

// TakeRequestCounts returns the requests since its previous call.
func (h *Handler) TakeRequestCounts() admission.HTTPCounts {
	return admission.HTTPCounts{SessionRequestCount: h.traffic.sessionRequestCount.Swap(0), RequestCount: h.traffic.requestCount.Swap(0)}
}

// HasViewerAt reports whether a session that was not evicted has recently sent a request from address.
func (h *Handler) HasViewerAt(address netip.Addr) bool {
	s, isKnown := h.traffic.sessionsByAddress.GetValue(address)
	return isKnown && s.GetEviction() == 0
}

// SetQueueDelay sets how long a request can now wait in the edge before it reaches h. That time is no silence of its viewer.
func (h *Handler) SetQueueDelay(delay time.Duration) { h.traffic.queueDelay.Store(int64(delay)) }

// GetSlack returns how long later requests may overtake request, whose connection has observer, while they queue for the CPU. It opens
// no ticket, which would take a tenth of the request's CPU time. isFull says that the edge has no CPU time for further viewers.
func (h *Handler) GetSlack(request *http.Request, observer viewerhttp.PathObserver, isFull bool) time.Duration {
	switch s, isBound := observer.(*session); {
	case strings.HasSuffix(request.URL.Path, "/"+hlsformat.SteeringFileName): // It can move the viewer.
	case isBound && s.canWait(time.Now()), !isBound && isFull && !h.HasViewerAt(viewerhttp.GetRemoteAddress(request).Addr()):
		return deferredSlack
	}
	return 0
}

// canWait reports whether the viewer was evicted, or has an ample buffer.
func (s *session) canWait(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.admission.GetEviction() != 0 || s.bufferEndTime.Sub(now) > ampleBufferSegmentCount*s.idleTimeout/idleSegmentCount
}
