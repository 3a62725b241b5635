package steering

import (
	"net/netip"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// yieldLifetime is how long a report's yieldable sessions count. It allows for one lost report.
const yieldLifetime = 2 * loadreport.Interval

// yieldTable holds the edges on which one subject has more sessions than it keeps when the edge is full.
// Placement counts those edges as full, so they are the last resort of every other subject's join.
type yieldTable struct {
	mutex sync.Mutex
	edges map[string]*yieldingEdge
}

type yieldingEdge struct {
	report             loadreport.Report
	count, pausedCount int
	reportTime         time.Time
}

func (e *yieldingEdge) canYieldTo(subject string) bool {
	holder := e.report.YieldingSubject
	return subject != holder && (e.pausedCount > 0 || auth.CanDisplacePlayingSession(subject, holder))
}

// recordReport takes a report that placement has accepted, which bounds the table.
func (t *yieldTable) recordReport(now time.Time, report *loadreport.Report) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if report.YieldableCount <= 0 || report.Draining {
		delete(t.edges, report.Name)
		return
	}
	if t.edges == nil {
		t.edges = map[string]*yieldingEdge{}
	}
	t.edges[report.Name] = &yieldingEdge{*report, report.YieldableCount, report.YieldablePausedCount, now}
}

// appendCandidates appends edges that would make room for subject, and counts the join on the first.
func (t *yieldTable) appendCandidates(now time.Time, candidates []wire.Candidate, subject string, viewer netip.Addr) []wire.Candidate {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, edge := range t.edges {
		switch {
		case len(candidates) == wire.MaxCandidateCount:
			return candidates
		case edge.count == 0 || now.Sub(edge.reportTime) > yieldLifetime:
			delete(t.edges, name)
		case edge.canYieldTo(subject):
			if len(candidates) == 0 {
				edge.count--
				edge.pausedCount--
			}
			candidates = append(candidates, wire.Candidate{
				ID: wire.ComputeEdgeID(name), Address: edge.report.SelectAddress(viewer), HTTPSHost: edge.report.HTTPSHost,
			})
		}
	}
	return candidates
}

// placeOnYieldingEdge follows a placeViewer that found no room, and reports whether the viewer has candidates now.
func (h *joinHandler) placeOnYieldingEdge(now time.Time, subject string) bool {
	if h.isOutsider {
		return false
	}
	h.candidates = h.server.yields.appendCandidates(now, h.candidates[:0], subject, h.ticket.Address)
	for _, candidate := range h.candidates {
		h.ticket.Candidates = append(h.ticket.Candidates, candidate.ID)
	}
	return len(h.candidates) > 0
}
