package main

import (
	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations"
)

// controlSession is the input of a command that calls running nodes.
type controlSession struct {
	deployment *config.Config
	targets    []config.Node
	client     *operations.Client
}

// setControlFunc makes command select nodes by its arguments, and call run with a client that has one of roles.
func setControlFunc(command *cobra.Command, roles []pki.Role, run func(controlSession) error) {
	configFile := addConfigFlag(command)
	command.Long += "\n\n" + selectorHelp
	command.RunE = func(_ *cobra.Command, selectors []string) error {
		deployment, targets, err := configFile.selectNodes(selectors)
		if err != nil {
			return err
		}
		client, err := operations.NewClient(deployment, roles...)
		if err != nil {
			return err
		}
		defer client.Close()
		return run(controlSession{deployment: deployment, targets: targets, client: client})
	}
}
