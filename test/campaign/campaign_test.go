package campaign_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/test/campaign"
	"github.com/bolero-sports/spillway/test/campaign/check"
	"github.com/bolero-sports/spillway/test/campaign/record"
	"github.com/bolero-sports/spillway/test/campaign/sandbox"

	// The campaign runs these in another executable. Importing them makes `go test` notice changes.
	_ "github.com/bolero-sports/spillway/internal/edge"
	_ "github.com/bolero-sports/spillway/internal/origin"
	_ "github.com/bolero-sports/spillway/internal/publisher/ingest"
	_ "github.com/bolero-sports/spillway/internal/shield"
	_ "github.com/bolero-sports/spillway/internal/steering"
)

const (
	// directoryVariable is set in the process that runs inside the namespaces.
	directoryVariable = "SPILLWAY_CAMPAIGN_DIRECTORY"
	// shortFaultCount is the first two rounds of a plan.
	shortFaultCount = 4
	// fullFaultCount is enough for every fault of every role.
	fullFaultCount = 200
	// saturatedShare is the check.Result.DelayedShare from which the recorder's own backlog, which the probe does not see, causes misses.
	saturatedShare = 0.05
	retention      = 3 * time.Minute
)

var (
	seed                = flag.Uint64("seed", 1, "seed of the faults and the audience")
	faultCount          = flag.Int("faults", 0, "run the long form, with at least this many faults")
	soakDuration        = flag.Duration("soak", 0, "run the long form for this long, and check that resource use levels off")
	roundGroup          = flag.String("rounds", "", "with -faults or -soak, run only one group of rounds: outage, cpu, foreign, rebalancing, server, machine, operator, publisher or external")
	outputDirectory     = flag.String("output", "", "keep the logs and record.json in this new directory")
	sourceDirectory     = flag.String("source", "../..", "source tree from which the nodes are built")
	previousDirectory   = flag.String("upgrade-from", "", "source tree of an earlier version, from which the run first upgrades by the steps of CHANGELOG.md; needs -browser")
	playerDirectory     = flag.String("browser", "", "add three Chromium pages with the player that npm has built in this repository root, given as an absolute path")
	hasServiceAddresses = flag.Bool("service-addresses", false, "give each edge and steering node a service address and a supervisor")
	isMachineIdle       = flag.Bool("idle-machine", false, "no other test runs beside the short form, so a saturated machine excuses nothing")
	recordPath          = flag.String("record", "", "check this record.json again, in place of a run")
	observedDirectory   = flag.String("observe", "", "directory with the spillway, spillway.yaml and publisher.events of a running deployment, for TestObserve")
)

func isLongForm() bool {
	return *faultCount > 0 || *soakDuration > 0 || *recordPath != "" || *previousDirectory != ""
}

func TestCampaign(t *testing.T) {
	testutil.SkipIfShort(t)
	switch directory := os.Getenv(directoryVariable); {
	case *recordPath != "":
		run, err := record.Read(*recordPath)
		requireSuccess(t, err)
		checkRecord(t, run)
	case directory == "":
		rerunInNamespaces(t)
	default:
		outputPath := filepath.Join(directory, "record.json")
		run, err := campaign.Run(t.Context(), campaign.Options{
			Options: newSandboxOptions(directory),
			Seed:    *seed, MinFaultCount: max(*faultCount, shortFaultCount), MinDuration: *soakDuration,
			RoundGroup: *roundGroup, KeepFirstNodes: *soakDuration > 0, Log: t.Logf,
			WithAllHosts: isLongForm(), PlayerDirectory: *playerDirectory, RecordPath: outputPath,
		})
		if err != nil {
			t.Error(err)
		}
		requireSuccess(t, run.Write(outputPath))
		checkRecord(t, run)
	}
}

// TestObserve records a deployment on other machines for the duration of -soak. The record is checked with -record, once its Faults are added.
func TestObserve(t *testing.T) {
	if *observedDirectory == "" {
		t.Skip("-observe is not set")
	}
	getPath := func(name string) string { return filepath.Join(*observedDirectory, name) }
	run, err := campaign.Observe(t.Context(), campaign.ObserveOptions{
		Executable: getPath("spillway"), ConfigPath: getPath("spillway.yaml"), EventsPath: getPath("publisher.events"), Seed: *seed, Duration: *soakDuration,
	})
	requireSuccess(t, errors.Join(err, run.Write(getPath("record.json"))))
}

func newSandboxOptions(directory string) sandbox.Options {
	options := sandbox.Options{
		Executable: filepath.Join(directory, "spillway"), Directory: directory, Retention: retention, IsSoak: *soakDuration > 0, IsLongForm: isLongForm(),
		HasServiceAddresses: *hasServiceAddresses,
	}
	if *previousDirectory != "" {
		options.PreviousExecutable = filepath.Join(directory, "spillway-previous")
	}
	return options
}

