package main

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench/baseline/egress"
	"github.com/bolero-sports/spillway/internal/bench/baseline/hlsmodel"
	"github.com/bolero-sports/spillway/internal/bench/baseline/joinrate"
	"github.com/bolero-sports/spillway/internal/bench/baseline/lossylinks"
	"github.com/bolero-sports/spillway/internal/bench/baseline/shieldfill"
	"github.com/bolero-sports/spillway/internal/bench/baseline/throttled"
	"github.com/bolero-sports/spillway/internal/config/units"
)

func newPeerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "peer",
		Short: "Compare one part with existing software, in alternating runs on the same path",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newCorePeerCommand(),
		newEgressPeerCommand(),
		newModelPeerCommand(),
		newOverloadPeerCommand(),
		newReadyPeerCommand(),
		newShieldPeerCommand(),
		newLossyPeerCommand(),
		newSteeringPeerCommand(),
	)
	return command
}

// newComparisonCommand returns a subcommand that calls run with options, which its flags fill.
func newComparisonCommand[Options any](name, summary, details string, options *Options, run func(context.Context, io.Writer, Options) error) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: summary, Long: summary + ".\n\n" + details, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return run(command.Context(), command.OutOrStdout(), *options)
		},
	}
}

func newEgressPeerCommand() *cobra.Command {
	var options egress.Options
	command := newComparisonCommand("egress", "UDP delivery of one edge against nginx, with its scaling, memory and overload behavior",
		"Needs root, iproute2, ethtool and nginx, and about 6 cores for the viewers of each edge core.", &options, egress.Run)
	flags := command.Flags()
	addChoicesFlag(command, &options.Parts, "parts", egress.Parts, "the `parts` to run")
	flags.IntVar(&options.RoundCount, "rounds", 3, "runs of each contender")
	flags.IntVar(&options.ViewerCount, "viewers", 1500, "viewers or connections for each server core; a fifth of it without offload")
	flags.IntVar(&options.BrowserCount, "browsers", 200, "WebTransport viewers of the part browsers")
	flags.DurationVar(&options.Duration, "duration", 6*time.Second, "measured time of each throughput run")
	addSettingsFlag(command, &options.Settings)
	flags.StringVar(&options.ProfileDirectory, "profile-directory", "", "write each run's CPU and heap profiles and logs below this existing `directory`")
	requirePositiveFlags(command, "rounds", "viewers", "browsers", "duration")
	addFlagCheck(command, func() error {
		if options.Duration%time.Second != 0 {
			return newUsageError("--duration must be whole seconds, got %s", options.Duration)
		}
		return nil
	})
	return command
}

func newModelPeerCommand() *cobra.Command {
	var options hlsmodel.Options
	var loss units.Percentage
	command := newComparisonCommand("hls-model", "The benchmark's HLS viewer against hls.js in Chromium",
		"Needs ffmpeg, chromium, npm ci, and root or a user namespace.", &options, hlsmodel.Run)
	flags := command.Flags()
	flags.IntVar(&options.RoundCount, "rounds", 5, "runs of each player, with four viewers each")
	flags.DurationVar(&options.RTT, "rtt", 60*time.Millisecond, "round-trip time of each viewer's 20 Mbit/s link")
	flags.Var(&loss, "loss", "packet loss in each direction")
	flags.BoolVar(&options.MeasuresFreeze, "freeze", false, "also drop all packets of each viewer's edge, and measure the freeze")
	flags.StringVar(&options.LibraryPath, "library", "node_modules/hls.js/dist/hls.min.js", "`file` of hls.js")
	requirePositiveFlags(command, "rounds")
	addFlagCheck(command, func() error {
		if options.Loss = float64(loss); loss >= 1 {
			return newUsageError("--loss must be below 100%%, got %s", &loss)
		}
		return nil
	})
	run := command.RunE
	command.RunE = func(*cobra.Command, []string) error {
		return runInNamespace(command, func() error { return run(command, nil) })
	}
	return command
}

