// Package scenarios reproduces the open bugs that need a whole benchmark run. The runs judge time, so they run one after another.
package scenarios

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const repositoryRoot = "../.."

var isEnabled = flag.Bool("scenarios", false, "run the scenarios, which need root and an idle machine of 32 cores")

// timeViolations matches the error of checkReport if only time bounds were missed.
const timeViolations = `^violations:( failover| live_lag| silent_stall)+\n`

// openBugs lists the arguments of spillway bench, relative to repositoryRoot. Each seed runs only if the earlier ones were clean.
var openBugs = []struct {
	name, arguments string
	seeds           []int
	// symptom is a regular expression for the error of checkReport. If it is empty, every seed must be clean.
	symptom string
	// isIntermittent means that all seeds can be clean by chance.
	isIntermittent bool
}{
	{
		name: "hls-join-on-lossy-link-lags", arguments: "test/scenarios/testdata/lossy-hls-join.yaml", seeds: []int{13, 14, 15},
		symptom: `^violations: live_lag\n`, isIntermittent: true,
	},
	{
		name: "slowed-link-stalls-hls-viewers", arguments: "test/scenarios/testdata/slowed-hls-links.yaml", seeds: []int{14, 15, 16},
		symptom: timeViolations, isIntermittent: true,
	},
	{name: "full-shared-link-stalls-viewers", arguments: "test/scenarios/testdata/full-shared-link.yaml", seeds: []int{1}, symptom: timeViolations},
	{
		name: "media3-waits-for-dead-region", arguments: "test/scenarios/testdata/dead-region.yaml", seeds: []int{1},
		symptom: timeViolations + `(?s).*lost north-edge-\d at \S+; (1[89]|2\d)\.\d+s later`,
	},
	{
		name: "broadcast-has-violations", arguments: "scenarios/broadcast.yaml", seeds: []int{8301, 8302, 8303, 8304, 8305},
		symptom: timeViolations, isIntermittent: true,
	},
	{name: "clustered-failures-lose-addresses", arguments: "scenarios/clustered-failures.yaml", seeds: []int{30030}, symptom: timeViolations},
	{name: "large-region-is-cut-off", arguments: "scenarios/cut-off-large-region.yaml", seeds: []int{30031}},
	{
		name: "narrowed-uplink-lags-built-in-players", arguments: "scenarios/rewind-on-narrow-uplinks.yaml", seeds: []int{30032, 30035, 30037},
		symptom: `^violations: live_lag\n`, isIntermittent: true,
	},
	{name: "takeover-full-has-violations", arguments: "scenarios/takeover-full.yaml", seeds: []int{8398}, symptom: timeViolations, isIntermittent: true},
	{name: "takeover-twice-has-violations", arguments: "scenarios/takeover-twice.yaml", seeds: []int{8399}, symptom: timeViolations, isIntermittent: true},
	{name: "takeover-excess-has-violations", arguments: "scenarios/takeover-excess.yaml", seeds: []int{8400}, symptom: timeViolations},
	{
		name: "takeover-large-has-violations", arguments: "scenarios/takeover-large.yaml", seeds: []int{8506},
		symptom: `^violations:( capacity)?( failover| live_lag| silent_stall)+\n`,
	},
	{name: "many-sites-has-violations", arguments: "scenarios/many-sites.yaml", seeds: []int{1, 2, 3}, symptom: timeViolations, isIntermittent: true},
	{name: "peak-failures-has-violations", arguments: "scenarios/peak-failures-broadcast.yaml", seeds: []int{1}, symptom: timeViolations},
	{
		name: "cup-final-saturates-one-machine", arguments: "scenarios/cup-final-broadcast.yaml --scale viewers=0.001,nodes=0.1,media=0.02", seeds: []int{1},
		symptom: `^(invalid run with )?violations:( failover| live_lag| silent_stall)*\n`,
	},
}

