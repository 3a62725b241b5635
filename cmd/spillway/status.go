package main

import (
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations"
	"github.com/bolero-sports/spillway/internal/operations/overview"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status [SELECTOR...]",
		Short: "Show what viewers see, and the state of each node",
		Long: "Show whether the channels are on air, the viewers' figures and the state of each node. With selectors, show only those nodes.\n" +
			"The exit code is 1 unless all of the nodes are ready.",
	}
	isJSON := command.Flags().Bool("json", false, "print JSON instead of a table")
	waitTimeout := command.Flags().Duration("wait", 0, "first wait up to this long for the nodes to be ready")
	setControlFunc(command, []pki.Role{pki.RoleMonitor, pki.RoleAdmin}, func(input controlInput) error {
		statuses := input.client.CollectReadyStatuses(command.Context(), input.targets, *waitTimeout)
		operations.CompareConfigurations(input.configured, statuses)
		var err error
		if *isJSON {
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			err = encoder.Encode(statuses)
		} else {
			err = writeStatusText(command.OutOrStdout(), input.deployment, statuses)
		}
		if err != nil {
			return fmt.Errorf("write status: %w", err)
		}
		return operations.RequireAllReady(statuses)
	})
	return command
}

// writeStatusText begins with the overview if statuses covers the whole deployment.
func writeStatusText(output io.Writer, deployment *config.Config, statuses []operations.NodeStatus) error {
	if len(statuses) == len(deployment.ListNodes()) {
		var nodes []overview.Node
		for _, status := range statuses {
			nodes = append(nodes, overview.Node{NodeStatus: status})
		}
		if err := overview.Build(deployment.Regions, nodes).WriteText(output); err != nil {
			return err
		}
	}
	return operations.WriteStatusTable(output, statuses, time.Now())
}
