package placement_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/departure"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

// The simulation runs real Placers against model viewers, and model edges with the real ledger and departure policy, in steps of simulationStep.
const (
	simulationStep    = 10 * time.Millisecond
	heartbeatInterval = 250 * time.Millisecond
	megabit           = 1_000_000
	floorRate         = megabit / 2
	meanDemand        = 6 * megabit
	// attachTimeout is how long a viewer waits for a silent edge before it tries the next candidate.
	attachTimeout = 300 * time.Millisecond
	// maxFailedTicketCount is how often a viewer asks steering again at once, after every candidate has failed.
	maxFailedTicketCount = 2
	maxReportDelay       = 50 * time.Millisecond
)

// viewerDemands is drawn from uniformly; its mean is meanDemand.
var viewerDemands = []int64{1 * megabit, 5 * megabit, 8 * megabit, 8 * megabit, 8 * megabit}

type simulatedViewer struct {
	request placement.Request
	// region is the one whose steering the viewer asks, and home the one that it lives in.
	region, home *simulatedRegion
	demand       int64
	joinTime     time.Duration

	edge                              *simulatedEdge
	session                           *admission.Session
	isMoving                          bool
	failedTicketCount, rebalanceCount int
}

type simulatedEdge struct {
	report  loadreport.Report
	region  *simulatedRegion
	viewers []*simulatedViewer
	// ledger is nil unless the simulation has moves.
	ledger    *admission.Ledger
	policy    departure.Policy
	isLeaving bool
	// roundTrips follows loadreport.Reporter.
	roundTrips [2]time.Duration

	isDead, dropsReports, isCutOffFromViewers, isCutOffFromStream bool
	reportDelay, extraRTT                                         time.Duration
	lastHeartbeatTime                                             time.Duration
	lastReply                                                     loadreport.Reply
}

type simulatedRegion struct {
	name  string
	index int
	edges []*simulatedEdge
	nodes []*placement.Placer
	// firstNodeShare is the fraction of joins that go to the first node on top of its even share.
	firstNodeShare       float64
	isDown, isRestricted bool
	// isCutOff separates the region's servers from all other servers.
	isCutOff          bool
	lastHeartbeatTime time.Duration
	// spillTimes holds the last summary request of each spilling node.
	spillTimes map[*placement.Placer]time.Duration
}

type simulation struct {
	now      time.Duration
	random   *rand.Rand
	settings config.SteeringSettings
	events   map[time.Duration][]func()
	regions  []*simulatedRegion
	edges    map[wire.EdgeID]*simulatedEdge
	// hasMoves makes edges ask their viewers to leave or to rebalance.
	hasMoves, isOriginDown bool
	moves                  []simulatedMove

	maxLoadRatio                      float64
	maxJoinTime                       time.Duration
	refusalCount, missedAttachCount   int
	requestCount, summaryRequestCount int
}

// runOnSeeds runs test on several seeds, so that its result does not depend on one.
func runOnSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	t.Helper()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			test(t, seed+1)
		})
	}
}

func newSimulation(seed uint64, modify ...func(*config.SteeringSettings)) *simulation {
	s := &simulation{
		random:   rand.New(rand.NewPCG(seed, 0)),
		settings: config.NewDefault().Steering,
		events:   map[time.Duration][]func(){},
		edges:    map[wire.EdgeID]*simulatedEdge{},
	}
	for _, apply := range modify {
		apply(&s.settings)
	}
	s.repeatEvent(250*time.Millisecond, s.sampleLoadRatio)
	return s
}

func (s *simulation) scheduleEvent(delay time.Duration, event func()) {
	at := s.now + max(delay.Round(simulationStep), simulationStep)
	s.events[at] = append(s.events[at], event)
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

// repeatEvent runs event every interval, at a random phase.
func (s *simulation) repeatEvent(interval time.Duration, event func()) {
	var run func()
	run = func() { event(); s.scheduleEvent(interval, run) }
	s.scheduleEvent(s.drawDuration(interval), run)
}

func (s *simulation) runFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.now += simulationStep
		for _, event := range s.events[s.now] {
			event()
		}
		delete(s.events, s.now)
	}
}

