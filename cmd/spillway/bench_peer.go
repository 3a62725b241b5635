package main

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

func newPeerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "peer",
		Short: "Compare one part with existing software, in alternating runs on the same path",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newEgressPeerCommand(),
		newHLSPeerCommand(),
		newModelPeerCommand(),
		newOverloadPeerCommand(),
		newReadyPeerCommand(),
		newShieldPeerCommand(),
		newLossyPeerCommand(),
		newSteeringPeerCommand(),
	)
	return command
}

// normalizeChoices converts the values of a flag to lower case, and returns a usage error for one that is not in choices.
func normalizeChoices(flagName string, values, choices []string) error {
	for index, value := range values {
		values[index] = strings.ToLower(strings.TrimSpace(value))
		if !slices.Contains(choices, values[index]) {
			return newUsageError("--%s must be among %v, got %q", flagName, choices, value)
		}
	}
	return nil
}
