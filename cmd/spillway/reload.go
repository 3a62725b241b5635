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
	setControlFunc(command, []pki.Role{pki.RoleAdmin}, func(session controlSession) error {
		var err error
		if *isForced {
			err = session.client.ReloadAtOnce(command.Context(), session.targets)
		} else {
			err = session.client.ReloadInStages(command.Context(), session.deployment, session.targets)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Reloaded nodes: %d.\n", len(session.targets))
		for _, status := range session.client.CollectStatuses(command.Context(), session.targets) {
			if status.Warning != "" {
				command.PrintErrf("Warning from %s: %s.\n", status.Name, status.Warning)
			}
		}
		return nil
	})
	return command
}
