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
	"github.com/bolero-sports/spillway/internal/transport/overload"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// A longer backlog than maxSegmentQueueTime collects in the playlists. A player abandons a segment after 1 s, and then needs another playlist and connection.
	maxSegmentQueueTime = 200 * time.Millisecond
	// Later requests may overtake those of a viewer with over ampleBufferSegmentCount segments for ampleBufferSlack.
	ampleBufferSegmentCount, ampleBufferSlack = 4, 1500 * time.Millisecond
	// An evicted player with another pathway changes to it within promptRefusalDuration of its first refusal. One without
	// tries all its variants, which would take the turns of the remaining viewers. repeatedRefusalSlack is below the timeouts of players.
	promptRefusalDuration, repeatedRefusalSlack = 200 * time.Millisecond, 3 * time.Second
	// An address counts as a viewer's for viewerAddressLifetime after its last request, which covers the longest target duration.
	viewerAddressLifetime, maxViewerAddressCount = 15 * time.Second, 1 << 18
	// A session renews that at most once in addressRenewalInterval.
	addressRenewalInterval = 5 * time.Second
	// pullAddressLifetime is longer, because a CDN pulls little until the edges are full.
	pullAddressLifetime = time.Hour
)

// trafficState is what the edge's gates and its estimate of the CPU's capacity need to know of the requests.
type trafficState struct {
	// TakeRequestCounts resets these three.
	requestCount, sessionRequestCount, keepAliveCount atomic.Int64
	// sessionsByAddress holds an admitted session that has recently sent a request from each address.
	sessionsByAddress *expiring.Map[netip.Addr, *session]
	// pullAddresses holds the senders of the CDNs' requests.
	pullAddresses *expiring.Map[netip.Addr, struct{}]
	// queueDelay is the argument of SetQueueDelay.
	queueDelay atomic.Int64
}

func (t *trafficState) createTables() {
	t.sessionsByAddress = expiring.NewMap[netip.Addr, *session](viewerAddressLifetime+addressRenewalInterval, maxViewerAddressCount)
	t.pullAddresses = expiring.NewMap[netip.Addr, struct{}](pullAddressLifetime, maxViewerAddressCount)
}

// addressRecord describes the latest time that a session was stored in sessionsByAddress.
type addressRecord struct {
	address       netip.Addr
	time          time.Time
	evictionCount uint64
}

// recordSessionRequest stores s under address unless it has recently done so. After any eviction, the session there may be the evicted one.
func (h *Handler) recordSessionRequest(s *session, address netip.Addr, now time.Time) {
	h.traffic.sessionRequestCount.Add(1)
	evictionCount := h.options.Ledger.GetEvictionCount()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known := &s.addressRecord; known.address != address || known.evictionCount != evictionCount || now.Sub(known.time) >= addressRenewalInterval {
		*known = addressRecord{address, now, evictionCount}
		h.traffic.sessionsByAddress.SetValue(address, s)
	}
}

// closeAfterResponse is for a request without a valid ticket. Its sender's next one then waits for a share of the handshakes, and not among the viewers' requests.
func closeAfterResponse(writer http.ResponseWriter) { writer.Header().Set("Connection", "close") }

// TakeRequestCounts returns the requests since its previous call.
func (h *Handler) TakeRequestCounts() admission.HTTPCounts {
	return admission.HTTPCounts{
		SessionRequestCount: h.traffic.sessionRequestCount.Swap(0), RequestCount: h.traffic.requestCount.Swap(0), KeepAliveCount: h.traffic.keepAliveCount.Swap(0),
	}
}

// HasViewerAt reports whether a session that was not evicted has recently sent a request from address.
func (h *Handler) HasViewerAt(address netip.Addr) bool {
	s, isKnown := h.traffic.sessionsByAddress.GetValue(address)
	return isKnown && s.getAdmission().GetEviction() == 0
}

// HasCDNAt reports whether a CDN has recently pulled from address.
func (h *Handler) HasCDNAt(address netip.Addr) bool { return h.traffic.pullAddresses.HasKey(address) }

// SetQueueDelay sets how long a request can now wait in the edge before it reaches h. That time is no silence of its viewer.
func (h *Handler) SetQueueDelay(delay time.Duration) { h.traffic.queueDelay.Store(int64(delay)) }

// GetPriority ranks request, whose connection has observer, among those that queue
// for the CPU.
func (h *Handler) GetPriority(request *http.Request, observer viewerhttp.PathObserver) overload.Priority {
	s, isBound := observer.(*session)
	if !isBound {
		s, _ = h.traffic.sessionsByAddress.GetValue(viewerhttp.GetRemoteAddress(request).Addr())
	}
	switch {
	case s == nil, strings.HasSuffix(request.URL.Path, "/"+hlsformat.SteeringFileName):
	case s.getAdmission().GetEviction() != 0:
		if firstTime := h.sessions.getFirstRefusalTime(s.ticket.Session); !firstTime.IsZero() && time.Since(firstTime) > promptRefusalDuration {
			return overload.Priority{Slack: repeatedRefusalSlack}
		}
	case !isBound:
	case s.hasAmpleBuffer(time.Now()):
		return overload.Priority{Slack: ampleBufferSlack}
	case !strings.HasSuffix(request.URL.Path, ".m3u8") && !strings.HasSuffix(request.URL.Path, ".mpd"):
		return overload.Priority{MaxQueueTime: maxSegmentQueueTime}
	}
	return overload.Priority{}
}

func (s *session) hasAmpleBuffer(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.bufferEndTime.Sub(now) > ampleBufferSegmentCount*s.idleTimeout/idleSegmentCount
}
