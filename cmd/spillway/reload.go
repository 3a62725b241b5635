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
			"No viewer is dropped. A node that rejects its files keeps the previous ones, and is named in the error.",
	}
	setControlFunc(command, []pki.Role{pki.RoleAdmin}, func(session controlSession) error {
		if err := session.client.Reload(command.Context(), session.targets); err != nil {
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
