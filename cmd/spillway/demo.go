package main

import (
	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench/demo"
	"github.com/bolero-sports/spillway/internal/bench/video"
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a local cluster, play a small kickoff with an edge death, and show the result",
		Args:  cobra.NoArgs,
	}
	playsVideo := command.Flags().Bool("video", false, "instead, play a test picture from ffmpeg and print the player page's address")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *playsVideo {
			return video.RunDemo(command.Context(), command.OutOrStdout(), command.ErrOrStderr())
		}
		return demo.Run(command.Context(), command.OutOrStdout())
	}
	return command
}
