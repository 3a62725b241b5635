package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/node/secrets"
)

const distributionReminder = "Copy the secrets to every machine, then run `spillway reload`."

func newSecretsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "secrets",
		Short: "Export, renew and rotate certificates and keys",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	configFile := addConfigFlag(command)
	command.AddCommand(newExportCommand(configFile), newRenewCommand(configFile), newRotateCommand(configFile))
	return command
}

func newExportCommand(configFile *configFlag) *cobra.Command {
	return &cobra.Command{
		Use:   "export DIRECTORY SELECTOR...",
		Short: "Copy the secrets that some nodes or roles need",
		Long: "Copy to DIRECTORY only the secrets that the selected nodes need.\n\n" + selectorHelp +
			"\nIt may also be one of the roles publisher, admin and monitor.\n" +
			"The edge certificate is valid only for the selected edges. With the selector edge, it is valid for any.",
		Example: "  spillway secrets export machine-1/secrets 192.0.2.1\n  spillway secrets export encoder/secrets publisher",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			deployment, err := configFile.loadConfig()
			if err != nil {
				return err
			}
			roles, err := deployment.SelectRoles(arguments[1:])
			if err != nil {
				return newUsageError("%s: %w", configFile.path, err)
			}
			source, edgeNames := secrets.Directory(deployment.SecretsDirectory), selectEdgeNames(deployment, arguments[1:])
			if len(edgeNames) > 0 && !source.HasAuthority() {
				command.PrintErrf("%s lacks authority.key, so edge.crt is copied without a restriction to the selected edges.\n", source)
				edgeNames = nil
			}
			return source.Export(secrets.Directory(arguments[0]), roles, edgeNames...)
		},
	}
}

// selectEdgeNames returns the edges that match selectors, or nil if a selector is their role.
func selectEdgeNames(deployment *config.Config, selectors []string) (edgeNames []string) {
	if slices.ContainsFunc(selectors, func(selector string) bool { return strings.EqualFold(selector, string(pki.RoleEdge)) }) {
		return nil
	}
	for _, entry := range config.FilterNodes(deployment.ListNodes(), selectors) {
		if entry.Role == pki.RoleEdge {
			edgeNames = append(edgeNames, entry.Name)
		}
	}
	return edgeNames
}

func newRenewCommand(configFile *configFlag) *cobra.Command {
	return &cobra.Command{
		Use:   "renew",
		Short: "Issue new certificates, for example after adding a viewer address",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return updateSecrets(command, configFile, secrets.Directory.RenewCertificates)
		},
	}
}

func newRotateCommand(configFile *configFlag) *cobra.Command {
	return &cobra.Command{
		Use:   "rotate token|ticket|authority add|promote|retire",
		Short: "Perform one step of a key rotation",
		Long: "Replace a key without dropping viewers, in three steps:\n\n" +
			"  add      create a key that verifies but does not sign\n" +
			"  promote  sign with the added key; the previous one still verifies\n" +
			"  retire   delete the key that does not sign\n\nAfter each step: " + distributionReminder,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			kind, step, err := secrets.ParseRotation(arguments[0], arguments[1])
			if err != nil {
				return newUsageError("%w", err)
			}
			return updateSecrets(command, configFile, func(directory secrets.Directory, viewerHosts []string) error {
				return directory.Rotate(kind, step, viewerHosts)
			})
		},
	}
}

func updateSecrets(command *cobra.Command, configFile *configFlag, update func(secrets.Directory, []string) error) error {
	deployment, err := configFile.loadConfig()
	if err != nil {
		return err
	}
	if err := update(secrets.Directory(deployment.SecretsDirectory), deployment.ListViewerHosts()); err != nil {
		return err
	}
	fmt.Fprintln(command.OutOrStdout(), distributionReminder)
	return nil
}
