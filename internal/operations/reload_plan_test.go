package operations

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/steering"
)

// buildLoadedEdge returns an edge with 100 slots and 1 Gbps, whose viewers each reserve 1 Mbps.
func buildLoadedEdge(name string, viewerCount int) NodeStatus {
	return NodeStatus{
		Status: node.Status{Name: name, Role: pki.RoleEdge, IsReady: true},
		Edge:   &edge.Status{Report: loadreport.Report{Capacity: 1e9, MaxViewers: 100, ViewerCount: viewerCount, FloorLoad: int64(viewerCount) * 1e6}},
	}
}

func expectErrorText(t *testing.T, name string, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Errorf("%s: got the error %v, expected %q", name, err, expected)
	}
}

func TestLimitsMustLeaveRoomForTheViewers(t *testing.T) {
	type previews = map[string]node.ReloadPreview
	unchanged, narrow := node.ReloadPreview{Capacity: 1e9, MaxViewers: 100}, node.ReloadPreview{Capacity: 1e6, MaxViewers: 100}
	for name, test := range map[string]struct {
		viewerCount int
		previews    previews
		expected    string
	}{
		"unchanged and full":    {100, previews{"a": unchanged, "b": unchanged, "c": unchanged}, ""},
		"no viewers":            {0, previews{"a": narrow}, ""},
		"all narrow":            {30, previews{"a": narrow, "b": narrow, "c": narrow}, "87 of 90 viewers, with room for 0 elsewhere: a has 30, and would get capacity 1Mbps"},
		"one narrow, with room": {30, previews{"a": narrow}, ""},
		"one narrow, no room":   {90, previews{"b": narrow}, "89 of 270 viewers, with room for 20 elsewhere: b has 90"},
		"most evicted":          {20, previews{"a": narrow, "b": narrow}, "38 of 60"},
		"slots moved":           {100, previews{"a": {Capacity: 1e9, MaxViewers: 50}, "b": {Capacity: 1e9, MaxViewers: 150}}, ""},
		"slots removed":         {100, previews{"a": {Capacity: 1e9, MaxViewers: 50}}, "50 of 300"},
	} {
		plan := newReloadPlan([]NodeStatus{buildLoadedEdge("a", test.viewerCount), buildLoadedEdge("b", test.viewerCount), buildLoadedEdge("c", test.viewerCount)})
		expectErrorText(t, name, plan.checkLimits(test.previews), test.expected)
	}
}

func TestFirstStageHasOneNodeOfEachRoleThatCanShowHarm(t *testing.T) {
	statuses := []NodeStatus{{Status: node.Status{Name: "dead", Role: pki.RoleShield}}, {Status: node.Status{Name: "shield", Role: pki.RoleShield, IsReady: true}}}
	for index := range 100 {
		statuses = append(statuses, buildLoadedEdge(fmt.Sprint("edge-", index), index))
	}
	var targets []config.Node
	for _, status := range statuses {
		targets = append(targets, config.Node{Name: status.Name, Role: status.Role})
	}
	stages := newReloadPlan(statuses).divideIntoStages(targets)
	if sizes := []int{len(stages[0]), len(stages[1]), len(stages[2])}; !slices.Equal(sizes, []int{2, 9, 91}) || stages[0][0].Name != "edge-20" || stages[0][1].Name != "shield" {
		t.Errorf("the stages have %v nodes and begin with %v, expected 2, 9 and 91, and edge-20 and shield first", sizes, stages[0])
	}
}

