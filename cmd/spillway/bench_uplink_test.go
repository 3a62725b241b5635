package main

import (
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// narrowUplinkScenario has 40 HLS and 20 native viewers, who ask for over twice the narrowed uplink.
// It lasts a minute, because the median of the five cuts of a shorter run is not stable.
const narrowUplinkScenario = `duration: 66s
regions: [{name: city, edges: [{count: 1, capacity: 100Mbps, max_viewers: 200}]}]
channels: [{name: final, renditions: [100kbps, 400kbps, 1Mbps]}]
links:
  - {name: stock, share: 67%, hls_share: 100%, bandwidth: 20Mbps..50Mbps, rtt: 15ms..40ms}
  - {name: app, share: 33%, bandwidth: 20Mbps..50Mbps, rtt: 15ms..40ms}
audience: [{viewers: {0s: 30, 2s: 60}}]
faults: [{at: 6s, action: limit_capacity, role: edge, capacity_factor: 28%, duration: 1m}]
`

// BenchmarkNarrowedUplink measures the estimate with real TCP. It needs idle cores, because the emulated uplink
// forwards nothing while the generator is descheduled. Package delivery tests the same audience in simulated time.
func BenchmarkNarrowedUplink(b *testing.B) {
	const realCapacity = 28e6
	requireTunnelDevice(b)
	w := newWorkspace(b)
	testutil.RequireSuccess(b, os.WriteFile(w.getPath("scenario.yaml"), []byte(narrowUplinkScenario), 0o600))
	w.checkReport(w.runCommand("bench", "scenario.yaml", "--report", "report.json", "--output-directory", "output"))
	log := testutil.RequireValue(os.ReadFile(w.getPath("output/logs/city-edge-1.log")))
	// The estimate grows between these cuts, so they are its lowest values.
	var estimates []float64
	for _, match := range regexp.MustCompile(`lowering capacity.*"capacity":(\d+)`).FindAllSubmatch(log, -1) {
		estimates = append(estimates, testutil.RequireValue(strconv.ParseFloat(string(match[1]), 64)))
	}
	b.Logf("estimates: %.3g", estimates)
	if slices.Sort(estimates); len(estimates) == 0 || math.Abs(estimates[len(estimates)/2]/realCapacity-1) > 0.1 {
		b.Fatalf("the estimates are %.3g, expected a median within 10%% of %.3g", estimates, realCapacity)
	}
	b.ReportMetric(estimates[len(estimates)/2]/realCapacity, "median-ratio")
	b.ReportMetric(estimates[0]/realCapacity, "lowest-ratio")
}
