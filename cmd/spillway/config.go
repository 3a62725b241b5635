package main

import "github.com/spf13/cobra"

func newConfigCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "config",
		Short: "Check the configuration and print it with every default",
		Args:  cobra.NoArgs,
	}
	configFile := addConfigFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		deployment, err := configFile.loadConfig()
		if err != nil {
			return err
		}
		return deployment.Encode(command.OutOrStdout())
	}
	return command
}
