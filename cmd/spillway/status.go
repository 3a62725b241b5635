package main

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status [SELECTOR...]",
		Short: "Show the state of each node",
		Long:  "Show the state of all or the selected nodes. The exit code is 1 unless all of them are ready.",
	}
	isJSON := command.Flags().Bool("json", false, "print JSON instead of a table")
	waitTimeout := command.Flags().Duration("wait", 0, "first wait up to this long for the nodes to be ready")
	setControlFunc(command, []pki.Role{pki.RoleMonitor, pki.RoleAdmin}, func(session controlSession) error {
		statuses := session.client.CollectReadyStatuses(command.Context(), session.targets, *waitTimeout)
		var err error
		if *isJSON {
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			err = encoder.Encode(statuses)
		} else {
			err = operations.WriteStatusTable(command.OutOrStdout(), statuses, time.Now())
		}
		if err != nil {
			return fmt.Errorf("write status: %w", err)
		}
		return operations.RequireAllReady(statuses)
	})
	return command
}