// addRegion adds nodeCount steering nodes and one edge per capacity, in Mbit/s.
// The RTT between two regions is 20 ms times the difference of their indexes, and grows slowly from 60 ms.
func (s *simulation) addRegion(nodeCount int, capacities ...int64) *simulatedRegion {
	region := &simulatedRegion{name: fmt.Sprint("region-", len(s.regions)), index: len(s.regions), spillTimes: map[*placement.Placer]time.Duration{}}
	s.repeatEvent(heartbeatInterval, func() {
		if s.hasFeed(region) {
			region.lastHeartbeatTime = s.now
		}
	})
	s.regions = append(s.regions, region)
	for _, capacity := range capacities {
		s.addEdge(region, capacity)
	}
	region.nodes = make([]*placement.Placer, nodeCount)
	for index := range nodeCount {
		s.restartNode(region, index)
		s.repeatEvent(placement.TickInterval, func() { s.tickNode(region, region.nodes[index]) })
	}
	for _, other := range s.regions {
		for _, node := range other.nodes {
			node.SetRemoteRegions(s.listOtherRegions(other))
		}
	}
	return region
}

func (s *simulation) hasFeed(region *simulatedRegion) bool {
	return !s.isOriginDown && !region.isCutOff
}

func (s *simulation) listOtherRegions(region *simulatedRegion) (regions []placement.Region) {
	for _, other := range s.regions {
		if other != region {
			regions = append(regions, placement.Region{Name: other.name, IsUpstream: other.index < 3, IsRestricted: other.isRestricted})
		}
	}
	return regions
}

func (s *simulation) restartNode(region *simulatedRegion, index int) {
	node := placement.NewPlacer(placement.Settings{SteeringSettings: s.settings, NodeCount: len(region.nodes)}, s.random.Uint64())
	var configured []loadreport.Report
	for _, edge := range region.edges {
		report := &edge.report
		configured = append(configured, loadreport.Report{Name: report.Name, Address: report.Address, Capacity: report.Capacity, MaxViewers: report.MaxViewers})
	}
	node.SetConfiguredEdges(s.now, configured)
	node.SetRemoteRegions(s.listOtherRegions(region))
	region.nodes[index] = node
}

func (s *simulation) addEdge(region *simulatedRegion, capacity int64) *simulatedEdge {
	edge := &simulatedEdge{region: region, lastHeartbeatTime: s.now, reportDelay: s.drawDuration(maxReportDelay), report: loadreport.Report{
		Name: fmt.Sprint("edge-", len(s.edges)), Address: netip.MustParseAddrPort("192.0.2.1:443"),
		Capacity: capacity * megabit, MaxViewers: int(capacity * megabit / floorRate), MeanDemand: meanDemand,
	}}
	region.edges, s.edges[wire.ComputeEdgeID(edge.report.Name)] = append(region.edges, edge), edge
	s.scheduleEvent(0, func() { s.sendReport(edge) })
	s.repeatEvent(loadreport.Interval, func() { s.sendReport(edge) })
	s.repeatEvent(heartbeatInterval, func() {
		if !edge.isCutOffFromStream && s.hasFeed(region) {
			edge.lastHeartbeatTime = s.now
		}
	})
	if s.hasMoves {
		s.enableMoves(edge)
	}
	return edge
}

func (s *simulation) sendReport(edge *simulatedEdge) {
	if edge.isDead || edge.dropsReports {
		return
	}
	// Two reports in one step must differ in Uptime, as they do on a real clock.
	edge.report.Uptime = max(s.now, edge.report.Uptime+1)
	report := edge.report
	report.HeartbeatAge = s.now - edge.lastHeartbeatTime
	if edge.ledger != nil {
		report.HomeRegions = departure.ListHomeRegions(edge.ledger, wire.ComputeRegionID(edge.region.name))
	}
	report.Networks = s.measureNetworks(edge)
	report.RenditionViewerCounts = [16]int{1, 1, 1, 1, 4}
	report.RoundTrip = min(edge.roundTrips[0], edge.roundTrips[1])
	s.scheduleEvent(edge.reportDelay, func() {
		edge.roundTrips = [2]time.Duration{edge.roundTrips[1], s.now - report.Uptime}
		for _, node := range edge.region.nodes {
			s.passHeartbeat(edge.region, node)
			reply, err := node.HandleReport(s.now, &report)
			if err != nil {
				panic(err)
			}
			edge.lastReply = reply
			s.handleReply(edge, &report, reply)
		}
	})
}

