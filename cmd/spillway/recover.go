package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations"
)

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --without REPLICA",
		Short: "Let two origin replicas continue without the third",
		Long: "Let two origin replicas stop waiting for a third that will not return soon. They suspend it, and readmit it when it returns.\n" +
			"The command refuses unless the two are certain to hold every saved segment. With --accept-loss it continues anyway:\n" +
			"segments that only the third replica holds then become gaps. It returns once both replicas hold every segment.",
		Example: "  spillway recover --without origin-3",
		Args:    cobra.NoArgs,
	}
	configFile := addConfigFlag(command)
	name := command.Flags().String("without", "", "name of the absent replica")
	acceptsLoss := command.Flags().Bool("accept-loss", false, "continue even if only the absent replica may hold some saved segments")
	timeout := command.Flags().Duration("timeout", 2*time.Minute, "time for both other replicas to become ready")
	command.RunE = func(*cobra.Command, []string) error {
		deployment, err := configFile.loadConfig()
		if err != nil {
			return err
		}
		absent, _ := deployment.FindNode(*name)
		if absent.Role != pki.RoleOrigin {
			return newUsageError("--without must name an origin replica, got %q", *name)
		}
		client, err := operations.NewClient(deployment, pki.RoleAdmin)
		if err != nil {
			return err
		}
		defer client.Close()
		if err := client.RecoverWithout(command.Context(), deployment, absent, *acceptsLoss, *timeout); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "The origin continues without %s.\n", absent.Name)
		return nil
	}
	return command
}
