package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench"
	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// smallScenario schedules exactly 40 joins after time 0.
const smallScenario = `duration: 6s
scale: {media: 0.01}
regions: [{name: city, edges: [{count: 4, capacity: 1Gbps, max_viewers: 100}]}]
channels: [{name: final, renditions: [400kbps, 2.5Mbps], segment_duration: 1s}]
links: [{name: mobile, bandwidth: 10Mbps, rtt: 20ms, loss: 2%}]
audience: [{viewers: {0s: 20, 1s: 60}}]
`

const everyFault = `faults:
  - {at: 0s, action: delay_reports, role: edge, count: 1, delay: 1s, duration: 2s}
  - {at: 0s, action: drop_reports, role: edge, count: 1, duration: 2s}
  - {at: 1s, action: restart, role: origin, count: 1, disk: snapshot, snapshot_age: 5s, duration: 0s}
  - {at: 1s, action: limit_capacity, role: edge, count: 1, capacity_factor: 50%, duration: 1s}
  - {at: 2s, action: degrade_network, role: edge, count: 1, loss: 5%, delay: 10ms, duration: 1s}
  - {at: 2s, action: kill, role: edge, count: 1, select: busiest}
  - {at: 3s, action: restart, role: publisher, disk: wipe, duration: 500ms}
  - {at: 3s, action: pause, role: steering, count: 1, duration: 1s}
  - {at: 4s, action: partition, role: shield, peers: servers, duration: 1m}
  - {at: 5s, action: rolling_restart, role: steering, duration: 1h}
`

func newBenchWorkspace(t *testing.T, scenarioText string) *workspace {
	t.Parallel()
	return newSerialBenchWorkspace(t, scenarioText)
}

func newSerialBenchWorkspace(t *testing.T, scenarioText string) *workspace {
	w := newWorkspace(t)
	testutil.RequireSuccess(t, os.WriteFile(w.getPath("scenario.yaml"), []byte(scenarioText), 0o600))
	return w
}

// checkReport is checkReportOnAnyMachine, and with -idle-machine also fails on every violation.
func (w *workspace) checkReport(output string, exitCode int) *report.Report {
	w.t.Helper()
	result := w.checkReportOnAnyMachine(output, exitCode)
	if *isMachineIdle && len(result.ViolationExamples) > 0 {
		w.t.Errorf("a promise is violated:\n%s", output)
	}
	return result
}

// checkReportOnAnyMachine checks report.json for everything that does not depend on the machine's speed.
func (w *workspace) checkReportOnAnyMachine(output string, exitCode int) *report.Report {
	w.t.Helper()
	result, err := report.ReadFile(w.getPath("report.json"))
	if err != nil {
		w.t.Fatalf("%v; output:\n%s", err, output)
	}
	isUnexpected := func(reason string) bool { return !strings.HasPrefix(reason, "the generator") }
	all, violations := result.Windows[report.WholeRun], result.Violations
	if (exitCode == exitSuccess) != result.IsPassing() || slices.ContainsFunc(result.InvalidReasons, isUnexpected) ||
		violations[checker.Durability]+violations[checker.Integrity]+violations[checker.Order] > 0 || all.PeakViewerCount == 0 {
		w.t.Errorf("exit code %d with output:\n%s", exitCode, output)
	}
	return result
}

func TestBenchInjectsEveryFault(t *testing.T) {
	testutil.SkipIfShort(t)
	w := newBenchWorkspace(t, smallScenario+everyFault)
	result := w.checkReport(w.runCommand("bench", "scenario.yaml", "--report", "report.json", "--history", "history", "--output-directory", "run"))
	if joinCount := result.Windows[report.WholeRun].JoinCount; len(result.Faults) != 10 || joinCount != 40 {
		t.Errorf("the report has %d faults and %d joins, expected 10 and 40", len(result.Faults), joinCount)
	}
	restartedOrigin := result.Faults[2].Nodes[0]
	if startCount := strings.Count(w.readFile("run/logs/"+restartedOrigin+".log"), `"msg":"starting"`); startCount != 2 {
		t.Errorf("%s started %d times, expected 2", restartedOrigin, startCount)
	}
	if output, exitCode := w.runCommand("check", "history"); exitCode == exitUsage {
		t.Errorf("check rejects the history: %s", output)
	}
	if processIDs := listProcessesIn(w.getPath("run")); len(processIDs) > 0 {
		t.Errorf("processes %v outlived bench", processIDs)
	}
}

