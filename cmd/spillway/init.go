package main

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/secrets"
	"github.com/bolero-sports/spillway/internal/units"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Write a commented configuration and generate the secrets",
		Long: "Write a commented configuration for one region and generate the secrets.\n\n" +
			"Nothing is overwritten. If the configuration exists, only its secrets are generated.",
		Example: "  spillway init\n  spillway init --hosts 192.0.2.1,192.0.2.2,192.0.2.3 --edge-capacity 10Gbps --edge-max-viewers 2500",
		Args:    cobra.NoArgs,
	}
	configFile := addConfigFlag(command)
	edgeCapacity := units.Gbps
	hosts := command.Flags().StringSlice("hosts", []string{"127.0.0.1"}, "IP addresses or DNS names of the machines")
	command.Flags().Var(&edgeCapacity, "edge-capacity", "egress rate of each edge")
	edgeMaxViewers := command.Flags().Int("edge-max-viewers", 1000, "concurrent viewers of each edge")
	command.RunE = func(command *cobra.Command, _ []string) error {
		starter, err := config.NewStarter(*hosts, edgeCapacity, *edgeMaxViewers)
		if err != nil {
			return newUsageError("the flags give an invalid configuration: %w", err)
		}
		hasLayoutFlags := slices.ContainsFunc([]string{"hosts", "edge-capacity", "edge-max-viewers"}, command.Flags().Changed)
		if err := config.WriteStarter(configFile.path, starter); err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s.\n", configFile.path)
		} else if hasLayoutFlags || !errors.Is(err, fs.ErrExist) {
			return err
		}
		deployment, err := configFile.loadConfig()
		if err != nil {
			return err
		}
		if err := secrets.Directory(deployment.SecretsDirectory).Create(deployment.ListViewerHosts()); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Generated the secrets in %s.\nStart the nodes with `spillway cluster` on each machine.\n",
			deployment.SecretsDirectory)
		return nil
	}
	return command
}
