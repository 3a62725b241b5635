package dashboard

import (
	"cmp"
	"slices"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations"
	"github.com/bolero-sports/spillway/internal/operations/overview"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/steering/subjects"
)

const (
	fullestEdgeCount = 5
	maxChannelCount  = 12
)

// view is the JSON document that a page draws. static/types.js repeats its shape.
type view struct {
	overview.Verdict
	Roles  []roleView `json:"roles"`
	Events []event    `json:"events"`

	// Region and Edge name the scope of the following fields. Both are empty for the deployment.
	Region string `json:"region"`
	Edge   string `json:"edge"`
	// History ends with the current sample.
	History  []sample      `json:"history"`
	Channels []channelView `json:"channels"`
	Groups   []groupView   `json:"groups"`
	// Edges holds the deployment's fullest edges, or all of a region's with the fullest first, or the one edge.
	Edges []edgeView `json:"edges"`
	// Regions is empty for an edge.
	Regions []regionView `json:"regions"`

	// The remaining fields always cover the deployment. ShieldRequests and OriginFetches are per second.
	Totals         historyTotals    `json:"totals"`
	Subjects       []subjects.Count `json:"subjects,omitempty"`
	Replicas       []replicaView    `json:"replicas"`
	ShieldRequests overview.Figure  `json:"shield_requests"`
	OriginFetches  overview.Figure  `json:"origin_fetches"`
}

type roleView struct {
	Role       string `json:"role"`
	ReadyCount int    `json:"ready"`
	TotalCount int    `json:"total"`
}

type channelView struct {
	Name            string                `json:"name"`
	State           overview.ChannelState `json:"state"`
	AgeMilliseconds int64                 `json:"age"`
}

type groupView struct {
	Channel string `json:"channel"`
	Player  string `json:"player"`
	overview.Figures
}

type edgeView struct {
	Name   string              `json:"name"`
	Region string              `json:"region"`
	State  placement.EdgeState `json:"state"`
	// Fullness is the higher of viewers and demand, and Bound the demand above which the edge gets no new viewers, as fractions of its limits.
	Fullness overview.Figure `json:"fullness"`
	Bound    overview.Figure `json:"bound"`
	// SessionCount includes HLS players that have left within the last few seconds.
	SessionCount int `json:"sessions"`
	sample
}

type regionView struct {
	Name   string `json:"name"`
	Latest sample `json:"latest"`
	Bars   []bar  `json:"bars"`
}

// bar is the part of an edge that the chart of its region needs.
type bar struct {
	State    placement.EdgeState `json:"state"`
	Fullness overview.Figure     `json:"fullness"`
	// Frozen is the fraction of the edge's viewers that are frozen.
	Frozen overview.Figure `json:"frozen"`
}

type replicaView struct {
	Name string `json:"name"`
	// State is "leader", "follower", "no quorum", "recovering" or "unreachable".
	State            string `json:"state"`
	Term             uint64 `json:"term"`
	AppliedIndex     uint64 `json:"applied_index"`
	MissingFileCount int    `json:"missing_files"`
}

// buildView returns the view of the scope key, or false if the deployment has no such region or edge.
func (m *monitor) buildView(key scopeKey) (*view, bool) {
	history, isKnown := m.histories[key]
	if !isKnown {
		return nil, false
	}
	built := &view{
		Verdict: m.verdict, Events: m.events.listEvents(), Region: key.region, Edge: key.edge, History: history, Totals: m.sumPeriods(),
		Channels: []channelView{}, Groups: []groupView{}, Edges: []edgeView{}, Regions: []regionView{}, Subjects: m.latest.ListTopSubjects(),
	}
	built.ShieldRequests, built.OriginFetches = m.shields.computeRates()
	built.addNodes(m.latest)
	audience := &m.latest.Audience
	for index := range m.latest.Regions {
		region := &m.latest.Regions[index]
		if key.region == region.Name {
			audience = &region.Audience
		}
		if key.region == "" || key.region == region.Name {
			m.addRegion(built, region)
		}
	}
	built.addAudience(audience)
	// An edge without a report sorts last, because its fullness is NaN.
	slices.SortStableFunc(built.Edges, func(a, b edgeView) int { return cmp.Compare(b.Fullness, a.Fullness) })
	if key.region == "" {
		built.Edges = built.Edges[:min(len(built.Edges), fullestEdgeCount)]
	}
	return built, true
}

func (m *monitor) getLatestSample(key scopeKey) sample {
	history := m.histories[key]
	return history[len(history)-1]
}

func (m *monitor) addRegion(built *view, region *overview.Region) {
	added := regionView{Name: region.Name, Latest: m.getLatestSample(scopeKey{region: region.Name}), Bars: []bar{}}
	for index := range region.Edges {
		edge := &region.Edges[index]
		if built.Edge != "" && built.Edge != edge.Status.Name {
			continue
		}
		added.Bars = append(added.Bars, bar{edge.GetState(), edge.GetFullness(), overview.Divide(float64(edge.FrozenCount), float64(edge.ViewerCount))})
		built.Edges = append(built.Edges, edgeView{
			Name: edge.Status.Name, Region: region.Name, State: edge.GetState(), Fullness: edge.GetFullness(), SessionCount: edge.Status.ViewerCount,
			Bound: overview.Divide(float64(edge.Status.Bound), float64(edge.Capacity)), sample: m.getLatestSample(scopeKey{region.Name, edge.Status.Name}),
		})
	}
	if built.Edge == "" {
		built.Regions = append(built.Regions, added)
	}
}

func (v *view) addAudience(audience *overview.Audience) {
	for _, channel := range audience.Channels[:min(len(audience.Channels), maxChannelCount)] {
		v.Channels = append(v.Channels, channelView{channel.Name, overview.ClassifyChannel(channel), channel.NewestAge.Milliseconds()})
	}
	for index := range audience.Groups {
		if group := &audience.Groups[index]; v.Edge == "" {
			v.Groups = append(v.Groups, groupView{group.Channel, group.Player, overview.ComputeFigures(&group.Summary, audience.IsUnknown())})
		}
	}
}

func (v *view) addNodes(latest *overview.Overview) {
	for _, node := range latest.ListNodeStates() {
		index := slices.IndexFunc(v.Roles, func(role roleView) bool { return role.Role == string(node.Role) })
		if index < 0 {
			index, v.Roles = len(v.Roles), append(v.Roles, roleView{Role: string(node.Role)})
		}
		v.Roles[index].TotalCount++
		if node.IsReady {
			v.Roles[index].ReadyCount++
		}
	}
	for _, node := range latest.Nodes {
		if details := node.Origin; details != nil {
			v.Replicas = append(v.Replicas, replicaView{node.Name, operations.DescribeReplicaState(details), details.Term, details.AppliedIndex, details.MissingFileCount})
		} else if node.Role == pki.RoleOrigin {
			v.Replicas = append(v.Replicas, replicaView{Name: node.Name, State: node.GetState()})
		}
	}
}
