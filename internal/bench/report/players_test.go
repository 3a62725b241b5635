package report_test

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/bench/history/historytest"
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
