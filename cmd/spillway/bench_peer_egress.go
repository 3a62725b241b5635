package main

import (
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench/baseline/egress"
)

func newEgressPeerCommand() *cobra.Command {
	var options egress.Options
	command := &cobra.Command{
		Use:   "egress",
		Short: "UDP delivery of one edge against nginx, with its scaling, memory and overload behaviour",
		Long:  "Needs root, iproute2, ethtool and nginx, and about 6 cores for the viewers of each edge core.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.RoundCount < 1 || options.ViewerCount < 1 || options.Duration <= 0 || options.Duration%time.Second != 0 {
				return newUsageError("--rounds and --viewers must be positive and --duration whole seconds, got %d, %d and %s",
					options.RoundCount, options.ViewerCount, options.Duration)
			}
			for _, part := range options.Parts {
				if !slices.Contains(egress.Parts, part) {
					return newUsageError("--parts must be among %v, got %q", egress.Parts, part)
				}
			}
			return egress.Run(command.Context(), command.OutOrStdout(), options)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Parts, "parts", egress.Parts, "the `parts` to run")
	flags.IntVar(&options.RoundCount, "rounds", 3, "runs of each contender")
	flags.IntVar(&options.ViewerCount, "viewers", 1500, "viewers or connections for each server core; a fifth of it without offload")
	flags.DurationVar(&options.Duration, "duration", 6*time.Second, "measured time of each throughput run")
	flags.StringArrayVar(&options.Settings, "set", nil, "override the nodes' configuration with `section.key=value`; repeatable")
	flags.StringVar(&options.ProfileDirectory, "profile-directory", "", "write each run's CPU and heap profiles and logs below this existing `directory`")
	return command
}
