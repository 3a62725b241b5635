package departure

import "time"

const (
	// handoverDelay lets native viewers move, and the last joins finish their handshakes, while the address still works.
	handoverDelay = 4 * time.Second
	// handoverTimeout without a successor ends a handover. The edge then takes its address back, and moves its viewers as without one.
	handoverTimeout = 2 * time.Second
)

// Handover decides whether a draining edge leaves its HLS viewers to the successors of its service address.
// They then keep their URLs, which not every player can change without a defect.
type Handover struct {
	startTime, successorTime time.Time
	hasReleased              bool
}

// Update takes hasSuccessor if another machine holds the address, or others could take it and have room for its viewers.
func (h *Handover) Update(now time.Time, isDraining, hasSuccessor bool) (isActive, releasesAddress bool) {
	if !isDraining {
		*h = Handover{}
		return false, false
	}
	if h.startTime.IsZero() {
		h.startTime = now
	}
	if hasSuccessor {
		h.successorTime = now
	}
	isActive = now.Sub(h.successorTime) < handoverTimeout
	// The room that appears when another draining edge releases its address is about to be taken.
	if !isActive {
		h.startTime = now
	}
	h.hasReleased = isActive && (h.hasReleased || hasSuccessor && now.Sub(h.startTime) >= handoverDelay)
	return isActive, h.hasReleased
}

// KeepsShares reports whether a draining edge keeps the viewers of adopted addresses. They follow an active handover. Without one,
// they leave once the successors have room or the deadline has passed, because moving a share needs no quorum.
func KeepsShares(isHandingOver, hasRoom, isPastDeadline bool) bool {
	return !isPastDeadline && (isHandingOver || !hasRoom)
}
