package placement

import "time"

// See journal/lossy-edge.md for these values.
const (
	// slowFetchDelay lets the other edges report slow fetches that have the same cause.
	slowFetchDelay = 300 * time.Millisecond
	// maxSlowFraction of the edges with viewers, and always one, may have slow fetches by their own fault.
	// If more have, the shields are the likely cause, and a move would only add to their load.
	maxSlowFraction = 0.125
)

// observeFetches must precede the replacement of e.report.
func (e *edge) observeFetches(now time.Duration, hasSlowFetches bool) {
	if hasSlowFetches && !e.report.HasSlowFetches {
		e.health.slowStartTime = now
	}
}

// markSlowEdges sets isSlowerThanPeers on the edges with slow fetches, if they are few and another edge has free slots.
func (p *pool) markSlowEdges(now time.Duration) {
	slowCount, busyCount, hasFreeSlots := 0, 0, false
	for _, e := range p.edges {
		switch {
		case e.health.isUnreachable:
		case e.report.HasSlowFetches:
			slowCount, busyCount = slowCount+1, busyCount+1
		default:
			busyCount += min(e.report.ViewerCount, 1)
			hasFreeSlots = hasFreeSlots || e.hasFreeSlots()
		}
	}
	canMove := hasFreeSlots && float64(slowCount) <= max(1, maxSlowFraction*float64(busyCount))
	for _, e := range p.edges {
		e.health.isSlowerThanPeers = canMove && e.report.HasSlowFetches && now-e.health.slowStartTime >= slowFetchDelay
	}
}
