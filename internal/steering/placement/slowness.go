package placement

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

// See journal/lossy-edge.md and journal/shield-transfer-times.md for these values.
const (
	// slowFetchDelay lets the other edges report long transfers that have the same cause.
	slowFetchDelay = 300 * time.Millisecond
	// maxSlowFraction of the edges with viewers, and always one, may have slow fetches because of their own link.
	// If more have, the shields are the likely cause, and a move would only add to their load.
	maxSlowFraction = 0.125
	// maxDepartureAge is the age up to which a slow transfer can start a departure. An older one only prolongs it.
	maxDepartureAge = loadreport.Interval + slowFetchDelay
	// A peer is unaffected by a fault while its transfers take under unaffectedDuration, or under twice their usual duration.
	unaffectedDuration = loadreport.SlowTransferDuration / 2
	// A hedge ends most transfers from a congested shield sooner than that. So a peer also needs one shield that takes under healthyShieldDuration.
	healthyShieldDuration = unaffectedDuration / 3
	// The usual duration rises by at most the elapsed time divided by usualDurationInertia, so that a fault does not raise it much.
	usualDurationInertia = 100
)

// observeFetches must precede the replacement of e.report.
func (e *edge) observeFetches(sampleTime time.Duration, report *loadreport.Report) {
	duration := loadreport.FindLongestTransfer(report.Transfers, "", loadreport.ComparisonWindow)
	if e.hasReport {
		duration = min(duration, e.health.usualTransferDuration+(sampleTime-e.sampleTime)/usualDurationInertia)
	}
	e.health.usualTransferDuration = duration
	if report.HasSlowFetches && !e.report.HasSlowFetches {
		e.health.slowStartTime = sampleTime
	}
}

// markSlowEdges sets isSlowerThanPeers on the edges with slow fetches if they are few, another edge
// has free slots, and they either lack CPU time or receive segments measurably more slowly than their peers.
func (p *pool) markSlowEdges(now time.Duration) {
	slowCount, peerCount, hasFreeSlots := 0, 0, false
	for _, e := range p.edges {
		switch {
		case e.health.isUnreachable:
		case e.report.HasSlowFetches:
			slowCount++
		default:
			hasFreeSlots = hasFreeSlots || e.hasFreeSlots()
			peerCount += min(e.report.ViewerCount, 1)
		}
	}
	canMove := hasFreeSlots && float64(slowCount) <= max(1, maxSlowFraction*float64(slowCount+peerCount))
	for _, e := range p.edges {
		// An edge without viewers fetches only small segments, so it is compared only if no peer has any.
		e.health.isSlowerThanPeers = canMove && e.report.HasSlowFetches && now-e.health.slowStartTime >= slowFetchDelay &&
			(e.report.IsStarved || p.hasFasterPeers(now, e, min(peerCount, 1)))
	}
}

// hasFasterPeers reports whether most edges with minViewerCount viewers were unaffected and measurably faster around one of the slow transfers of e.
func (p *pool) hasFasterPeers(now time.Duration, e *edge, minViewerCount int) bool {
	maxAge := maxDepartureAge
	if e.health.isSlowerThanPeers {
		maxAge = loadreport.SlowTransferMemory
	}
	return slices.ContainsFunc(e.report.Transfers, func(slow loadreport.Transfer) bool {
		if slow.Duration < loadreport.SlowTransferDuration || slow.Age > maxAge {
			return false
		}
		// A fault of all shields can spare the first transfers from one of them, so a peer must at first be fast with all.
		comparesOneShield := now-e.health.slowStartTime >= maxDepartureAge
		startTime := e.sampleTime - slow.Age - slow.Duration - loadreport.ComparisonWindow
		maxDuration := min(slow.Duration/loadreport.MinSpeedup, loadreport.SlowTransferDuration)
		peerCount, fasterCount := 0, 0
		for _, peer := range p.edges {
			if peer == e || peer.health.isUnreachable || peer.report.ViewerCount < minViewerCount {
				continue
			}
			peerCount++
			isFaster := func(shield string, limit time.Duration) bool {
				return loadreport.FindLongestTransfer(peer.report.Transfers, shield, peer.sampleTime-startTime) < min(maxDuration, max(limit, 2*peer.health.usualTransferDuration))
			}
			hasHealthyShield := isFaster("", healthyShieldDuration) || slices.ContainsFunc(peer.report.Transfers, func(transfer loadreport.Transfer) bool {
				return transfer.Age <= peer.sampleTime-startTime && isFaster(transfer.Shield, healthyShieldDuration)
			})
			if !peer.report.HasSlowFetches && (hasHealthyShield && isFaster("", unaffectedDuration) || comparesOneShield && isFaster(slow.Shield, healthyShieldDuration)) {
				fasterCount++
			}
		}
		return 2*fasterCount > peerCount
	})
}
