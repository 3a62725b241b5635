package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench/baseline/lossylinks"
)

func newLossyPeerCommand() *cobra.Command {
	var options lossylinks.Options
	command := &cobra.Command{
		Use:   "lossy",
		Short: "Joins, stalls and bitrate under loss against HLS from nginx, sharing with TCP, and client CPU",
		Long: "Joins, stalls and bitrate under loss against HLS from nginx, sharing with TCP, and client CPU.\n\n" +
			"Needs root, iproute2, nginx, /dev/net/tun, the kernel's BBR and about 8 cores.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if min(options.JoinCount, options.PlayerCount) < 1 || options.JoinCount+options.PlayerCount > lossylinks.MaxViewerCount || options.Duration <= 0 {
				return newUsageError("--joins, --players and --duration must be positive, with at most %d viewers in all, got %d, %d and %s",
					lossylinks.MaxViewerCount, options.JoinCount, options.PlayerCount, options.Duration)
			}
			if err := normalizeChoices("parts", options.Parts, lossylinks.Parts); err != nil {
				return err
			}
			return lossylinks.Run(command.Context(), command.OutOrStdout(), options)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Parts, "parts", lossylinks.Parts, "the `parts` to run")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "measured time of each part")
	flags.IntVar(&options.JoinCount, "joins", 600, "viewers that leave after their first segment, for each link and contender")
	flags.IntVar(&options.PlayerCount, "players", 4, "viewers that play throughout, for each link and contender")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the links' losses")
	addSettingsFlag(command, &options.Settings)
	return command
}
