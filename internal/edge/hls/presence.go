package hls

import (
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// reconnectTimeout lets a player that has abandoned a request open another connection.
const reconnectTimeout = 500 * time.Millisecond

// presence decides whether a player still needs its slot. HTTP has no end of session, so this is a guess: a wrong one
// costs nothing unless the edge fills before the player's next request. journal/departed-players.md explains it.
type presence struct {
	// isConnectionClosed is for that of the latest response that ended. It is nil unless the player has kept that connection
	// for a target duration, and stays false if other sessions have used it, as behind a proxy.
	isConnectionClosed func() bool
	isVacant           bool
	// hasReturned is set after a wrong guess. The player then keeps its slot until the session's idleTimeout.
	hasReturned bool
}

func (p *presence) hasClosedConnection() bool {
	return p.isConnectionClosed != nil && p.isConnectionClosed()
}

// beginResponse counts a request as active until endResponse.
func (s *session) beginResponse() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activeRequestCount++
}

func (s *session) endResponse(request *http.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activeRequestCount, s.lastRequestTime = s.activeRequestCount-1, time.Now()
	s.presence.isConnectionClosed = viewerhttp.WatchReusedConnection(request, uint64(s.ticket.Session), s.idleTimeout/idleSegmentCount)
}

// vacateIfDeparted requires s.mutex.
func (s *session) vacateIfDeparted(now time.Time) {
	timeout := max(s.idleTimeout/2, s.idleTimeout/idleSegmentCount+2*overdueMargin)
	if s.presence.hasClosedConnection() {
		timeout = reconnectTimeout
	}
	if s.activeRequestCount == 0 && !s.presence.hasReturned && !s.presence.isVacant && min(now.Sub(s.lastRequestTime), now.Sub(s.lastSendTime)) > timeout {
		s.presence.isVacant = true
		s.options.Ledger.VacateSlot(s.admission)
	}
}

// reclaimSlot requires s.mutex. It leaves the admission evicted if the edge is full.
func (s *session) reclaimSlot() {
	if s.presence.isVacant {
		s.presence = presence{hasReturned: true}
		s.options.Ledger.ReclaimSlot(s.admission)
	}
}
