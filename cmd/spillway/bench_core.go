package main

import (
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench/baseline/wholecore"
	"github.com/bolero-sports/spillway/internal/config/units"
)

func newCorePeerCommand() *cobra.Command {
	options := wholecore.Options{MaxBitrate: 8 * units.Mbps, IdleLoopArguments: []string{"bench", "peer", "core", "idle-loop"}}
	command := newComparisonCommand("core", "Viewers per whole core, with the kernel's work, on a scenario's links against nginx",
		"Needs root, iproute2, taskset, nginx and the kernel's BBR, and about 5 cores for each Gbit/s of the viewers.", &options, wholecore.Run)
	flags := command.Flags()
	flags.StringVar(&options.ScenarioPath, "scenario", "scenarios/broadcast.yaml", "the `file` whose links, players and first channel are used")
	flags.Var(&options.MaxBitrate, "max-bitrate", "leave out the renditions above this rate")
	addChoicesFlag(command, &options.Contenders, "contenders", wholecore.ListContenders(), "the `servers` to measure")
	flags.IntVar(&options.RoundCount, "rounds", 3, "runs of each server")
	flags.IntVar(&options.ViewerCount, "viewers", 100, "viewers of each run; no server's core should be saturated")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "measured time of each run")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the first round's viewers")
	flags.StringVar(&options.BaselineExecutable, "baseline", "", "also measure the edge of this `program`, such as an earlier release")
	flags.BoolVar(&options.ShowsLinks, "by-link", false, "also print the quality of each link class")
	addSettingsFlag(command, &options.Settings)
	requirePositiveFlags(command, "rounds", "viewers", "duration")
	addFlagCheck(command, func() error {
		if options.Duration%time.Second != 0 {
			return newUsageError("--duration must be whole seconds, got %s", options.Duration)
		}
		return nil
	})
	command.AddCommand(&cobra.Command{
		Use: "idle-loop CORE", Short: "Count a core's idle time for the parent process", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			core, err := strconv.Atoi(arguments[0])
			if err != nil {
				return err
			}
			return wholecore.RunIdleLoop(core)
		},
	})
	return command
}