func buildExecutable(t *testing.T, sourceDirectory, executable string, withOverlay bool) {
	moduleDirectory, err := filepath.Abs(sourceDirectory)
	requireSuccess(t, err)
	requireSuccess(t, sandbox.Build(moduleDirectory, executable, withOverlay))
}

func rerunInNamespaces(t *testing.T) {
	if err := sandbox.CheckPrerequisites(); err != nil {
		testutil.SkipOutsideCI(t, err.Error())
	}
	if *previousDirectory != "" && *playerDirectory == "" {
		t.Fatal("-upgrade-from needs -browser, for its stock HLS players")
	}
	directory := t.TempDir()
	if *outputDirectory != "" {
		var err error
		directory, err = filepath.Abs(*outputDirectory)
		requireSuccess(t, err)
		requireSuccess(t, os.Mkdir(directory, 0o700))
	}
	options := newSandboxOptions(directory)
	buildExecutable(t, *sourceDirectory, options.Executable, isLongForm())
	if options.PreviousExecutable != "" {
		buildExecutable(t, *previousDirectory, options.PreviousExecutable, false)
	}

	command := sandbox.NewIsolatedCommand(os.Args[0], listChildArguments()...)
	command.Env = append(os.Environ(), directoryVariable+"="+directory)
	command.Stdout = t.Output()
	command.Stderr = command.Stdout
	child, err := process.Start(command)
	requireSuccess(t, err)
	requireSuccess(t, child.Wait())
}

// listChildArguments passes the campaign's flags to the process in the namespaces.
func listChildArguments() []string {
	arguments := []string{"-test.run=^TestCampaign$", "-test.v"}
	flag.VisitAll(func(option *flag.Flag) {
		if !strings.HasPrefix(option.Name, "test.") {
			arguments = append(arguments, "-"+option.Name+"="+option.Value.String())
		}
	})
	return arguments
}

func TestChildProcessGetsTheIdleMachineFlag(t *testing.T) {
	if arguments, expected := listChildArguments(), fmt.Sprint("-idle-machine=", *isMachineIdle); !slices.Contains(arguments, expected) {
		t.Errorf("the arguments %q lack %s", arguments, expected)
	}
}

// checkRecord fails on every violation. The short form shares its cores with other tests, so it is skipped if it missed only
// time bounds, and the machine was measured to be saturated or to stall for long enough.
func checkRecord(t *testing.T, run *record.Record) {
	result := check.CheckRecord(run)
	var inconclusiveCount int
	for _, violation := range result.Violations {
		isInconclusive := violation.IsExplainedByScheduling() || violation.IsTimeBound() && result.DelayedShare >= saturatedShare && !*isMachineIdle
		if isInconclusive && !isLongForm() {
			inconclusiveCount++
			t.Logf("inconclusive: %s", violation)
		} else {
			t.Error(violation)
		}
	}
	t.Log(result.FormatSummary())
	for _, name := range listRequiredChecks() {
		if result.CaseCounts[name] == 0 {
			t.Errorf("check %s had no case to evaluate", name)
		}
	}
	if *faultCount >= fullFaultCount || *soakDuration > 0 {
		for _, name := range result.ListMissingHostCases(*playerDirectory != "") {
			t.Errorf("check %s had no case to evaluate", name)
		}
	}
	if inconclusiveCount > 0 {
		t.Skipf("the machine was too busy to judge %d missed time bounds", inconclusiveCount)
	}
}

// listRequiredChecks returns the checks for which a run of this length must have a case.
func listRequiredChecks() []string {
	names := []string{check.Durability, check.Integrity, check.Order, check.SilentStall, check.LiveLag, check.Progress}
	if *recordPath == "" { // A record of TestObserve has no video.
		names = append(names, check.Ingest)
	}
	if *hasServiceAddresses && (*roundGroup == "machine" || *roundGroup == "operator" || *roundGroup == "" && *faultCount >= fullFaultCount) {
		names = append(names, check.OneHolder, check.Takeover, check.Vacancy)
	}
	if *roundGroup != "" {
		return names
	}
	if *faultCount >= fullFaultCount || *soakDuration > 0 {
		names = append(names, check.Quorum, check.Absence, check.Capacity, check.Egress, check.Failover, check.Bystander, check.Rebalancing, check.Continuity,
			check.Revocation, check.RevocationList, check.SessionLimit, check.SessionLines, check.Billing, check.DASH, check.Rewind)
	}
	if *soakDuration > 0 {
		names = append(names, check.Resources)
	}
	return names
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
