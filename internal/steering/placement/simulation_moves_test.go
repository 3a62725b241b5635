package placement_test

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/departure"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// simulatedMove is a viewer's change from a working edge to another.
type simulatedMove struct {
	time     time.Duration
	reason   wire.JoinReason
	from, to *simulatedEdge
	// isLimited is set if the new edge granted less than the viewer's demand.
	isLimited bool
}

// newFleet returns a simulation with moves, and one region of three steering nodes per list of edge capacities.
func newFleet(seed uint64, regions ...[]int64) *simulation {
	s := newSimulation(seed)
	s.hasMoves = true
	for _, capacities := range regions {
		s.addRegion(3, capacities...)
	}
	s.runFor(5*time.Second + time.Duration(len(regions))*time.Second/4)
	return s
}

func (s *simulation) getWallClock() time.Time { return time.Unix(1e9, 0).Add(s.now) }

func (s *simulation) enableMoves(edge *simulatedEdge) {
	edge.resetLedger()
	s.repeatEvent(admission.ObservationInterval, func() { s.updateDeparture(edge) })
	s.repeatEvent(2*time.Second, func() {
		for _, viewer := range edge.viewers {
			viewer.grantRendition()
			if isAsked := edge.ledger.TakeMoveRequest(viewer.session); edge.isLeaving {
				s.startMove(viewer, wire.ReasonLeave)
			} else if isAsked {
				s.startMove(viewer, wire.ReasonRebalance)
			}
		}
	})
}

func (e *simulatedEdge) resetLedger() {
	e.ledger = admission.NewLedger(float64(e.report.Capacity), 1<<30)
	e.report.FloorCapacity = int64(e.ledger.GetLoad().FloorCapacity)
}

func (v *simulatedViewer) grantRendition() {
	wireRates := []float64{floorRate, 1 * megabit, 2.5 * megabit, 5 * megabit, 8 * megabit}
	v.edge.ledger.Grant(v.session, wireRates[:slices.Index(wireRates, float64(v.demand))+1])
}

func (s *simulation) handleReply(edge *simulatedEdge, report *loadreport.Report, reply loadreport.Reply) {
	if edge.ledger != nil {
		edge.policy.HandleReply(s.getWallClock(), report, reply)
		edge.policy.RequestMoves(s.getWallClock(), &reply.Moves, edge.ledger)
		s.updateDeparture(edge)
	}
}

func (s *simulation) updateDeparture(edge *simulatedEdge) {
	decision := edge.policy.Update(s.getWallClock(), departure.Health{HeartbeatAge: s.now - edge.lastHeartbeatTime})
	if decision.ShouldReport {
		s.sendReport(edge)
	}
	if edge.isLeaving = decision.Cause != departure.CauseNone; edge.isLeaving && decision.HasChanged {
		for _, viewer := range edge.viewers {
			s.startMove(viewer, wire.ReasonLeave)
		}
	}
}

func (s *simulation) startMove(viewer *simulatedViewer, reason wire.JoinReason) {
	if viewer.isMoving || viewer.home.isDown && reason == wire.ReasonRebalance {
		return
	}
	request, edgeID := &viewer.request, wire.ComputeEdgeID(viewer.edge.report.Name)
	request.Reason, request.CurrentEdge, request.Excluded = reason, edgeID, nil
	if reason == wire.ReasonLeave {
		request.Excluded = []wire.EdgeID{edgeID}
	}
	viewer.isMoving, viewer.joinTime = true, s.now
	s.scheduleEvent(s.drawDuration(100*time.Millisecond), func() { s.joinViewer(viewer) })
}

