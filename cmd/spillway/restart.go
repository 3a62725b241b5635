package main

import (
	"log"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations"
)

func newRestartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restart [SELECTOR...]",
		Short: "Restart nodes one at a time, for example after an upgrade",
		Long: "Restart all or the selected nodes: first the origin replicas one at a time, then one node at a time in each region, steering last.\n" +
			"Each node exits, and `spillway cluster` or systemd starts it again. Under `spillway cluster` an edge keeps its HLS connections; otherwise it drains. The first failure ends the restart.",
	}
	var options operations.RestartOptions
	command.Flags().DurationVar(&options.Timeout, "timeout", 2*time.Minute, "time for one node to stop and become ready again")
	command.Flags().DurationVar(&options.Pause, "pause", 3*time.Second, "time between one node's readiness and the next one's stop")
	isForced := command.Flags().Bool("force", false, "stop an edge that cannot keep its connections, even if it has HLS players that cannot change their edge")
	requirePositiveFlags(command, "timeout")
	setControlFunc(command, []pki.Role{pki.RoleAdmin}, func(input controlInput) error {
		progress := log.New(command.OutOrStdout(), "", 0)
		options.OnRestarted = func(target config.Node, elapsed time.Duration) {
			progress.Printf("Restarted %s in %v.", target.Name, elapsed.Round(100*time.Millisecond))
		}
		if *isForced {
			options.OnCutOff = func(target config.Node, viewers string) {
				progress.Printf("Stopping %s cuts off up to %s.", target.Name, viewers)
			}
		}
		return input.client.RestartNodes(command.Context(), input.deployment, input.targets, options)
	})
	return command
}
