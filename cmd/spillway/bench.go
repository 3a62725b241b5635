package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench"
	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/loadgen"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/config/strictyaml"
)

// benchProgressInterval is a multiple of the usual segment duration, so that the printed rate is steady.
const benchProgressInterval = 4 * time.Second

type benchFlags struct {
	options     bench.Options
	scale       string
	seed        uint64
	historyPath string
	report      *reportFlags
	machines    *machineFlags
}

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench SCENARIO.yaml",
		Short: "Run a scenario on a cluster of real processes, and check the promises",
		Long: `Start the scenario's cluster, run its audience and faults, check the promises, and stop every process.

The exit code is 0 if the run is valid and no promise is violated, 1 otherwise, and 2 for a usage error.
See docs/reference/scenarios.md for the file format, and docs/guides/bench.md for runs on several machines.`,
		Example: "  spillway bench scenarios/kickoff.yaml --scale viewers=0.05,nodes=0.5 --report kickoff.json",
		Args:    cobra.ExactArgs(1),
	}
	var f benchFlags
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&f.scale, "scale", "", "`factors` that replace the file's, such as viewers=0.1,nodes=0.5")
	flags.Uint64Var(&f.seed, "seed", 0, "seed that replaces the file's")
	f.report = addReportFlags(command)
	flags.StringVar(&f.historyPath, "history", "", "write what viewers and the publisher observed to `file`, for spillway check")
	addSettingsFlag(command, &f.options.Cluster.Settings)
	flags.StringArrayVar(&f.options.Cluster.Environment, "node-env", nil, "add `NAME=value` to the nodes' environment; repeatable")
	flags.DurationVar(&f.options.Cluster.TimerSlack, "timer-slack", 0, "`delay` that the kernel may add to the nodes' timers; the default depends on the edges per core")
	flags.StringVar(&f.options.Cluster.Directory, "output-directory", "", "keep the configuration, logs and profiles in this new `directory`")
	flags.StringSliceVar(&f.options.Profiles, "profile", nil, "write CPU and heap profiles of these `targets`: roles, node names or generator")
	flags.IntVar(&f.options.ShardCount, "generator-threads", 0, "threads that run viewers; 0 derives the `count` from the cores")
	flags.BoolVar(&f.options.Playback.WholeSegments, "whole-segments", false, "native viewers play only complete segments, not parts")
	flags.BoolVar(&f.options.Playback.FixedSpeed, "fixed-speed", false, "native viewers never change their playback speed")
	flags.BoolVar(&f.options.Playback.DefaultTCP, "default-tcp", false, "serve HLS viewers without the kernel settings of spillway tune")
	flags.BoolVar(&f.options.Playback.BackendPlacement, "backend-placement", false, "HLS viewers get an edge's URL from the broadcaster's backend")
	flags.BoolVar(&f.options.Playback.LimitsSessions, "session-limit", false, "every viewer's token allows one session")
	flags.StringVar(&f.options.Cluster.Executable, "node-program", "", "run the nodes from this `file`, such as another version of spillway")
	flags.BoolVar(&f.options.ServesDashboard, "dashboard", false, "serve the live dashboard on loopback and print its address")
	flags.BoolVar(&f.options.Cluster.HasServiceAddresses, serviceAddressesFlagName, false,
		"give edges and steering nodes service addresses; the default if one fails in a run with built-in players")
	f.machines = addMachineFlags(command, &f.options)
	command.RunE = func(command *cobra.Command, arguments []string) error { return f.runBench(command, arguments[0]) }
	command.AddCommand(newMergeCommand(), newBenchSecretsCommand(), newPeerCommand())
	return command
}

func (f *benchFlags) runBench(command *cobra.Command, scenarioPath string) error {
	if err := f.completeOptions(command, scenarioPath); err != nil {
		return newUsageError("%w", err)
	}
	if f.needsNamespace() {
		return runInNamespace(command, func() error {
			f.selectServiceAddresses(command)
			return f.runScenario(command)
		})
	}
	if f.options.Cluster.HasServiceAddresses && (len(f.options.Cluster.Hosts) <= 1 || !f.options.Scenario.HasHLSViewers()) {
		return newUsageError("--%s needs a scenario with HLS viewers, and on one machine no --dashboard or --partial", serviceAddressesFlagName)
	}
	return f.runScenario(command)
}

func (f *benchFlags) runScenario(command *cobra.Command) (err error) {
	if f.historyPath != "" {
		file, createErr := os.Create(f.historyPath)
		if createErr != nil {
			return newUsageError("--history: %w", createErr)
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		f.options.History = file
	}
	partial, err := bench.Run(command.Context(), f.options)
	if err != nil {
		return f.handleRunError(err)
	}
	if f.machines.partialPath != "" {
		return writeOutputFile(f.machines.partialPath, func(output io.Writer) error { return json.NewEncoder(output).Encode(partial) })
	}
	return f.report.mergeAndWrite(command, f.options.Scenario, []*bench.Partial{partial})
}

// handleRunError returns a usage error if the options caused err, and otherwise writes the report of a failed run.
func (f *benchFlags) handleRunError(err error) error {
	_, isSettingError := errors.AsType[*strictyaml.KeyError](err)
	switch {
	case isSettingError:
		return newUsageError("--set: %w", err)
	case errors.Is(err, cluster.ErrDirectoryNotEmpty):
		return newUsageError("--output-directory: %w", err)
	case errors.Is(err, loadgen.ErrAudienceTooLarge):
		return newUsageError("%w; shrink it with --scale, or divide it with --hosts", err)
	default:
		return errors.Join(err, f.report.writeFiles(bench.BuildFailureReport(f.options.Scenario, err)))
	}
}

func (f *benchFlags) completeOptions(command *cobra.Command, scenarioPath string) (err error) {
	f.report.scenarioPath = scenarioPath
	var overrides scenario.Overrides
	if overrides.Scale, err = scenario.ParseScale(f.scale); err != nil {
		return fmt.Errorf("--scale: %w", err)
	}
	if command.Flags().Changed("seed") {
		overrides.Seed = &f.seed
	}
	if f.options.Scenario, err = scenario.Load(scenarioPath, overrides); err != nil {
		return err
	}
	for _, target := range f.options.Profiles {
		if err := bench.ValidateProfileTarget(f.options.Scenario, target); err != nil {
			return fmt.Errorf("--profile: %w", err)
		}
		if f.options.Cluster.Directory == "" {
			return errors.New("--profile needs --output-directory")
		}
	}
	f.options.Observer = &bench.Printer{Output: command.ErrOrStderr(), Interval: benchProgressInterval}
	return errors.Join(f.machines.completeOptions(), checkOutputPaths(f.report.jsonPath, f.report.htmlPath, f.machines.partialPath))
}
