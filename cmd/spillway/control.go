package main

import (
	"slices"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations"
)

// controlInput is the input of a command that calls running nodes.
type controlInput struct {
	// deployment is configured with the edges that only report to steering.
	configured, deployment *config.Config
	targets                []config.Node
	client                 *operations.Client
}

// setControlFunc makes command select nodes by its arguments, and call run with a client that has one of roles.
func setControlFunc(command *cobra.Command, roles []pki.Role, run func(controlInput) error) {
	configFile := addConfigFlag(command)
	command.Long += "\n\n" + selectorHelp
	command.RunE = func(command *cobra.Command, selectors []string) error {
		configured, err := configFile.loadConfig()
		if err != nil {
			return err
		}
		client, err := operations.NewClient(configured, roles...)
		if err != nil {
			return err
		}
		defer client.Close()
		deployment := configured
		isNoNodeName := func(selector string) bool { _, isFound := configured.FindNode(selector); return !isFound }
		if len(selectors) == 0 || slices.ContainsFunc(selectors, isNoNodeName) {
			deployment = client.AddReportingEdges(command.Context(), configured)
		}
		targets, err := deployment.SelectNodes(selectors)
		if err != nil {
			return newUsageError("%s: %w", configFile.path, err)
		}
		return run(controlInput{configured: configured, deployment: deployment, targets: targets, client: client})
	}
}