func TestHarmOfAReload(t *testing.T) {
	frozen, isolated := buildLoadedEdge("a", 40), buildLoadedEdge("a", 40)
	frozen.Edge.Playback = []qoe.Group{{Summary: qoe.Summary{FrozenCount: 30}}}
	isolated.IsReady, isolated.NotReadyReason = false, "no shield"
	buildSteering := func(placementCount, denialCount uint64, earlierRefusalCount int64) NodeStatus {
		status := &steering.Status{PlacementCount: placementCount, DenialCount: denialCount}
		status.Audience.Joins = []qoe.Group{{Summary: qoe.Summary{Totals: qoe.Totals{RefusalCount: earlierRefusalCount}}}}
		return NodeStatus{Steering: status}
	}
	refusing := buildSteering(102, 5, 50)
	refusing.Steering.RefusalCount = 20
	for name, test := range map[string]struct {
		before, after NodeStatus
		expected      string
	}{
		"departures":         {buildLoadedEdge("a", 40), buildLoadedEdge("a", 25), ""},
		"few viewers":        {buildLoadedEdge("a", 3), buildLoadedEdge("a", 0), ""},
		"evictions":          {buildLoadedEdge("a", 40), buildLoadedEdge("a", 1), "39 of its 40"},
		"frozen":             {buildLoadedEdge("a", 40), frozen, "30 of its 40"},
		"isolated":           {buildLoadedEdge("a", 40), isolated, "no longer ready: no shield"},
		"isolated before":    {isolated, isolated, ""},
		"denials":            {buildSteering(100, 5, 0), buildSteering(102, 25, 0), "20 of 22 joins"},
		"some denials":       {buildSteering(100, 5, 0), buildSteering(200, 25, 0), ""},
		"overloaded already": {buildSteering(100, 5, 50), refusing, ""},
		"refusals":           {buildSteering(100, 5, 0), refusing, "20 of 22 joins"},
	} {
		expectErrorText(t, name, newReloadPlan(nil).findHarm(test.before, test.after), test.expected)
	}
}

func TestRestrictedRegionHasRoomOnlyForItsOwnViewers(t *testing.T) {
	site := config.Region{Name: "site", IsRestricted: true, Edges: []config.EdgeNode{{Name: "site-1"}, {Name: "site-2"}}}
	for name, expected := range map[string]string{"public": "40 of 200 viewers, with room for 0", "site-1": ""} {
		plan := newReloadPlan([]NodeStatus{buildLoadedEdge("public", 100), buildLoadedEdge("site-1", 100), buildLoadedEdge("site-2", 0)}, site)
		expectErrorText(t, name, plan.checkLimits(map[string]node.ReloadPreview{name: {Capacity: 1e9, MaxViewers: 60}}), expected)
	}
}

func TestPlannedEvictionsExcuseNoOtherLoss(t *testing.T) {
	before := buildLoadedEdge("a", 100)
	plan := newReloadPlan([]NodeStatus{before, buildLoadedEdge("b", 30)})
	expectErrorText(t, "limits", plan.checkLimits(map[string]node.ReloadPreview{"a": {Capacity: 1e9, MaxViewers: 40}}), "")
	expectErrorText(t, "planned", plan.findHarm(before, buildLoadedEdge("a", 40)), "")
	expectErrorText(t, "all", plan.findHarm(before, buildLoadedEdge("a", 0)), "stopped serving 40")
}

func TestEarlierRefusalExcusesNoDenials(t *testing.T) {
	before := &steering.Status{}
	before.Audience.Joins = []qoe.Group{{Summary: qoe.Summary{Totals: qoe.Totals{RefusalCount: 1}}}}
	err := newReloadPlan(nil).findHarm(NodeStatus{Steering: before}, NodeStatus{Steering: &steering.Status{DenialCount: 500}})
	expectErrorText(t, "wrong token key", err, "500 of 500 joins")
}

func TestOnlyNewDenialsAreHarm(t *testing.T) {
	// Each status has the placements and denials since the node's start: at the command's start, before the reload, and after it.
	for name, test := range map[string]struct {
		counts   [3][2]uint64
		expected string
	}{
		"steady denials":                  {[3][2]uint64{{297, 2970}, {300, 3000}, {303, 3030}}, ""},
		"only denials":                    {[3][2]uint64{{9000, 0}, {9000, 3000}, {9000, 6500}}, ""},
		"wrong key beside steady ones":    {[3][2]uint64{{0, 0}, {300, 3000}, {300, 6300}}, "3300 of 3300 joins"},
		"wrong key after ended denials":   {[3][2]uint64{{297, 3000}, {300, 3000}, {300, 3030}}, "30 of 30 joins"},
		"wrong key after a single denial": {[3][2]uint64{{0, 0}, {0, 1}, {0, 31}}, "30 of 30 joins"},
	} {
		var statuses [3]NodeStatus
		for index, counts := range test.counts {
			statuses[index].Steering = &steering.Status{PlacementCount: counts[0], DenialCount: counts[1]}
		}
		expectErrorText(t, name, newReloadPlan(statuses[:1]).findHarm(statuses[1], statuses[2]), test.expected)
	}
}
