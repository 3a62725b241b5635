package hls

import (
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/media"
)

// withheldDemandLifetime is longer than a lowered player waits before it tries a higher rendition again.
const withheldDemandLifetime = time.Minute

// withheldDemand is what a player no longer asks for because the edge has lowered it. Only the operator's figures use it.
type withheldDemand struct {
	// limitTime is when a grant was last below the player's request, or zero.
	limitTime time.Time
	rate      float64
}

// updateWithheldDemand follows a grant for a player that asks for the rendition at requestedIndex. The caller holds s.mutex.
func (s *session) updateWithheldDemand(entry *media.Entry, requestedIndex int, isLimited bool) {
	if isLimited {
		s.withheld.limitTime = time.Now()
	} else if s.withheld.limitTime.IsZero() {
		return
	}
	index, linkRate := len(entry.Renditions)-1, admission.BusyLinkFraction*s.path.goodput.getRate()
	for index > requestedIndex && getWireRate(entry, index) > linkRate {
		index--
	}
	s.withheld.rate = getWireRate(entry, index) - getWireRate(entry, requestedIndex)
}

// SumWithheldDemand returns the bit/s that recently lowered players have stopped asking for, although their links would carry it.
func (h *Handler) SumWithheldDemand(now time.Time) (rate float64) {
	for _, s := range h.sessions.listSessions() {
		s.mutex.Lock()
		if now.Sub(s.withheld.limitTime) < withheldDemandLifetime && now.Sub(s.lastSegmentTime) <= s.idleTimeout && !s.isIdle {
			rate += s.withheld.rate
		}
		s.mutex.Unlock()
	}
	return rate
}
