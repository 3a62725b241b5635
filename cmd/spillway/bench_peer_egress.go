package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench/baseline/egress"
)

func newEgressPeerCommand() *cobra.Command {
	var options egress.Options
	command := &cobra.Command{
		Use:   "egress",
		Short: "UDP delivery of one edge against nginx, with its scaling, memory and overload behavior",
		Long: "UDP delivery of one edge against nginx, with its scaling, memory and overload behavior.\n\n" +
			"Needs root, iproute2, ethtool and nginx, and about 6 cores for the viewers of each edge core.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.RoundCount < 1 || options.ViewerCount < 1 || options.BrowserCount < 1 || options.Duration <= 0 || options.Duration%time.Second != 0 {
				return newUsageError("--rounds, --viewers and --browsers must be positive and --duration whole seconds, got %d, %d, %d and %s",
					options.RoundCount, options.ViewerCount, options.BrowserCount, options.Duration)
			}
			if err := normalizeChoices("parts", options.Parts, egress.Parts); err != nil {
				return err
			}
			return egress.Run(command.Context(), command.OutOrStdout(), options)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Parts, "parts", egress.Parts, "the `parts` to run")
	flags.IntVar(&options.RoundCount, "rounds", 3, "runs of each contender")
	flags.IntVar(&options.ViewerCount, "viewers", 1500, "viewers or connections for each server core; a fifth of it without offload")
	flags.IntVar(&options.BrowserCount, "browsers", 200, "WebTransport viewers of the part browsers")
	flags.DurationVar(&options.Duration, "duration", 6*time.Second, "measured time of each throughput run")
	addSettingsFlag(command, &options.Settings)
	flags.StringVar(&options.ProfileDirectory, "profile-directory", "", "write each run's CPU and heap profiles and logs below this existing `directory`")
	return command
}
