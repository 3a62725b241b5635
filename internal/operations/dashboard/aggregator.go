package dashboard

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations"
	"github.com/bolero-sports/spillway/internal/origin"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

// aggregator turns successive polls into snapshots. It does no I/O.
type aggregator struct {
	history []sample
	// The maps hold only the nodes of the previous poll.
	counters map[counterKey]counterReading
	joins    map[string]edgeJoins
}

type counterKey struct{ nodeName, counterName string }

type counterReading struct {
	value     uint64
	startTime time.Time
	readTime  time.Time
}

// poll is the work in progress on one set of statuses.
type poll struct {
	previous *aggregator
	now      time.Time
	counters map[counterKey]counterReading
	joins    map[string]edgeJoins
	totals   sample
	snapshot snapshot
	// edgesByRegion holds the edges as seen by the first steering node of each region that responded.
	edgesByRegion map[string][]placement.EdgeStatus
}

// addPoll returns the snapshot after statuses, which come from every origin replica, shield and steering node.
func (a *aggregator) addPoll(regions []config.Region, statuses []operations.NodeStatus, now time.Time) snapshot {
	current := poll{
		previous: a, now: now, totals: sample{UnixMilliseconds: now.UnixMilli()},
		counters: map[counterKey]counterReading{}, joins: map[string]edgeJoins{}, edgesByRegion: map[string][]placement.EdgeStatus{},
	}
	for _, status := range statuses {
		current.addNode(status)
	}
	current.addEdges(regions)
	a.counters, a.joins = current.counters, current.joins
	a.history = append(a.history[max(0, len(a.history)-maxHistoryLength+1):], current.totals)
	current.snapshot.History = a.history
	return current.snapshot
}

func (p *poll) addNode(status operations.NodeStatus) {
	p.countNode(status.Role, status.Name, status.IsReady, status.GetState())
	switch status.Role {
	case pki.RoleOrigin:
		p.snapshot.Replicas = append(p.snapshot.Replicas, newReplicaView(status))
	case pki.RoleShield:
		if report, ok := operations.DecodeDetails[relay.Report](status.Status); ok {
			live, replay := report.LiveCache, report.ReplayCache
			fetchCount := live.LoadCount + replay.LoadCount
			requestCount := fetchCount + live.HitCount + live.MergedCount + replay.HitCount + replay.MergedCount
			p.totals.OriginFetchesPerSecond += p.computeRate(status, "fetches", fetchCount)
			p.totals.ShieldRequestsPerSecond += p.computeRate(status, "requests", requestCount)
		}
	default:
		if details, ok := operations.DecodeDetails[steering.Status](status.Status); ok {
			p.totals.RefusalsPerSecond += p.computeRate(status, "refusals", details.RefusalCount)
			if _, hasEdges := p.edgesByRegion[status.Region]; !hasEdges && status.IsReady {
				p.edgesByRegion[status.Region] = details.Edges
			}
		}
	}
}

func (p *poll) countNode(role pki.Role, name string, isReady bool, state string) {
	index := slices.IndexFunc(p.snapshot.Roles, func(view roleView) bool { return view.Role == string(role) })
	if index < 0 {
		index = len(p.snapshot.Roles)
		p.snapshot.Roles = append(p.snapshot.Roles, roleView{Role: string(role)})
	}
	p.snapshot.Roles[index].TotalCount++
	if isReady {
		p.snapshot.Roles[index].ReadyCount++
	} else if len(p.snapshot.Problems) < maxProblemCount {
		p.snapshot.Problems = append(p.snapshot.Problems, problemView{Name: name, State: state})
	}
}

// computeRate returns a counter's increase per second since the previous poll, or 0 if the node has restarted since.
func (p *poll) computeRate(status operations.NodeStatus, counterName string, value uint64) float64 {
	key := counterKey{status.Name, counterName}
	p.counters[key] = counterReading{value: value, startTime: status.StartTime, readTime: p.now}
	previous, wasRead := p.previous.counters[key]
	if !wasRead || !previous.startTime.Equal(status.StartTime) {
		return 0
	}
	return float64(value-previous.value) / p.now.Sub(previous.readTime).Seconds()
}

func (p *poll) addEdges(regions []config.Region) {
	var rates joinRates
	var repairEgress float64
	for _, region := range regions {
		view := regionView{Name: region.Name, Edges: []edgeView{}}
		for _, edge := range p.edgesByRegion[region.Name] {
			p.countNode(pki.RoleEdge, edge.Name, edge.State == placement.EdgeActive, string(edge.State))
			view.Edges = append(view.Edges, newEdgeView(&edge))
			if edge.State == placement.EdgeUnreachable {
				continue // Its last report is obsolete.
			}
			p.joins[edge.Name] = p.previous.joins[edge.Name].addReport(&edge.Report)
			rates.addRates(p.joins[edge.Name].rates)
			repairEgress += edge.RepairShare * float64(edge.Egress)
			p.totals.addEdge(&edge)
		}
		p.snapshot.Regions = append(p.snapshot.Regions, view)
	}
	p.totals.RepairShare = repairEgress / float64(max(p.totals.Egress, 1))
	if p.totals.JoinsPerSecond = rates.getTotal(); p.totals.JoinsPerSecond > 0 {
		p.totals.JoinTimeP50, p.totals.JoinTimeP99 = new(rates.estimateQuantile(0.5)), new(rates.estimateQuantile(0.99))
	}
}

func (s *sample) addEdge(edge *placement.EdgeStatus) {
	s.ViewerCount += edge.ViewerCount
	s.MaxViewers += edge.MaxViewers
	s.Egress += edge.Egress
	s.Demand += edge.Demand
	s.Capacity += edge.Capacity
	for index, viewerCount := range edge.RenditionViewerCounts {
		s.RenditionViewerCounts[index] += viewerCount
	}
}

func newEdgeView(edge *placement.EdgeStatus) edgeView {
	capacity := float32(max(edge.Capacity, 1))
	return edgeView{
		Name: edge.Name, State: edge.State, ViewerCount: edge.ViewerCount, MaxViewers: edge.MaxViewers, Capacity: edge.Capacity,
		Load: float32(edge.Load) / capacity, Bound: float32(edge.Bound) / capacity, Egress: float32(edge.Egress) / capacity,
		RepairShare: float32(edge.RepairShare),
	}
}

func newReplicaView(status operations.NodeStatus) replicaView {
	details, ok := operations.DecodeDetails[origin.Status](status.Status)
	view := replicaView{Name: status.Name, State: status.GetState()}
	if ok {
		view.State = operations.DescribeReplicaState(&details)
		view.Term, view.AppliedIndex, view.MissingFileCount = details.Term, details.AppliedIndex, details.MissingFileCount
	}
	return view
}