func TestBenchReportsLostSegments(t *testing.T) {
	testutil.SkipIfShort(t)
	w := newBenchWorkspace(t, smallScenario+`faults:
  - {at: 5s, action: kill, role: publisher}
  - {at: 5s, action: restart, role: origin, disk: wipe, duration: 0s}
`)
	w.expectFailure(exitFailure, "durability    VIOLATED", "bench", "scenario.yaml")
}

func TestBenchOnTwoMachines(t *testing.T) {
	testutil.SkipIfShort(t)
	w := newBenchWorkspace(t, smallScenario+"faults: [{at: 3s, action: kill, role: edge, count: 1, select: busiest}]")
	w.requireCommand("bench", "secrets", "secrets")
	hosts := fmt.Sprintf("127.%[1]d.%[2]d.1,127.%[1]d.%[2]d.2", 1+rand.IntN(254), rand.IntN(256))
	runMachines := func(startDelay time.Duration) (mergeOutput string, mergeExitCode int) {
		start := time.Now().Add(startDelay).Format(time.RFC3339Nano)
		var machines sync.WaitGroup
		for _, index := range []string{"0", "1"} {
			machines.Go(func() {
				output, exitCode := w.runCommand("bench", "scenario.yaml", "--hosts", hosts, "--machine-index", index,
					"--start", start, "--secrets", "secrets", "--partial", index+".json")
				if exitCode != exitSuccess {
					t.Errorf("machine %s exited with %d:\n%s", index, exitCode, output)
				}
			})
		}
		machines.Wait()
		return w.runCommand("bench", "merge", "scenario.yaml", "0.json", "1.json", "--report", "report.json")
	}
	// --start must follow the start of both clusters, whose duration depends on the machine's load. A generator that is not running yet loses handoffs.
	output, exitCode := runMachines(5 * time.Second)
	if strings.Contains(output, "after the start time") && !*isMachineIdle {
		output, exitCode = runMachines(time.Minute)
	}
	result := w.checkReport(output, exitCode)
	var extras struct{ Deployment bench.Deployment }
	testutil.RequireSuccess(t, json.Unmarshal([]byte(w.readFile("report.json")), &extras))
	if joinCount := result.Windows[report.WholeRun].JoinCount; joinCount != 40 || extras.Deployment.Handoffs.Received == 0 {
		t.Errorf("%d joins and handoffs %+v, expected 40 joins and some handoffs", joinCount, extras.Deployment.Handoffs)
	}
	if edgeCount := extras.Deployment.Roles["edge"].ProcessCount; edgeCount != 3 {
		t.Errorf("%d edges survived, expected the machines to kill the same one of 4", edgeCount)
	}
	w.expectFailure(exitFailure, "the result of machine 1 is missing", "bench", "merge", "scenario.yaml", "0.json")
	w.expectFailure(exitUsage, "machine 0 has two results", "bench", "merge", "scenario.yaml", "0.json", "0.json")
	testutil.RequireSuccess(t, os.WriteFile(w.getPath("other.yaml"), []byte(smallScenario), 0o600))
	w.expectFailure(exitUsage, "the results are of another scenario", "bench", "merge", "other.yaml", "0.json", "1.json")
}

func TestBenchKeepsItsResultIfAMachineWithViewersIsSilent(t *testing.T) {
	testutil.SkipIfShort(t)
	w := newBenchWorkspace(t, smallScenario+"faults: [{at: 1s, action: kill, role: edge, count: 1, select: busiest}]")
	w.requireCommand("bench", "secrets", "secrets")
	hosts := fmt.Sprintf("127.%[1]d.%[2]d.1,127.%[1]d.%[2]d.2", 1+rand.IntN(254), rand.IntN(256))
	w.requireCommand("bench", "scenario.yaml", "--hosts", hosts, "--machine-index", "0", "--viewer-machines", "1",
		"--start", time.Now().Add(5*time.Second).Format(time.RFC3339Nano), "--secrets", "secrets", "--partial", "0.json")
	w.expectFailure(exitFailure, "machine 0 may have selected other edges for the fault at 1s", "bench", "merge", "scenario.yaml", "0.json")
}