// overloadBugs lists figures of spillway bench peer overload at ten times a node's limit. The test requires minimum <= figure <= maximum.
var overloadBugs = []struct {
	name, figure     string
	minimum, maximum float64
}{
	{"overloaded-node-loses-useful-work", "useful_work", 0.8, math.Inf(1)},
	{"overloaded-node-recovers-slowly", "recovery_s", 0, 5},
	{"overloaded-node-ignores-operator", "operator_failures", 0, 0},
}

func buildExecutable(t *testing.T) string {
	if !*isEnabled {
		t.Skip("the scenarios run only with -scenarios")
	}
	path := filepath.Join(t.TempDir(), "spillway")
	if output, err := exec.Command("go", "build", "-C", repositoryRoot, "-tags", "release", "-o", path, "./cmd/spillway").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	return path
}

func runBench(t *testing.T, executablePath string, arguments ...string) (string, error) {
	command := exec.CommandContext(t.Context(), executablePath, append([]string{"bench"}, arguments...)...)
	command.Dir = repositoryRoot
	output, err := command.CombinedOutput()
	return string(output), err
}

// checkReport returns an error unless the run is valid and clean. Its first line lists the violated kinds in alphabetical order.
func checkReport(result *report.Report) error {
	if result.IsPassing() {
		return nil
	}
	var kinds, details []string
	for kind, examples := range result.ViolationExamples {
		kinds = append(kinds, " "+string(kind))
		for _, example := range examples {
			details = append(details, fmt.Sprintf("%s, one of %d: %s", kind, result.Violations[kind], example.Detail))
		}
	}
	slices.Sort(kinds)
	summary := "violations:" + strings.Join(kinds, "")
	if !result.Valid {
		summary = "invalid run with " + summary
	}
	return errors.New(summary + "\n" + strings.Join(slices.Concat(result.InvalidReasons, details), "\n"))
}

func TestOpenBugsOfScenarios(t *testing.T) {
	executablePath := buildExecutable(t)
	for _, bug := range openBugs {
		t.Run(bug.name, func(t *testing.T) {
			var err error
			for index := 0; index < len(bug.seeds) && err == nil; index++ {
				reportPath := filepath.Join(t.TempDir(), "report.json")
				// The report says more than the exit code.
				output, _ := runBench(t, executablePath, append(strings.Fields(bug.arguments), "--seed", strconv.Itoa(bug.seeds[index]), "--report", reportPath)...)
				result, readErr := report.ReadFile(reportPath)
				if readErr != nil {
					t.Fatalf("%v; output:\n%s", readErr, output)
				}
				err = checkReport(result)
			}
			switch {
			case bug.symptom == "":
				testutil.RequireSuccess(t, err)
			case err == nil && bug.isIntermittent:
				t.Skip("the intermittent bug did not show")
			default:
				testutil.ExpectFailure(t, bug.name, bug.symptom, func() error { return err })
			}
		})
	}
}

func TestOpenBugsOfOverload(t *testing.T) {
	output, err := runBench(t, buildExecutable(t), strings.Fields("peer overload --audiences native,hls --throttles stop --factors 10 --rounds 1 --duration 10s")...)
	if t.Log(output); err != nil {
		t.Fatal(err)
	}
	for _, bug := range overloadBugs {
		t.Run(bug.name, func(t *testing.T) {
			matches := regexp.MustCompile(`(?m)^round 1, (.*?):.* `+bug.figure+`=(\S+)`).FindAllStringSubmatch(output, -1)
			if len(matches) == 0 {
				t.Fatalf("the output lacks %s", bug.figure)
			}
			testutil.ExpectFailure(t, bug.name, bug.figure, func() (err error) {
				for _, match := range matches {
					if value := testutil.RequireValue(strconv.ParseFloat(match[2], 64)); value < bug.minimum || value > bug.maximum {
						err = errors.Join(err, fmt.Errorf("%s: %s is %v, expected %v to %v", match[1], bug.figure, value, bug.minimum, bug.maximum))
					}
				}
				return err
			})
		})
	}
}
