package main

import (
	"flag"
	"fmt"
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

var isMachineIdle = flag.Bool("idle-machine", false, "run the tests that no other test may run beside")

// The emulated uplink forwards nothing while the generator is descheduled, and is then really
// narrower. Package delivery tests the same audience with such pauses, in simulated time.
func TestEdgeFindsNarrowedUplinkWithBothKindsOfViewer(t *testing.T) {
	if !*isMachineIdle {
		t.Skip("the test needs -idle-machine")
	}
	const realCapacity = 28e6
	requireTunnelDevice(t)
	w := newWorkspace(t)
	testutil.RequireSuccess(t, os.WriteFile(w.getPath("scenario.yaml"), []byte(narrowUplinkScenario), 0o600))
	result := w.checkReportOnAnyMachine(w.runCommand("bench", "scenario.yaml", "--report", "report.json", "--output-directory", "output"))
	t.Run("viewers keep playing", func(t *testing.T) {
		if len(result.ViolationExamples) == 0 {
			t.Skip("the intermittent bug did not show")
		}
		testutil.ExpectFailure(t, "narrowed-uplink-stalls-hls-viewers", `silent_stall|live_lag|failover`, func() error { return fmt.Errorf("the violations are %v", result.ViolationExamples) })
	})
	log := testutil.RequireValue(os.ReadFile(w.getPath("output/logs/city-edge-1.log")))
	// The estimate grows between these cuts, so they are its lowest values.
	var estimates []float64
	for _, match := range regexp.MustCompile(`lowering capacity.*"capacity":(\d+)`).FindAllSubmatch(log, -1) {
		estimates = append(estimates, testutil.RequireValue(strconv.ParseFloat(string(match[1]), 64)))
	}
	t.Logf("estimates: %.3g", estimates)
	if slices.Sort(estimates); len(estimates) == 0 || math.Abs(estimates[len(estimates)/2]/realCapacity-1) > 0.1 {
		t.Errorf("the estimates are %.3g, expected a median within 10%% of %.3g", estimates, realCapacity)
	}
}
