package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/origin"
	"github.com/bolero-sports/spillway/internal/shield"
	"github.com/bolero-sports/spillway/internal/steering"
)

// nodeRunFuncs maps each node role to its implementation.
var nodeRunFuncs = map[pki.Role]node.RunFunc{
	pki.RoleOrigin:   origin.Run,
	pki.RoleShield:   shield.Run,
	pki.RoleSteering: steering.Run,
	pki.RoleEdge:     edge.Run,
}

func newNodeCommands() []*cobra.Command {
	return []*cobra.Command{
		newNodeCommand(pki.RoleOrigin, "Run an origin replica, which stores segments"),
		newNodeCommand(pki.RoleShield, "Run a shield, which caches segments for a region's edges"),
		newNodeCommand(pki.RoleSteering, "Run a steering node, which places viewers on edges"),
		newNodeCommand(pki.RoleEdge, "Run an edge, which sends segments to viewers"),
	}
}

func newNodeCommand(role pki.Role, summary string) *cobra.Command {
	command := &cobra.Command{
		Use:   string(role) + " --name NODE",
		Short: summary,
		Long:  summary + ".\n\nSIGHUP reloads the configuration and the secrets. SIGTERM drains the node and stops it.",
		Args:  cobra.NoArgs,
	}
	configFile := addConfigFlag(command)
	impairments := addImpairFlag(command)
	name := command.Flags().String("name", "", "name of the `node` in the configuration")
	healthAddress := command.Flags().String("health-address", "", "serve /healthz and /readyz over plain HTTP on this `address`, such as :8080")
	requireFlags(command, "name")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options := node.Options{ConfigPath: configFile.path, Name: *name, Role: role, HealthAddress: *healthAddress, LogOutput: openLogQueue(command)}
		err := impairments.runNode(options, nodeRunFuncs[role])
		if _, isConfigError := errors.AsType[node.ConfigError](err); isConfigError {
			return newUsageError("%w", err)
		}
		return err
	}
	return command
}
