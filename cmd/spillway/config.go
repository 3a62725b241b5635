package main

import (
	"errors"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/operations"
)

func newConfigCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "config",
		Short: "Check the configuration and print it with every default",
		Args:  cobra.NoArgs,
	}
	configFile := addConfigFlag(command)
	isQuiet := command.Flags().BoolP("quiet", "q", false, "print only errors")
	printsTargets := command.Flags().Bool("prometheus-targets", false, "print the nodes for Prometheus's file_sd_configs instead")
	command.MarkFlagsMutuallyExclusive("quiet", "prometheus-targets")
	command.RunE = func(command *cobra.Command, _ []string) error {
		deployment, err := configFile.loadConfig()
		if err != nil {
			return err
		}
		if err := deployment.CheckShields(); err != nil {
			return newUsageError("%s: %w", configFile.path, err)
		}
		// A machine without steering nodes and edges need not have these files.
		if err := node.CheckClientMap(deployment, deployment.ListNodes()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return newUsageError("%s: %w", configFile.path, err)
		}
		if *isQuiet {
			return nil
		}
		if *printsTargets {
			return operations.WritePrometheusTargets(command.OutOrStdout(), deployment.ListNodes())
		}
		return deployment.Encode(command.OutOrStdout())
	}
	return command
}
