package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench/baseline/joinrate"
)

func newSteeringPeerCommand() *cobra.Command {
	var options joinrate.Options
	command := &cobra.Command{
		Use:   "steering",
		Short: "Placements per steering core against HAProxy's hash-balance-factor",
		Long: "Placements per steering core against HAProxy's hash-balance-factor.\n\n" +
			"Needs haproxy 2.5 or later and taskset; 4 cores saturate both servers.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.RoundCount < 1 || options.Duration <= 0 || options.Concurrency < 1 {
				return newUsageError("--rounds, --duration and --concurrency must be positive, got %d, %v and %d",
					options.RoundCount, options.Duration, options.Concurrency)
			}
			return joinrate.Run(command.Context(), command.OutOrStdout(), options)
		},
	}
	command.Flags().IntVar(&options.RoundCount, "rounds", 3, "runs of each server")
	command.Flags().DurationVar(&options.Duration, "duration", 5*time.Second, "measured time of each run")
	command.Flags().IntVar(&options.Concurrency, "concurrency", 256, "requests in flight")
	return command
}
