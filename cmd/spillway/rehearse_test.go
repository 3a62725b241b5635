package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const smallRehearsal = `duration: 4s
regions:
  - {name: north, share: 50%, shields: 1, edges: [{count: 1, capacity: 1Gbps, max_viewers: 1}]}
  - {name: south, share: 50%, shields: 1, edges: [{count: 1, capacity: 1Gbps, max_viewers: 1}]}
channels: [{name: final, renditions: [100kbps, 200kbps]}]
links: [{name: fiber, share: 100%, bandwidth: 50Mbps, rtt: 10ms}]
audience: [{viewers: {0s: 12}}]
`

// startTwoRegions follows docs/guides/match-day.md, and returns the arguments of a rehearsal without its scenario.
func (w *workspace) startTwoRegions(publishArguments ...string) []string {
	prefix := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(63), rand.IntN(256))
	w.requireCommand("init", "--region", "north="+prefix+"1", "--region", "south="+prefix+"2")
	w.startCommand("cluster")
	w.requireCommand("status", "--wait", "1m")
	w.startCommand(append([]string{"publish", "--channel", testChannel, "--history", "10s"}, publishArguments...)...)
	return []string{"rehearse", "--steering", "north=" + prefix + "1:8301," + prefix + "1:8302", "--steering", "south=" + prefix + "2:8301"}
}

func TestRehearsalFromTwoMachinesClaimsOnlyWhatViewersObserve(t *testing.T) {
	t.Parallel()
	testutil.SkipIfShort(t)
	w := newWorkspace(t)
	testutil.RequireSuccess(t, os.WriteFile(w.getPath("small.yaml"), []byte(smallRehearsal), 0o600))
	arguments := append(w.startTwoRegions("--renditions", "100kbps,200kbps"), "small.yaml", "--machine-count", "2")
	arguments = append(arguments, "--start", time.Now().Add(5*time.Second).Format(time.RFC3339))
	var machines sync.WaitGroup
	for _, index := range []string{"0", "1"} {
		machines.Go(func() {
			if output, exitCode := w.runCommand(append(slices.Clone(arguments), "--machine-index", index, "--partial", index+".json")...); exitCode != exitSuccess {
				t.Errorf("machine %s exited with %d:\n%s", index, exitCode, output)
			}
		})
	}
	machines.Wait()
	output, _ := w.runCommand("bench", "merge", "small.yaml", "0.json", "1.json", "--report", "report.json") // A busy machine makes the run invalid.
	result := testutil.RequireValue(report.ReadFile(w.getPath("report.json")))
	if result.Windows[report.WholeRun].PeakViewerCount != 12 || len(result.ViolationExamples) > 0 ||
		slices.Contains(result.Unchecked, checker.Order) || slices.Contains(result.Unchecked, checker.LiveLag) ||
		!slices.Contains(result.Unchecked, checker.Capacity) || !slices.Contains(result.Unchecked, checker.Integrity) {
		t.Errorf("expected 12 viewers, no violation, and no verdict on capacity or integrity, got:\n%s", output)
	}
	if output, exitCode := w.runCommand("bench", "merge", "small.yaml", "0.json"); exitCode != exitFailure || !strings.Contains(output, "1 of 2 machines") {
		t.Errorf("expected a missing result to fail the run, got exit code %d and:\n%s", exitCode, output)
	}
}
