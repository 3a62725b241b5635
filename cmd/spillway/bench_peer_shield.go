package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench/baseline/shieldfill"
)

func newShieldPeerCommand() *cobra.Command {
	return newFillCommand(200, shieldfill.CompareMisses, &cobra.Command{
		Use:   "shield",
		Short: "Concurrent misses of a cold segment at one shield against Varnish",
		Long: "Concurrent misses of a cold segment at one shield against Varnish.\n\n" +
			"Needs varnishd, haproxy and taskset, and about 8 cores, of which the servers get 2.",
	})
}

func newReadyPeerCommand() *cobra.Command {
	return newFillCommand(8, shieldfill.MeasureReady, &cobra.Command{
		Use:   "ready",
		Short: "Time from saved at the origin to ready at the edges of one region",
	})
}

func newFillCommand(defaultEdgeCount int, run func(context.Context, io.Writer, shieldfill.Options) error, command *cobra.Command) *cobra.Command {
	var options shieldfill.Options
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.RoundCount < 1 || options.SegmentCount < 1 || options.EdgeCount < 1 {
			return newUsageError("--rounds, --segments and --edges must be positive, got %d, %d and %d",
				options.RoundCount, options.SegmentCount, options.EdgeCount)
		}
		return run(command.Context(), command.OutOrStdout(), options)
	}
	flags := command.Flags()
	flags.IntVar(&options.RoundCount, "rounds", 3, "runs of each contender")
	flags.IntVar(&options.SegmentCount, "segments", 10, "sequence numbers in each run")
	flags.IntVar(&options.EdgeCount, "edges", defaultEdgeCount, "concurrent requests for each segment")
	addSettingsFlag(command, &options.Settings)
	return command
}
