package report_test

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/history/historytest"
	"github.com/bolero-sports/spillway/internal/bench/report"
)

func TestStartNeedsAQuarterBeyondTheStartPosition(t *testing.T) {
	// The viewer joins at 3 s, and its quarters arrive at 3.1, 3.2, 3.3 and 3.4 s.
	for name, testCase := range map[string]struct {
		startOffset, wait    time.Duration
		expectedMilliseconds float64
	}{
		"from the beginning":    {0, 0, 100},
		"inside the first part": {100 * millisecond, 0, 200},
		"from the middle":       {second, 0, 300},
		"inside the last part":  {1900 * millisecond, 0, 400},
		"after a wait":          {0, 150 * millisecond, 250},
	} {
		script := historytest.NewScript(t)
		viewer := script.Join(3 * second)
		viewer.Attach(3050*millisecond, 0)
		for index := range 4 {
			now := 3100*millisecond + time.Duration(index)*100*millisecond
			part := viewer.DeliverQuarter(now, 1, index, now+testCase.wait)
			part.StartOffset = max(part.StartOffset, testCase.startOffset)
		}
		viewer.Deliver(3400*millisecond, 1)
		viewer.Leave(50 * millisecond)
		all := buildReport(script).Windows["all"]
		expectNear(t, name+": start_ms", &all.Start.Max, testCase.expectedMilliseconds)
		expectNear(t, name+": join_ms", &all.Join.Max, 400)
		expectNear(t, name+": stall_ratio", all.StallRatio, 0)
	}
}

func TestFreezeBetweenPartsIsAnEarlyStall(t *testing.T) {
	script := historytest.NewScript(t)
	viewer := script.Join(3 * second)
	viewer.Attach(3*second, 0)
	viewer.DeliverQuarter(3100*millisecond, 1, 0, 3100*millisecond)
	viewer.DeliverQuarter(3800*millisecond, 1, 1, 3800*millisecond)
	viewer.Leave(300 * millisecond)
	script.Start(0, 7).Leave(3 * second)
	all := buildReport(script).Windows["all"]
	expectNear(t, "frozen_seconds", &all.FrozenSeconds, 1.2)
	expectNear(t, "early_stalled_viewer_ratio", all.EarlyStalledViewerRatio, 0.5)
}

func TestSpeedIsLimited(t *testing.T) {
	for speed, expectedFrozenSeconds := range map[float64]float64{1: 1, 0.95: 3 - 2/0.95, 0.5: 3 - 2/0.95} {
		script := historytest.NewScript(t)
		viewer := script.Start(0, 1)
		viewer.Events[2].Speed = speed
		viewer.Leave(3 * second)
		all := buildReport(script).Windows["all"]
		expectNear(t, "frozen_seconds", &all.FrozenSeconds, expectedFrozenSeconds)
		if isAdjusted := *all.AdjustedSpeedRatio == 1; isAdjusted != (speed != 1) {
			t.Errorf("adjusted_speed_ratio = %g at speed %g", *all.AdjustedSpeedRatio, speed)
		}
	}
}

func TestSkippedTimeCountsInTheWindowInWhichItPasses(t *testing.T) {
	script := historytest.NewScript(t)
	viewer := script.Join(16 * second)
	viewer.Attach(16*second, 0)
	viewer.Deliver(17*second, 8)
	viewer.Skip(19*second, 9, 13)
	viewer.Deliver(29*second, 14)
	viewer.Leave(second)
	windows := buildReport(script).Windows
	expectNear(t, "early stall_ratio", windows["early"].StallRatio, 1.0/3)
	expectNear(t, "late stall_ratio", windows["late"].StallRatio, 0.9)
}

func TestPlayersAndRebalancing(t *testing.T) {
	script := historytest.NewScript(t)
	script.Start(0, 3).Leave(0)
	viewer := script.Start(0, 3)
	viewer.Events[0].Profile.IsHLS = true
	viewer.Attach(7500*millisecond, 3).Reason = history.ReasonRebalance
	viewer.Play(4, 6)
	viewer.Leave(0)
	players := buildReport(script).Windows["all"].Players
	expectNear(t, "hls remote_viewer_ratio", players["hls"].RemoteViewerRatio, 0.5)
	expectNear(t, "hls rebalanced_viewer_count", &players["hls"].RebalancedViewerCount, 1)
	expectNear(t, "native remote_viewer_ratio", players["native"].RemoteViewerRatio, 0)
	expectNear(t, "native join_count", &players["native"].JoinCount, 1)
}

func TestSteeringCountsOnceItSendsMedia(t *testing.T) {
	script := historytest.NewScript(t)
	script.Start(0, 1).Leave(0)
	servers := report.Servers{Samples: []report.ServerSample{{}, {Time: 60 * second, EdgeCPUSeconds: 1, SteeringCPUSeconds: 3}}}
	result := recordViewers(script, script.Viewers)
	*result.Edges[0].SentBytes.GetElement(history.GetTick(second)) = 1e6
	expectNear(t, "edge_gbps_per_core", report.Build(script.Scenario, result, servers).Windows["all"].EdgeGbpsPerCore, 0.008)
	*result.SteeringMediaBytes.GetElement(history.GetTick(second)) = 250e3
	all := report.Build(script.Scenario, result, servers).Windows["all"]
	expectNear(t, "edge_gbps_per_core", all.EdgeGbpsPerCore, 0.002)
	expectNear(t, "overhead_ratio", all.OverheadRatio, 0.25)
}

func TestRunWithoutResultsChecksNothing(t *testing.T) {
	if unchecked := report.Build(historytest.NewScript(t).Scenario, report.NewResult(), report.Servers{}).Unchecked; !slices.Equal(unchecked, checker.Kinds) {
		t.Errorf("unchecked = %v, expected %v", unchecked, checker.Kinds)
	}
}
