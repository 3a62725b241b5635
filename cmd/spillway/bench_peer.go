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
		newReadyPeerCommand(),
		newShieldPeerCommand(),
		newLossyPeerCommand(),
		newSteeringPeerCommand(),
	)
	return command
}

// normalizeParts converts the elements of --parts to lower case, and returns a usage error for one that is not in knownParts.
func normalizeParts(parts, knownParts []string) error {
	for index, part := range parts {
		parts[index] = strings.ToLower(strings.TrimSpace(part))
		if !slices.Contains(knownParts, parts[index]) {
			return newUsageError("--parts must be among %v, got %q", knownParts, part)
		}
	}
	return nil
}