// measureNetworks models network 0 as fixed links and network 1 as lossy mobile links.
func (s *simulation) measureNetworks(edge *simulatedEdge) []loadreport.NetworkQuality {
	networks := []loadreport.NetworkQuality{{Network: 0}, {Network: 1}}
	for _, viewer := range edge.viewers {
		networks[viewer.request.Network].ViewerCount++
	}
	networks[0].RTT = 15*time.Millisecond + s.drawDuration(10*time.Millisecond) + edge.extraRTT
	networks[1].RTT = 45*time.Millisecond + s.drawDuration(20*time.Millisecond) + edge.extraRTT
	networks[1].Loss = 0.04 + 0.02*s.random.Float64()
	return networks
}

func (s *simulation) passHeartbeat(region *simulatedRegion, node *placement.Placer) {
	node.HandleHeartbeat(s.now, s.now-region.lastHeartbeatTime, 0)
}

func (s *simulation) tickNode(region *simulatedRegion, node *placement.Placer) {
	if region.isDown {
		return
	}
	s.passHeartbeat(region, node)
	tasks := node.Tick(s.now)
	for _, name := range tasks.ProbeEdges {
		s.scheduleEvent(0, func() { node.HandleProbe(s.now, name, !s.edges[wire.ComputeEdgeID(name)].isDead) })
	}
	for _, other := range s.regions {
		if slices.Contains(tasks.ProbeRegions, other.name) {
			delay, rtt := 3*time.Second, time.Duration(0)
			if !other.isDown && !other.isCutOff && !region.isCutOff {
				delay, rtt = getRTT(region, other), getRTT(region, other)
			}
			s.scheduleEvent(delay, func() { node.HandleDistance(s.now, other.name, rtt) })
		}
	}
	for _, request := range tasks.FetchSummaries {
		for _, other := range s.regions {
			if other.name == request.Region {
				s.fetchSummary(region, node, other, request.IsSpilling)
			}
		}
	}
}

func (s *simulation) fetchSummary(region *simulatedRegion, node *placement.Placer, other *simulatedRegion, isSpilling bool) {
	s.summaryRequestCount++
	if other.isDown || other.isCutOff || region.isCutOff {
		s.scheduleEvent(3*time.Second, func() { node.HandleSummaryFailure(s.now, other.name) })
		return
	}
	if isSpilling {
		other.spillTimes[node] = s.now
	}
	s.passHeartbeat(other, other.nodes[0])
	other.nodes[max(slices.Index(region.nodes, node), 0)%len(other.nodes)].HandleSummaryRequest(s.now, region.name)
	summary := other.nodes[0].Summarize(s.now)
	for _, requestTime := range other.spillTimes {
		if s.now-requestTime <= 3*time.Second {
			summary.SpillingNodeCount++
		}
	}
	rtt := getRTT(region, other)
	s.scheduleEvent(rtt, func() { node.HandleSummary(s.now, other.name, &summary, rtt) })
}

func getRTT(a, b *simulatedRegion) time.Duration {
	distance := max(a.index-b.index, b.index-a.index)
	return time.Duration(min(20*distance, 60+distance)) * time.Millisecond
}

// addViewers schedules count joins over duration, on channels that drawChannel names.
func (s *simulation) addViewers(region *simulatedRegion, count int, duration time.Duration, drawChannel func() string) {
	for range count {
		viewer := &simulatedViewer{region: region, home: region, demand: viewerDemands[s.random.IntN(len(viewerDemands))]}
		viewer.request = placement.Request{Channel: drawChannel(), Network: uint32(s.random.IntN(5) / 4)}
		s.scheduleEvent(s.drawDuration(duration), func() { viewer.joinTime = s.now; s.joinViewer(viewer) })
	}
}

func (s *simulation) runJoins(region *simulatedRegion, count int, duration time.Duration) {
	s.addViewers(region, count, duration, func() string { return "final" })
	s.runFor(duration + 4*time.Second)
}

// askSteering returns the decision of the viewer's region. If that is down, three others decide, and the nearest answers first.
func (s *simulation) askSteering(viewer *simulatedViewer) (candidates []wire.Candidate, retryAfter time.Duration) {
	regions := []*simulatedRegion{viewer.region}
	if viewer.region.isDown {
		others := slices.DeleteFunc(slices.Clone(s.regions), func(other *simulatedRegion) bool { return other.isDown })
		s.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		regions = others[:min(3, len(others))]
		slices.SortFunc(regions, func(a, b *simulatedRegion) int {
			return cmp.Compare(getRTT(b, viewer.region), getRTT(a, viewer.region))
		})
	}
	request := viewer.request
	request.ID = s.random.Uint64()
	for _, region := range regions {
		node := region.nodes[s.random.IntN(len(region.nodes))]
		if s.random.Float64() < region.firstNodeShare {
			node = region.nodes[0]
		}
		if region != viewer.region {
			request.HomeRegion, request.IsOutsider = viewer.region.name, region.isRestricted
		}
		s.requestCount++
		decision := node.Place(s.now, &request)
		candidates, retryAfter = decision.AppendCandidates(nil, netip.Addr{}), decision.RetryAfter
	}
	return candidates, retryAfter
}

