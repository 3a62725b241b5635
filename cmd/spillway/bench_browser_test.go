package main

import (
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// Every QUIC handshake must finish within the run, so no other test runs beside this one.
func TestBenchRunsWebTransportViewers(t *testing.T) {
	testutil.SkipIfShort(t)
	var initialCount, joinCount int64 = 20, 40
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) && !*isMachineIdle {
		initialCount, joinCount = 2, 4 // With the race detector, 60 viewers need over a core, which the stage timing of .ci/run gives them.
	}
	w := newSerialBenchWorkspace(t, strings.NewReplacer("loss: 2%", "loss: 2%, webtransport_share: 100%", "count: 4", "count: 1",
		"0s: 20, 1s: 60", fmt.Sprintf("0s: %d, 1s: %d", initialCount, initialCount+joinCount)).Replace(smallScenario))
	window := w.checkReport(w.runCommand("bench", "scenario.yaml", "--report", "report.json")).Windows[report.WholeRun]
	// The handshake, the CONNECT request and the join take a round trip of 20 ms each.
	if window.JoinCount != joinCount || window.PeakViewerCount != initialCount+joinCount || window.Start.P50 < 60 {
		t.Errorf("%d joins, %d viewers and a median start of %v ms; expected %d, %d and at least 60",
			window.JoinCount, window.PeakViewerCount, window.Start.P50, joinCount, initialCount+joinCount)
	}
}
