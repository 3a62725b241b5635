package main

import (
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// Under the race detector, 60 QUIC handshakes need over a core to finish within the run, so no other test runs beside this one.
func TestBenchRunsWebTransportViewers(t *testing.T) {
	testutil.SkipIfShort(t)
	w := newSerialBenchWorkspace(t, strings.NewReplacer("loss: 2%", "loss: 2%, webtransport_share: 100%", "count: 4", "count: 1").Replace(smallScenario))
	window := w.checkReport(w.runCommand("bench", "scenario.yaml", "--report", "report.json")).Windows[report.WholeRun]
	// The handshake, the CONNECT request and the join take a round trip of 20 ms each.
	if window.JoinCount != 40 || window.PeakViewerCount != 60 || window.Start.P50 < 60 {
		t.Errorf("%d joins, %d viewers and a median start of %v ms; expected 40, 60 and at least 60", window.JoinCount, window.PeakViewerCount, window.Start.P50)
	}
}
