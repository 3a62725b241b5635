package placement

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// Summary is a steering node's view of its region. Nodes of other regions place
// viewers from it, and a restarted node of the same region starts from it.
type Summary struct {
	// Edges lists the edges that have reported and receive viewers.
	Edges []EdgeSummary `json:"edges"`
	// SpillingNodeCount is the number of nodes of other regions that place viewers
	// in this one, or are about to. They divide its room among them.
	SpillingNodeCount int `json:"spilling_node_count"`
	// HeartbeatAge and TimelinePosition describe the node's own timeline, if HasSteadyFeed is set.
	HasSteadyFeed    bool          `json:"has_steady_stream,omitempty"`
	HeartbeatAge     time.Duration `json:"heartbeat_age,omitempty"`
	TimelinePosition uint64        `json:"timeline_position,omitempty"`
	// IsCutOff is set if the region has lost its upstream regions, and so does not know whether the stream continues.
	IsCutOff bool `json:"is_cut_off,omitempty"`
	// MayHaveLostEdge is set while no viewer may be rebalanced away from the region.
	MayHaveLostEdge bool `json:"may_have_lost_edge,omitempty"`
}

// EdgeSummary is an edge's last report and what was placed on it since.
type EdgeSummary struct {
	Report loadreport.Report `json:"report"`
	// Age is the time since the report was taken.
	Age time.Duration `json:"age"`
	// PendingCount is in viewers, and PendingWeight in multiples of the mean demand.
	PendingCount  float64 `json:"pending_count"`
	PendingWeight float64 `json:"pending_weight"`
}

// Summarize returns the summary of the local region, without SpillingNodeCount.
func (p *Placer) Summarize(now time.Duration) Summary {
	p.refreshLocal(now)
	summary := Summary{
		HasSteadyFeed: p.feed.hasHadFeedFor(minSteadyDuration), HeartbeatAge: now - p.feed.heartbeatTime,
		TimelinePosition: p.feed.position, MayHaveLostEdge: p.local.isRebalancingHeld(now), IsCutOff: p.progress.isCutOff,
	}
	for _, e := range p.local.edges {
		if e.hasReport && e.state.isUsable() {
			report := e.report
			report.HomeRegions, report.TicketKeyIDs, report.Transfers, report.Playback, report.HasPlayback = nil, nil, nil, nil, false
			summary.Edges = append(summary.Edges, EdgeSummary{
				Report:        report,
				Age:           now - e.sampleTime,
				PendingCount:  e.foreignPending.count + p.local.pendingScale*e.pending.total.count,
				PendingWeight: e.foreignPending.weight + p.local.pendingScale*e.pending.total.weight,
			})
		}
	}
	return summary
}

// HandleSiblingSummary takes, from another node of the local region, the edges that have not reported here yet.
func (p *Placer) HandleSiblingSummary(now time.Duration, summary *Summary) {
	p.local.applySummary(now, summary, func(e *edge) bool { return !e.hasReport })
	p.refreshLocal(now)
}

// applySummary copies the valid entries whose edge passes filter, and returns the IDs of all valid entries.
func (p *pool) applySummary(now time.Duration, summary *Summary, filter func(*edge) bool) map[wire.EdgeID]bool {
	isListed := make(map[wire.EdgeID]bool, len(summary.Edges))
	for i := range summary.Edges {
		entry := &summary.Edges[i]
		if entry.Report.Validate() != nil {
			continue
		}
		e := p.findOrAddEdge(now, &entry.Report)
		if e == nil {
			continue
		}
		isListed[e.candidate.ID] = true
		if filter(e) {
			e.setReport(now, now-entry.Age, &entry.Report)
			e.foreignPending = placements{count: entry.PendingCount, weight: entry.PendingWeight}
		}
	}
	return isListed
}
