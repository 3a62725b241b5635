package overview

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

const (
	// EdgeUnknown is the state of an edge that no steering node describes.
	EdgeUnknown placement.EdgeState = "unknown"
	// EdgeDown is the state of an edge that neither reports nor answers steering's probes.
	EdgeDown placement.EdgeState = "down"
	// EdgeStopped is the state of an edge whose reports have ended during a drain.
	EdgeStopped placement.EdgeState = "stopped"
	// EdgeFenced is the state of an edge that runs, but does not hold its service address.
	EdgeFenced placement.EdgeState = "fenced"
	// EdgeInvalidCertificate is the state of an edge that can serve only UDP viewers.
	EdgeInvalidCertificate placement.EdgeState = "invalid viewer.crt"
)

// Node is a node's status.
type Node struct {
	operations.NodeStatus
	// IsDelayed marks a status from an earlier poll, whose successor is still in flight.
	IsDelayed bool
}

// Overview is the state of a deployment at one time.
type Overview struct {
	Audience
	Regions []Region
	// Nodes holds the origin replicas, shields and steering nodes.
	Nodes []Node
	// MissingViewerCount viewers of edges without a current report have not appeared on another.
	MissingViewerCount int
	// LostEdgeNames lists the edges with viewers that steering has recently lost. Their own statuses would show whether they still serve those.
	LostEdgeNames []string
	// namesWithoutRevocations covers only the nodes whose statuses Build was given.
	namesWithoutRevocations []string
	// movingCount viewers have lost their edge, and count neither on another nor as frozen.
	movingCount int
	// unresumedCount is the upper bound on the viewers of failed edges that have not resumed.
	unresumedCount int
	freeSlotCount  int
	// hadDetachedViewers covers all of qoe.Window, as the refusals do.
	hadDetachedViewers bool
	hasExpiringLoss    bool
}

// CountWaits counts the refusals after which a viewer waits. An app that an edge refuses tries its next one at once.
func (o *Overview) CountWaits() (count int64) {
	addGroups := func(groups []qoe.Group, isStock bool) {
		for index := range groups {
			if (groups[index].Player == wire.PlayerHLS.String()) == isStock {
				count += groups[index].RefusalCount
			}
		}
	}
	addGroups(o.Groups, true)
	for _, node := range o.Nodes {
		if node.Steering != nil {
			addGroups(node.Steering.Audience.Joins, false)
		}
	}
	return count
}

// Audience describes the viewers of a deployment or of a region.
type Audience struct {
	Scope
	Groups   []qoe.Group
	Channels []steering.ChannelStatus
	// unseenCount of the frozen viewers reach no node.
	unseenCount int
}

// Region is the state of one region, as its steering nodes know it.
type Region struct {
	Audience
	Name  string
	Edges []Edge
	// HasSteering is false if no steering node of the region responds.
	HasSteering bool
	// servesViewers is false for a region that has only origin replicas or shields.
	servesViewers bool
}

// Edge is the state of one edge. Its Scope is empty without a current report.
type Edge struct {
	Scope
	Status placement.EdgeStatus
}

// Build combines nodes into the state of regions. It needs the status of an edge only if steering has lost it.
func Build(regions []config.Region, nodes []Node) *Overview {
	overview := &Overview{Nodes: slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return node.Role == pki.RoleEdge })}
	overview.namesWithoutRevocations = listNodesWithoutRevocations(nodes)
	servedCounts := map[string]int{}
	for _, node := range nodes {
		if node.Edge != nil {
			servedCounts[node.Name] = qoe.SumGroups(node.Edge.Playback).ViewerCount
		}
	}
	steeringByRegion := map[string][]*Node{}
	for index := range overview.Nodes {
		if node := &overview.Nodes[index]; node.Steering != nil {
			steeringByRegion[node.Region] = append(steeringByRegion[node.Region], node)
		}
	}
	var account audienceAccount
	for index := range regions {
		steeringNodes := steeringByRegion[regions[index].Name]
		source := &steering.Status{}
		if len(steeringNodes) > 0 {
			source = slices.MaxFunc(steeringNodes, compareSteering).Steering
		}
		if len(steeringNodes)+len(regions[index].Edges) > 0 {
			account.addStatus(regions[index].Name, &source.Audience)
		}
		edges := overview.accountForEdges(&account, &regions[index], source.Edges, servedCounts)
		region := buildRegion(&regions[index], steeringNodes, edges, source.Audience.Playback)
		overview.Regions = append(overview.Regions, region)
		overview.addScope(&region.Scope)
		overview.Groups = append(overview.Groups, region.Groups...)
		overview.Channels = append(overview.Channels, region.Channels...)
	}
	overview.mergeLists()
	overview.applyAccount(&account)
	return overview
}

