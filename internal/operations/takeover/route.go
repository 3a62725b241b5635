package takeover

import (
	"time"

	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
)

const (
	// routeReleaseDuration lets the next candidate acquire an address.
	routeReleaseDuration = 2 * time.Second
	// Each return of an owner whose command fails interrupts the address, so the delay doubles within these limits.
	minReturnDelay, maxReturnDelay = 10 * time.Second, 4 * time.Minute
)

// routeResult is the result of takeover.command for the present holding.
type routeResult int

const (
	routeUnknown routeResult = iota
	routeAcquired
	// routeFailed follows a timeout or a second failure, because a single one is often a rate limit.
	routeFailed
)

// routeBackoff decides when a machine that cannot move an address's route leaves the address to the others. Its times are the participant's.
type routeBackoff struct {
	result routeResult
	// The machine holds no address until releaseEnd, and as its owner displaces no holder until returnTime.
	releaseEnd, returnTime, returnDelay time.Duration
}

// recordResult acts once in a holding. An owner keeps an address that has no successor, or that its successors
// have left again, because the route may still lead to it.
func (r *routeBackoff) recordResult(now time.Duration, result routeResult, isOwner, hasSuccessor bool) {
	isNewFailure := result == routeFailed && r.result != routeFailed
	switch r.result = result; {
	case result == routeAcquired:
		*r = routeBackoff{}
	case isNewFailure && !isOwner:
		r.releaseEnd = now + routeReleaseDuration
	case isNewFailure && hasSuccessor && now >= r.returnTime:
		r.returnDelay = min(max(2*r.returnDelay, minReturnDelay), maxReturnDelay)
		r.releaseEnd, r.returnTime = now+routeReleaseDuration, now+r.returnDelay
	}
}

// limitHealth relies on the rule that an owner which runs takes a vacant address, and only a ready one requests a return.
func (r *routeBackoff) limitHealth(now time.Duration, health lease.Health) lease.Health {
	if now < r.releaseEnd {
		return lease.Health{}
	}
	health.IsReady = health.IsReady && now >= r.returnTime
	return health
}