func (w *workspace) expectFailure(expectedCode int, expectedText string, arguments ...string) {
	w.t.Helper()
	if output, exitCode := w.runCommand(arguments...); exitCode != expectedCode || !strings.Contains(output, expectedText) {
		w.t.Errorf("%v exited with %d, expected %d and %q in:\n%s", arguments, exitCode, expectedCode, expectedText, output)
	}
}

func TestBenchUsageErrors(t *testing.T) {
	w := newBenchWorkspace(t, smallScenario)
	for arguments, expected := range map[string]string{
		"missing.yaml":                              "missing.yaml",
		"scenario.yaml --scale viewers=2":           "--scale: viewers: must be above 0 and at most 1, got 2",
		"scenario.yaml --set edge.color=red":        `--set: edge.color: unknown key with value "red"`,
		"scenario.yaml --report absent/report.json": "the directory of the output file absent/report.json",
		"scenario.yaml --profile edge":              "--profile needs --output-directory",
		"scenario.yaml --output-directory .":        "the directory is not empty",
		"scenario.yaml --hosts 127.0.0.1":           "missing [machine-index partial secrets start]",
		"scenario.yaml --viewer-machines 1":         "the number of viewer machines must be between 0 and 0, got 1",
		"merge scenario.yaml scenario.yaml":         "scenario.yaml: invalid character",
	} {
		w.expectFailure(exitUsage, expected, append([]string{"bench"}, strings.Fields(arguments)...)...)
	}
}

func TestKilledBenchLeavesNoProcess(t *testing.T) {
	const processCount = 12
	w := newBenchWorkspace(t, smallScenario)
	launcher, err := process.Start(w.newCommand("bench", "scenario.yaml", "--output-directory", "run"))
	testutil.RequireSuccess(t, err)
	defer launcher.Kill()
	testutil.WaitUntil(t, "all processes run", func() bool { return len(listProcessesIn(w.getPath("run"))) == processCount })
	launcher.Kill()
	testutil.WaitUntil(t, "no process runs", func() bool { return len(listProcessesIn(w.getPath("run"))) == 0 })
}

// listProcessesIn returns the processes whose arguments name a file in directory.
func listProcessesIn(directory string) []int {
	var processIDs []int
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if arguments, _ := os.ReadFile(path); bytes.Contains(arguments, []byte(directory+"/")) {
			processID, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			processIDs = append(processIDs, processID)
		}
	}
	return processIDs
}

func TestBenchRefusesAnAudienceBeyondTheMachinesMemory(t *testing.T) {
	w := newBenchWorkspace(t, `
duration: 1m
regions: [{name: city, edges: [{count: 1, capacity: 1000Tbps, max_viewers: 1000000000}]}]
channels: [{name: final, renditions: [8Mbps]}]
links: [{name: home, bandwidth: 20Mbps, rtt: 20ms}]
audience: [{viewers: {0s: 1000000000}}]`)
	w.expectFailure(exitUsage, "does not fit in this machine's memory", "bench", "scenario.yaml")
}

func requireTunnelDevice(tb testing.TB) {
	if device, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0); errors.Join(err, device.Close(), exec.Command("unshare", "-rn", "true").Run()) != nil {
		testutil.SkipOutsideCI(tb, "no network namespace with a TUN device")
	}
}

func TestBenchRunsHLSViewers(t *testing.T) {
	testutil.SkipIfShort(t)
	requireTunnelDevice(t)
	w := newBenchWorkspace(t, strings.Replace(smallScenario, "loss: 2%", "loss: 2%, hls_share: 50%, upstream_bandwidth: 1Mbps", 1)+"client_network_count: 5\n")
	players := w.checkReport(w.runCommand("bench", "scenario.yaml", "--report", "report.json")).Windows[report.WholeRun].Players
	hls, native := players["hls"], players["native"]
	// A cold HLS join takes at least four round trips of 20 ms.
	if hls.JoinCount+native.JoinCount != 40 || hls.PeakViewerCount == 0 || native.PeakViewerCount == 0 || hls.Start.P50 < 80 || *hls.OverheadRatio <= 0 {
		t.Errorf("players = %+v and %+v, expected 40 joins, and viewers of both kinds that play through their links", hls, native)
	}
}
