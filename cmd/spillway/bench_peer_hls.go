package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench/baseline/hlsthroughput"
)

func newHLSPeerCommand() *cobra.Command {
	var options hlsthroughput.Options
	command := &cobra.Command{
		Use:   "hls",
		Short: "HLS throughput of one edge core against nginx with TLS",
		Long: "HLS throughput of one edge core against nginx with TLS.\n\n" +
			"Needs nginx and taskset.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.RoundCount < 1 || options.ConnectionCount < 1 || options.Duration <= 0 {
				return newUsageError("--rounds, --connections and --duration must be positive, got %d, %d and %s",
					options.RoundCount, options.ConnectionCount, options.Duration)
			}
			return hlsthroughput.Run(command.Context(), command.OutOrStdout(), options)
		},
	}
	command.Flags().IntVar(&options.RoundCount, "rounds", 5, "runs of each server")
	command.Flags().IntVar(&options.ConnectionCount, "connections", 500, "concurrent connections")
	command.Flags().DurationVar(&options.Duration, "duration", 3*time.Second, "measured time of each run")
	return command
}
