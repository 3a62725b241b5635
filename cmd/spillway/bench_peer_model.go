package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench/baseline/hlsmodel"
	"github.com/bolero-sports/spillway/internal/config/units"
)

func newModelPeerCommand() *cobra.Command {
	var options hlsmodel.Options
	var loss units.Percentage
	command := &cobra.Command{
		Use:   "hls-model",
		Short: "The benchmark's HLS viewer against hls.js in Chromium",
		Long: "The benchmark's HLS viewer against hls.js in Chromium.\n\n" +
			"Needs ffmpeg, chromium, npm ci, and root or a user namespace.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.Loss = float64(loss); options.RoundCount < 1 || options.RTT < 0 || loss >= 1 {
				return newUsageError("--rounds must be positive, --rtt not negative and --loss below 100%%, got %d, %s and %s", options.RoundCount, options.RTT, &loss)
			}
			return runInNamespace(command, func() error { return hlsmodel.Run(command.Context(), command.OutOrStdout(), options) })
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.RoundCount, "rounds", 5, "runs of each player, with four viewers each")
	flags.DurationVar(&options.RTT, "rtt", 60*time.Millisecond, "round-trip time of each viewer's 20 Mbit/s link")
	flags.Var(&loss, "loss", "packet loss in each direction")
	flags.BoolVar(&options.MeasuresFreeze, "freeze", false, "also drop all packets of each viewer's edge, and measure the freeze")
	flags.StringVar(&options.LibraryPath, "library", "node_modules/hls.js/dist/hls.min.js", "`file` of hls.js")
	return command
}