// openSession attaches viewer to edge if the ledger admits it, and then detaches it from its previous edge.
func (s *simulation) openSession(viewer *simulatedViewer, edge *simulatedEdge) bool {
	if edge.ledger == nil {
		return true
	}
	previousEdge, previousSession, reason := viewer.edge, viewer.session, viewer.request.Reason
	holder := admission.NewViewer(&auth.Ticket{HomeRegion: wire.ComputeRegionID(viewer.home.name), IssuedAt: s.getWallClock(), Reason: reason}, admission.TransportUDP, s.getWallClock())
	session := edge.ledger.Open(admission.Request{Viewer: holder, Floor: floorRate, Demand: meanDemand})
	if session == nil {
		return false
	}
	if holder.IsRebalanced {
		viewer.rebalanceCount++
	}
	viewer.edge, viewer.session, viewer.isMoving = edge, session, false
	viewer.grantRendition()
	if previousEdge == nil {
		return true
	}
	s.moves = append(s.moves, simulatedMove{time: s.now, reason: reason, from: previousEdge, to: edge, isLimited: viewer.session.IsLimited()})
	previousEdge.ledger.Close(previousSession)
	index, lastIndex := slices.Index(previousEdge.viewers, viewer), len(previousEdge.viewers)-1
	previousEdge.viewers[index] = previousEdge.viewers[lastIndex]
	previousEdge.setViewers(previousEdge.viewers[:lastIndex], previousEdge.report.Demand-viewer.demand)
	return true
}

// failEdge kills edge. Its viewers ask their home regions.
func (s *simulation) failEdge(edge *simulatedEdge) {
	for _, viewer := range edge.viewers {
		viewer.edge, viewer.joinTime = nil, s.now
		viewer.request.Reason, viewer.request.Excluded = wire.ReasonFailover, []wire.EdgeID{wire.ComputeEdgeID(edge.report.Name)}
		if !viewer.isMoving {
			viewer.isMoving = true
			s.scheduleEvent(700*time.Millisecond+s.drawDuration(time.Second), func() { s.joinViewer(viewer) })
		}
	}
	edge.isDead = true
	edge.setViewers(nil, 0)
	edge.resetLedger()
}

func (s *simulation) failRegion(region *simulatedRegion) {
	region.isDown = true
	for _, edge := range region.edges {
		s.failEdge(edge)
	}
}

func (s *simulation) restartRegion(region *simulatedRegion) {
	region.isDown = false
	for index := range region.nodes {
		s.restartNode(region, index)
	}
	for _, edge := range region.edges {
		edge.isDead, edge.report.ArrivalCount = false, 0
		edge.report.Incarnation++
	}
}

// fleetState is a snapshot of all attached viewers.
type fleetState struct {
	viewerCount, maxRebalanceCount int
	// remoteRatio is the share outside their home regions, and bitrateRatio the grants over the demand.
	remoteRatio, bitrateRatio float64
	maxRegionUtilization      float64
}

func (s *simulation) measureFleet() (state fleetState) {
	var remoteCount, granted, demand float64
	for _, region := range s.regions {
		state.maxRegionUtilization = max(state.maxRegionUtilization, getUtilization(region.edges...))
		for _, edge := range region.edges {
			load := edge.ledger.GetLoad()
			state.viewerCount, granted, demand = state.viewerCount+len(edge.viewers), granted+load.Granted, demand+load.Demand
			for _, viewer := range edge.viewers {
				state.maxRebalanceCount = max(state.maxRebalanceCount, viewer.rebalanceCount)
				if viewer.home != region {
					remoteCount++
				}
			}
		}
	}
	state.remoteRatio, state.bitrateRatio = remoteCount/float64(state.viewerCount), granted/demand
	return state
}

func (s *simulation) countMoves(matches func(simulatedMove) bool) (count int) {
	for _, move := range s.moves {
		if matches(move) {
			count++
		}
	}
	return count
}

// fillRegion schedules the joins that bring an empty region to utilization.
func (s *simulation) fillRegion(region *simulatedRegion, utilization float64, duration time.Duration) (viewerCount int) {
	var capacity int64
	for _, edge := range region.edges {
		capacity += edge.report.Capacity
	}
	viewerCount = int(utilization * float64(capacity) / meanDemand)
	s.addViewers(region, viewerCount, duration, func() string { return "final" })
	return viewerCount
}

func (s *simulation) fillFleet(utilization float64) (viewerCount int) {
	for _, region := range s.regions {
		viewerCount += s.fillRegion(region, utilization, 6*time.Second)
	}
	s.runFor(12 * time.Second)
	return viewerCount
}
