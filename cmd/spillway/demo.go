package main

import (
	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench/demo"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Start a local cluster, play a small kickoff with an edge death, and show the result",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return demo.Run(command.Context(), command.OutOrStdout())
		},
	}
}