func newOverloadPeerCommand() *cobra.Command {
	var options throttled.Options
	command := newComparisonCommand("overload", "Useful work of an edge, a steering node, a shield and the origin at several times their CPU's limit",
		"Each node first serves three times its limit, and is then left a third of the CPU time that this took.\n"+
			"The limits are 500 viewers, 120 joins per second (a third of each with only HLS), 60 edges and 60 channels. Needs taskset and about 8 cores.", &options, throttled.Run)
	flags := command.Flags()
	addChoicesFlag(command, &options.Roles, "roles", throttled.Roles, "the `roles` to overload")
	addChoicesFlag(command, &options.Audiences, "audiences", throttled.Audiences, "the `kinds` of viewers of an edge or a steering node; a third of the mixed ones use HLS")
	addChoicesFlag(command, &options.Throttles, "throttles", throttled.Throttles, "the `kinds` of throttling: stop the node for a part of every 40 ms, or compete for its core")
	flags.Float64SliceVar(&options.Factors, "factors", []float64{3, 10}, "offered `loads`, as multiples of the limit")
	flags.IntVar(&options.RoundCount, "rounds", 3, "runs of each combination")
	flags.DurationVar(&options.Duration, "duration", 16*time.Second, "measured time of each overload")
	flags.Float64Var(&options.Scale, "scale", 1, "factor for the limits")
	flags.StringVar(&options.Executable, "executable", "", "run the nodes with this `program`, such as an earlier release")
	addSettingsFlag(command, &options.Settings)
	flags.StringVar(&options.ProfileDirectory, "profile-directory", "", "write each run's CPU profile and logs below this existing `directory`")
	requirePositiveFlags(command, "rounds", "duration")
	addFlagCheck(command, func() error {
		isInvalid := func(value float64) bool { return !(value > 0 && value <= 100) }
		if isInvalid(options.Scale) || slices.ContainsFunc(options.Factors, isInvalid) {
			return newUsageError("--scale and --factors must be above 0 and at most 100, got %g and %g", options.Scale, options.Factors)
		}
		return nil
	})
	return command
}

func newLossyPeerCommand() *cobra.Command {
	var options lossylinks.Options
	command := newComparisonCommand("lossy", "Joins, stalls and bitrate under loss against HLS from nginx, sharing with TCP, and client CPU",
		"Needs root, iproute2, nginx, /dev/net/tun, the kernel's BBR and about 8 cores.", &options, lossylinks.Run)
	flags := command.Flags()
	addChoicesFlag(command, &options.Parts, "parts", lossylinks.Parts, "the `parts` to run")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "measured time of each part")
	flags.IntVar(&options.JoinCount, "joins", 600, "viewers that leave after their first segment, for each link and contender")
	flags.IntVar(&options.PlayerCount, "players", 4, "viewers that play throughout, for each link and contender")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the links' losses")
	addSettingsFlag(command, &options.Settings)
	requirePositiveFlags(command, "joins", "players", "duration")
	addFlagCheck(command, func() error {
		if options.JoinCount+options.PlayerCount > lossylinks.MaxViewerCount {
			return newUsageError("--joins and --players must be at most %d in all, got %d and %d", lossylinks.MaxViewerCount, options.JoinCount, options.PlayerCount)
		}
		return nil
	})
	return command
}

func newSteeringPeerCommand() *cobra.Command {
	var options joinrate.Options
	command := newComparisonCommand("steering", "Placements per steering core against HAProxy's hash-balance-factor",
		"Needs haproxy 2.5 or later and taskset; 4 cores saturate both servers.", &options, joinrate.Run)
	command.Flags().IntVar(&options.RoundCount, "rounds", 3, "runs of each server")
	command.Flags().DurationVar(&options.Duration, "duration", 5*time.Second, "measured time of each run")
	command.Flags().IntVar(&options.Concurrency, "concurrency", 256, "requests in flight")
	command.Flags().BoolVar(&options.ComparesPrefixes, "prefixes", false, "compare steering with itself in a region that is restricted to a million prefixes, without haproxy")
	command.Flags().StringSliceVar(&options.Databases, "database", nil, "with --prefixes, the absolute path of a MaxMind DB file for a third run")
	command.Flags().BoolVar(&options.ComparesRights, "rights", false, "with --prefixes, repeat each run with a million revoked subjects and a session limit in every token")
	requirePositiveFlags(command, "rounds", "duration", "concurrency")
	return command
}

func newShieldPeerCommand() *cobra.Command {
	var options shieldfill.Options
	return addFillFlags(newComparisonCommand("shield", "Concurrent misses of a cold segment at one shield against Varnish",
		"Needs varnishd, haproxy and taskset, and about 8 cores, of which the servers get 2.", &options, shieldfill.CompareMisses), &options, 200)
}

func newReadyPeerCommand() *cobra.Command {
	var options shieldfill.Options
	return addFillFlags(newComparisonCommand("ready", "Time from saved at the origin to ready at the edges of one region", "", &options, shieldfill.MeasureReady), &options, 8)
}

func addFillFlags(command *cobra.Command, options *shieldfill.Options, defaultEdgeCount int) *cobra.Command {
	flags := command.Flags()
	flags.IntVar(&options.RoundCount, "rounds", 3, "runs of each contender")
	flags.IntVar(&options.SegmentCount, "segments", 10, "sequence numbers in each run")
	flags.IntVar(&options.EdgeCount, "edges", defaultEdgeCount, "concurrent requests for each segment")
	addSettingsFlag(command, &options.Settings)
	requirePositiveFlags(command, "rounds", "segments", "edges")
	return command
}
