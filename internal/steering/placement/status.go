package placement

import (
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// Status is a snapshot of a Placer for operators.
type Status struct {
	Algorithm config.Algorithm `json:"algorithm"`
	Epsilon   float64          `json:"epsilon"`
	// Utilization is estimated demand over capacity, on the edges that receive viewers.
	Utilization float64 `json:"utilization"`
	// PendingScale is the number of the region's joins that one join at this node stands for.
	PendingScale float64 `json:"pending_scale"`
	// IsCutOff is set while the region has lost the feed and the other regions, and sends all viewers there.
	IsCutOff bool           `json:"is_cut_off,omitempty"`
	Edges    []EdgeStatus   `json:"edges"`
	Regions  []RegionStatus `json:"regions,omitempty"`
}

// EdgeStatus describes one local edge. Rates are in bit/s.
type EdgeStatus struct {
	// Report is the last one received, without Networks. Before the first, it holds the configured values.
	loadreport.Report
	State EdgeState `json:"state"`
	// Load is the reported demand plus unreported placements. Above Bound the edge gets no new viewers.
	Load  int64 `json:"load"`
	Bound int64 `json:"bound"`
	// ReportAge is the time since the last report arrived.
	ReportAge time.Duration `json:"report_age"`
	// AvoidedNetworkCount is the number of client networks for which the edge is worse than its peers.
	AvoidedNetworkCount int `json:"avoided_network_count"`
}

// RegionStatus describes another region with a current summary.
type RegionStatus struct {
	Name        string        `json:"name"`
	RTT         time.Duration `json:"rtt"`
	Utilization float64       `json:"utilization"`
}

// GetStatus returns the current estimates.
func (p *Placer) GetStatus(now time.Duration) Status {
	status := Status{Algorithm: p.settings.Algorithm, Epsilon: p.settings.Epsilon, PendingScale: p.local.pendingScale, IsCutOff: p.progress.isCutOff}
	if p.local.usable.capacity > 0 {
		status.Utilization = p.local.getUtilization(&p.local.usable)
	}
	bound := computeBound(status.Utilization, p.settings.Epsilon)
	for _, e := range p.local.edges {
		status.Edges = append(status.Edges, EdgeStatus{
			Report:    e.report,
			State:     e.state,
			Load:      int64(p.local.getLoad(e)),
			Bound:     int64(bound * e.capacity),
			ReportAge: now - e.receiveTime,
		})
	}
	for _, avoided := range p.local.quality.byNetwork {
		if avoided != nil {
			for _, e := range avoided.edges {
				status.Edges[e.index].AvoidedNetworkCount++
			}
		}
	}
	for _, r := range p.remotes {
		if r.wasAvailableAt(now) && r.pool.usable.capacity > 0 {
			status.Regions = append(status.Regions, RegionStatus{Name: r.Name, RTT: r.rtt, Utilization: r.pool.getUtilization(&r.pool.usable)})
		}
	}
	return status
}

// GetNodeAddress returns the mutual TLS address that the local edge called name has reported, or "".
func (p *Placer) GetNodeAddress(name string) string {
	if e := p.local.edgesByID[wire.ComputeEdgeID(name)]; e != nil {
		return e.report.NodeAddress
	}
	return ""
}

// CountEdges returns the number of edges in state.
func (s *Status) CountEdges(state EdgeState) int {
	count := 0
	for i := range s.Edges {
		if s.Edges[i].State == state {
			count++
		}
	}
	return count
}
