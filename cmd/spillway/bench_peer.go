package main

import "github.com/spf13/cobra"

func newPeerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "peer",
		Short: "Compare one part with existing software, in alternating runs on the same path",
	}
	command.AddCommand(
		// One line for each package in internal/bench/baseline.
		newEgressPeerCommand(),
		newHLSPeerCommand(),
		newReadyPeerCommand(),
		newShieldPeerCommand(),
		newLossyPeerCommand(),
		newPeerSteeringCommand(),
	)
	return command
}