func (s *simulation) joinViewer(viewer *simulatedViewer) {
	candidates, retryAfter := s.askSteering(viewer)
	switch {
	case len(candidates) > 0:
		s.attachViewer(viewer, candidates, 0)
	case viewer.request.Reason == wire.ReasonRebalance:
		viewer.isMoving = false
	default:
		s.refusalCount++
		s.scheduleEvent(retryAfter, func() { s.joinViewer(viewer) })
	}
}

func (s *simulation) attachViewer(viewer *simulatedViewer, candidates []wire.Candidate, delay time.Duration) {
	if len(candidates) == 0 && viewer.edge != nil {
		viewer.isMoving = false // It keeps its edge, which asks again.
		return
	}
	if len(candidates) == 0 && s.hasMoves && viewer.failedTicketCount < maxFailedTicketCount {
		viewer.failedTicketCount++
		s.joinViewer(viewer)
		return
	}
	if len(candidates) == 0 {
		s.refusalCount++
		s.scheduleEvent(time.Second+s.drawDuration(time.Second), func() { s.joinViewer(viewer) })
		return
	}
	s.scheduleEvent(delay+20*time.Millisecond+s.drawDuration(60*time.Millisecond), func() {
		edge := s.edges[candidates[0].ID]
		if edge.isDead || edge.isCutOffFromViewers {
			s.missedAttachCount++
			s.attachViewer(viewer, candidates[1:], attachTimeout)
			return
		}
		edge.report.ArrivalCount++
		if edge.isLeaving || len(edge.viewers) >= edge.report.MaxViewers || edge.report.FloorLoad+floorRate > cmp.Or(edge.report.FloorCapacity, edge.report.Capacity) ||
			!s.openSession(viewer, edge) {
			s.attachViewer(viewer, candidates[1:], 0)
			return
		}
		edge.setViewers(append(edge.viewers, viewer), edge.report.Demand+viewer.demand)
		s.maxJoinTime = max(s.maxJoinTime, s.now-viewer.joinTime)
	})
}

func (e *simulatedEdge) setViewers(viewers []*simulatedViewer, demand int64) {
	e.viewers = viewers
	e.report.ViewerCount, e.report.Demand, e.report.FloorLoad = len(viewers), demand, int64(len(viewers))*floorRate
}

// killEdge sends the edge's viewers to the steering of region, after their failure detection.
func (s *simulation) killEdge(edge *simulatedEdge, region *simulatedRegion) {
	for _, viewer := range edge.viewers {
		if viewer.region != region {
			viewer.request.HomeRegion = viewer.region.name
		}
		viewer.region, viewer.joinTime = region, s.now
		viewer.edge, viewer.isMoving, viewer.request.Reason = nil, true, wire.ReasonFailover
		viewer.request.Excluded = []wire.EdgeID{wire.ComputeEdgeID(edge.report.Name)}
		s.scheduleEvent(700*time.Millisecond+s.drawDuration(time.Second), func() { s.joinViewer(viewer) })
	}
	edge.isDead = true
	edge.setViewers(nil, 0)
}

func (s *simulation) sampleLoadRatio() {
	for _, region := range s.regions {
		average := getUtilization(region.edges...)
		if average < 0.1 || countViewers(region.edges...) < 100*len(region.edges) {
			continue
		}
		for _, edge := range region.edges {
			if !edge.isDead {
				s.maxLoadRatio = max(s.maxLoadRatio, getUtilization(edge)/average)
			}
		}
	}
}

func getUtilization(edges ...*simulatedEdge) float64 {
	var demand, capacity int64
	for _, edge := range edges {
		if !edge.isDead {
			demand, capacity = demand+edge.report.Demand, capacity+edge.report.Capacity
		}
	}
	return float64(demand) / float64(max(capacity, 1))
}

func countViewers(edges ...*simulatedEdge) (count int) {
	for _, edge := range edges {
		count += len(edge.viewers)
	}
	return count
}
