package placement

import "time"

// See journal/lossy-edge.md for these values.
const (
	// slowFetchDelay lets the other edges report slow fetches that have the same cause.
	slowFetchDelay = 300 * time.Millisecond
	// maxSlowFraction of the edges with viewers, and always one, may have slow fetches because of their own link.
	// If more have, the shields are the likely cause, and a move would only add to their load.
	maxSlowFraction = 0.125
)

// observeFetches must precede the replacement of e.report.
func (e *edge) observeFetches(sampleTime time.Duration, hasSlowFetches bool) {
	if hasSlowFetches && !e.report.HasSlowFetches {
		e.health.slowStartTime = sampleTime
	}
}

// markSlowEdges sets isSlowerThanPeers on the edges with slow fetches if they are few,
// another edge has free slots, and most other edges have seen no shield fail or recover, unless the cause is known or a fetch has stalled.
func (p *pool) markSlowEdges(now time.Duration) {
	slowCount, peerCount, shieldChangeCount, hasFreeSlots := 0, 0, 0, false
	for _, e := range p.edges {
		switch {
		case e.health.isUnreachable:
		case e.report.HasSlowFetches:
			slowCount++
		default:
			hasFreeSlots = hasFreeSlots || e.hasFreeSlots()
			peerCount += min(e.report.ViewerCount, 1)
			if e.report.HasShieldChange && e.report.ViewerCount > 0 {
				shieldChangeCount++
			}
		}
	}
	areShieldsStable := shieldChangeCount == 0 || 2*shieldChangeCount < peerCount
	canMove := hasFreeSlots && float64(slowCount) <= max(1, maxSlowFraction*float64(slowCount+peerCount))
	for _, e := range p.edges {
		isOwnFault := areShieldsStable || e.report.IsStarved || e.report.HasStalledFetches
		e.health.isSlowerThanPeers = canMove && isOwnFault && e.report.HasSlowFetches && now-e.health.slowStartTime >= slowFetchDelay
	}
}
