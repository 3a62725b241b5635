package dashboard

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/cache"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations"
	"github.com/bolero-sports/spillway/internal/operations/overview"
	"github.com/bolero-sports/spillway/internal/origin"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

// simulation produces the statuses of 3 shields and 3 steering nodes per region. Every second, each shield makes
// 2 fetches for 100 requests, and each edge starts 100 viewers, of whom 90 take 120 ms and 10 take 450 ms.
type simulation struct {
	regions     []config.Region
	handler     *pageHandler
	pollCount   int
	viewerCount int
	// These, if not nil, inject faults.
	editEdge     func(*placement.EdgeStatus)
	editSteering func(nodeName string, status *steering.Status)
	editStatus   func(*operations.NodeStatus)
}

func newSimulation(regionCount, edgesPerRegion int) *simulation {
	s := &simulation{handler: newPageHandler(), viewerCount: 1000}
	for regionIndex := range regionCount {
		region := config.Region{Name: fmt.Sprint("region-", regionIndex+1), Edges: make([]config.EdgeNode, edgesPerRegion)}
		for index := range region.Edges {
			region.Edges[index].Name = fmt.Sprint(region.Name, "-edge-", index+1)
		}
		s.regions = append(s.regions, region)
	}
	return s
}

func (s *simulation) newGroup(player string) qoe.Group {
	watchMilliseconds := int64(s.viewerCount/2) * qoe.Window.Milliseconds()
	group := qoe.Group{Key: qoe.Key{Channel: "final", Player: player}, Summary: qoe.Summary{ViewerCount: s.viewerCount / 2, Totals: qoe.Totals{
		WatchMilliseconds: watchMilliseconds, StallMilliseconds: watchMilliseconds / 5000, PlayedKilobits: 5 * watchMilliseconds,
		LiveMilliseconds: watchMilliseconds, LagIntegral: 4000 * watchMilliseconds,
	}}}
	for index := range 50 * int(qoe.Window.Seconds()) {
		group.StartTimes.Observe(time.Duration(120+330*(index%10/9)) * time.Millisecond)
	}
	return group
}

func (s *simulation) newSteeringStatus(region *config.Region, nodeName string) steering.Status {
	var status steering.Status
	demand, groups := int64(s.viewerCount)*6e6, []qoe.Group{s.newGroup("native"), s.newGroup("hls")}
	for index, entry := range region.Edges {
		edge := placement.EdgeStatus{
			State: placement.EdgeActive, Load: demand + int64(index%7)*demand/70, Bound: demand * 115 / 100,
			Report: loadreport.Report{
				Name: entry.Name, Incarnation: 1, HasPlayback: true, Capacity: 25e9, Demand: demand, Egress: demand * 9 / 10, RepairShare: 0.04,
				ViewerCount: s.viewerCount, MaxViewers: 6250, RenditionViewerCounts: [16]int{5, 5, 10, 20, 60}, Playback: []qoe.Group{groups[0], groups[1]},
			},
		}
		if s.editEdge != nil {
			s.editEdge(&edge)
		}
		status.Edges = append(status.Edges, edge)
	}
	status.Algorithm = config.AlgorithmBoundedRings
	status.Audience.Channels = []steering.ChannelStatus{{Name: "final", NewestAge: 1200 * time.Millisecond, TargetDuration: 2 * time.Second}}
	if s.editSteering != nil {
		s.editSteering(nodeName, &status)
	}
	status.Audience.Playback = steering.SummarizePlayback(status.Edges)
	return status
}

func (s *simulation) listStatuses() (statuses []operations.NodeStatus) {
	addStatus := func(role pki.Role, region, name string, details any) {
		encoded, _ := json.Marshal(details)
		status := operations.NodeStatus{Status: node.Status{Name: name, Role: role, Region: region, IsReady: true, Details: encoded, StartTime: time.Unix(1, 0)}}
		if s.editStatus != nil {
			s.editStatus(&status)
		}
		statuses = append(statuses, status)
	}
	for index, name := range []string{"origin-1", "origin-2", "<b>origin-3"} {
		addStatus(pki.RoleOrigin, "", name, origin.Status{HasQuorum: true, Status: replica.Status{Phase: replica.PhaseActive, IsLeader: index == 0}})
	}
	shield := relay.Report{LiveCache: cache.Statistics{LoadCount: uint64(2 * s.pollCount), MergedCount: uint64(98 * s.pollCount)}}
	for _, region := range s.regions {
		for index := range 3 {
			steeringName := fmt.Sprint(region.Name, "-steering-", index+1)
			addStatus(pki.RoleShield, region.Name, fmt.Sprint(region.Name, "-shield-", index+1), shield)
			addStatus(pki.RoleSteering, region.Name, steeringName, s.newSteeringStatus(&region, steeringName))
		}
	}
	return statuses
}

func (s *simulation) addStatuses(statuses []operations.NodeStatus) {
	var nodes []overview.Node
	for _, status := range statuses {
		status.DecodeDetails()
		nodes = append(nodes, overview.Node{NodeStatus: status})
	}
	s.pollCount++
	s.handler.addOverview(time.Unix(1.8e9, 0).Add(time.Duration(s.pollCount)*pollInterval), overview.Build(s.regions, nodes), nil)
}

// runPoll adds one poll, and returns the view of the deployment.
func (s *simulation) runPoll() *view {
	s.addStatuses(s.listStatuses())
	built, _ := s.handler.monitor.buildView(scopeKey{})
	return built
}

func makeUnreachable(status *operations.NodeStatus) {
	*status = operations.NodeStatus{Status: node.Status{Name: status.Name, Role: status.Role, Region: status.Region}, Error: "connection refused"}
}

func (s *simulation) stopEdges(names ...string) {
	stopPollCount := s.pollCount
	s.editEdge = func(edge *placement.EdgeStatus) {
		if slices.Contains(names, edge.Name) {
			edge.State, edge.ReportAge = placement.EdgeUnreachable, time.Duration(s.pollCount-stopPollCount)*pollInterval
		}
	}
}

func (s *simulation) addChannel(name string, newestAge time.Duration) {
	s.editSteering = func(_ string, status *steering.Status) {
		status.Audience.Channels = append(status.Audience.Channels, steering.ChannelStatus{Name: name, NewestAge: newestAge, TargetDuration: 2 * time.Second})
	}
}

// refuseViewers gives each steering node totals.
func (s *simulation) refuseViewers(totals qoe.Totals) {
	s.editSteering = func(_ string, status *steering.Status) {
		status.Audience.Joins = []qoe.Group{{Key: qoe.Key{Channel: "final", Player: "native"}, Summary: qoe.Summary{Totals: totals}}}
	}
}

func (s *simulation) makeOriginWait() {
	s.editStatus = func(status *operations.NodeStatus) {
		if status.Name == "origin-1" || status.Region == "region-3" {
			makeUnreachable(status)
		} else if status.Role == pki.RoleOrigin {
			status.IsReady, status.NotReadyReason = false, "publishing is down, waiting for origin-1: start it, or run `spillway recover --without origin-1`"
			status.Details, _ = json.Marshal(origin.Status{WaitingFor: []string{"origin-1"}})
		}
	}
}