// accountForEdges adds the viewers of failed and stopped edges to account. servedCounts holds the viewers of each edge that
// has answered for itself. The result is edges with EdgeStopped, and without the stopped ones that region does not list.
func (o *Overview) accountForEdges(account *audienceAccount, region *config.Region, edges []placement.EdgeStatus, servedCounts map[string]int) []placement.EdgeStatus {
	edges = slices.Clone(edges)
	for index := range edges {
		edge := &edges[index]
		if steering.HasCurrentReport(edge) {
			continue
		}
		viewerCount := qoe.SumGroups(edge.Playback).ViewerCount
		// A draining edge fails every probe, so only its reports show that it runs.
		hasStopped := edge.Draining && edge.HasPlayback
		if !hasStopped && edge.State != placement.EdgeUnreachable {
			o.MissingViewerCount += viewerCount
			continue
		}
		servedCount, isRunning := servedCounts[edge.Name]
		o.MissingViewerCount += servedCount
		account.addLoss(region.Name, edge.ReportAge, viewerCount-servedCount, !hasStopped)
		if viewerCount > 0 && edge.ReportAge <= steering.MaxAudienceLogDuration || isRunning {
			o.LostEdgeNames = append(o.LostEdgeNames, edge.Name)
		}
		if hasStopped && !isRunning {
			edge.State = EdgeStopped
		}
	}
	return slices.DeleteFunc(edges, func(edge placement.EdgeStatus) bool {
		return edge.State == EdgeStopped && !slices.ContainsFunc(region.Edges, func(entry config.EdgeNode) bool { return entry.Name == edge.Name })
	})
}

func buildRegion(configured *config.Region, steeringNodes []*Node, edges []placement.EdgeStatus, playback []qoe.Group) Region {
	region := Region{Name: configured.Name, HasSteering: len(steeringNodes) > 0, servesViewers: len(configured.Steering)+len(configured.Edges) > 0}
	region.Groups = slices.Clone(playback)
	for _, node := range steeringNodes {
		for _, group := range node.Steering.Audience.Joins {
			// A refused viewer that has lost its edge counts as frozen, and so not as waiting.
			group.RetryMilliseconds = max(group.RetryMilliseconds-group.DetachedMilliseconds, 0)
			region.Add(&group.Summary)
			region.Groups = append(region.Groups, group)
		}
		region.Channels = append(region.Channels, node.Steering.Audience.Channels...)
	}
	for _, entry := range configured.Edges {
		if !slices.ContainsFunc(edges, func(edge placement.EdgeStatus) bool { return edge.Name == entry.Name }) {
			edges = append(edges, placement.EdgeStatus{State: EdgeUnknown})
			edges[len(edges)-1].Name = entry.Name
		}
	}
	region.Edges = make([]Edge, len(edges))
	for index := range edges {
		region.Edges[index] = Edge{Scope: newEdgeScope(&edges[index]), Status: edges[index]}
		region.addScope(&region.Edges[index].Scope)
	}
	region.mergeLists()
	return region
}

// compareSteering prefers the higher rank, and then the longer history.
func compareSteering(a, b *Node) int {
	return cmp.Or(cmp.Compare(rankSteering(a), rankSteering(b)), b.StartTime.Compare(a.StartTime))
}

// rankSteering prefers the node with the most current load reports, and then one that has just responded.
func rankSteering(node *Node) (rank int) {
	for index := range node.Steering.Edges {
		if steering.HasCurrentReport(&node.Steering.Edges[index]) {
			rank += 2
		}
	}
	if node.IsDelayed {
		rank--
	}
	return rank
}

// mergeLists adds up equal groups, and keeps the newest segment of each channel. The most watched come first.
func (a *Audience) mergeLists() {
	a.Groups = qoe.MergeGroups(a.Groups, qoe.MaxReportedGroupCount)
	slices.SortFunc(a.Channels, func(x, y steering.ChannelStatus) int {
		return cmp.Or(cmp.Compare(x.Name, y.Name), cmp.Compare(x.NewestAge, y.NewestAge))
	})
	a.Channels = slices.CompactFunc(a.Channels, func(x, y steering.ChannelStatus) bool { return x.Name == y.Name })
	viewerCounts := map[string]int{}
	for index := range a.Groups {
		viewerCounts[a.Groups[index].Channel] += a.Groups[index].ViewerCount
	}
	slices.SortStableFunc(a.Channels, func(x, y steering.ChannelStatus) int { return cmp.Compare(viewerCounts[y.Name], viewerCounts[x.Name]) })
}

// SumChannel adds up the groups of the channel called name.
func (a *Audience) SumChannel(name string) (sum qoe.Summary) {
	for index := range a.Groups {
		if a.Groups[index].Channel == name {
			sum.Add(&a.Groups[index].Summary)
		}
	}
	return sum
}

// IsOffAir reports whether the channel called name is known to be off air.
func (a *Audience) IsOffAir(name string) bool {
	return slices.ContainsFunc(a.Channels, func(channel steering.ChannelStatus) bool {
		return channel.Name == name && ClassifyChannel(channel) == ChannelOffAir
	})
}

// ChannelState says whether a channel's segments arrive.
type ChannelState string

// A channel is off air when its next segment is late by a whole segment duration, which empties viewers' buffers.
const (
	ChannelOnAir  ChannelState = "on air"
	ChannelOffAir ChannelState = "off air"
	ChannelEnded  ChannelState = "ended"
)

// ClassifyChannel returns the state of channel.
func ClassifyChannel(channel steering.ChannelStatus) ChannelState {
	switch {
	case channel.HasEnded:
		return ChannelEnded
	case channel.NewestAge > max(2*channel.TargetDuration, channel.TargetDuration+time.Second):
		return ChannelOffAir
	default:
		return ChannelOnAir
	}
}
