package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/node/pki"
)

func newReloadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reload [SELECTOR...]",
		Short: "Make nodes read their configuration and secrets again",
		Long: "Make all or the selected nodes read the configuration and the secrets on their own machines again.\n" +
			"Limits that leave viewers without room are refused. One node of each role goes first, then a tenth, and then the rest.\n" +
			"If one loses its readiness or most of its viewers, or refuses most joins, all return to their previous configuration.\n" +
			"A node that rejects its files keeps the previous ones, and is named in the error.",
	}
	isForced := command.Flags().Bool("force", false, "reload all nodes at once, even if that evicts viewers")
	setControlFunc(command, []pki.Role{pki.RoleAdmin}, func(input controlInput) error {
		var err error
		if *isForced {
			err = input.client.ReloadAtOnce(command.Context(), input.targets)
		} else {
			err = input.client.ReloadInStages(command.Context(), input.deployment, input.targets)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Reloaded nodes: %d.\n", len(input.targets))
		for _, status := range input.client.CollectStatuses(command.Context(), input.targets) {
			if status.Warning != "" {
				command.PrintErrf("Warning from %s: %s.\n", status.Name, status.Warning)
			}
		}
		return nil
	})
	return command
}
