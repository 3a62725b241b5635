package report_test

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/bench/history/historytest"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

func TestEachKindOfBuiltInPlayerIsReported(t *testing.T) {
	script := historytest.NewScript(t)
	for _, kind := range []scenario.PlatformKind{scenario.PlatformMedia3, scenario.PlatformUnsteered, scenario.PlatformUnsteered} {
		viewer := script.Start(0, 3)
		profile := &viewer.Events[0].Profile
		profile.IsHLS, profile.IsPlatform, profile.PlatformKind = true, true, kind
		viewer.Leave(0)
	}
	players := buildReport(script).Windows["all"].Players
	for name, expected := range map[string]float64{
		"hls": 3, "hls_browser": 0, "hls_platform": 3, "hls_platform_specification": 0, "hls_platform_media3": 1, "hls_platform_unsteered": 2,
	} {
		expectNear(t, name+" join_count", &players[name].JoinCount, expected)
	}
}

func TestRunWithoutFileDescriptorsForItsPlayersIsInvalid(t *testing.T) {
	script := historytest.NewScript(t)
	script.Start(0, 1).Leave(0)
	result := recordViewers(script, script.Viewers)
	for _, count := range []int64{0, 1} {
		result.Health.UnopenedSocketCount = count
		if built := report.Build(script.Scenario, result, report.Servers{}); built.Valid != (count == 0) {
			t.Errorf("with %d unopened sockets, valid is %t", count, built.Valid)
		}
	}
}
