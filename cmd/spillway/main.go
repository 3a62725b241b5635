// Spillway is a live video delivery network. This executable runs its nodes and its tools.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/node/telemetry"
	_ "github.com/bolero-sports/spillway/internal/system/earlysignal"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful stop. Restoring the default action lets a second one end the process.
	context.AfterFunc(ctx, stop)
	os.Exit(executeCommand(ctx, newRootCommand()))
}

func newRootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:           "spillway",
		Short:         "A live video delivery network",
		Version:       telemetry.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addCommandGroup(root, "Publish and play:", []*cobra.Command{
		newPublishCommand(),
		newWatchCommand(),
		newGatewayCommand(),
	})
	addCommandGroup(root, "Operate a deployment:", []*cobra.Command{
		newInitCommand(),
		newConfigCommand(),
		newClusterCommand(),
		newTuneCommand(),
		newStatusCommand(),
		newDashboardCommand(),
		newTokenCommand(),
		newRevokeCommand(),
		newDrainCommand(),
		newReloadCommand(),
		newRestartCommand(),
		newRecoverCommand(),
		newSecretsCommand(),
	})
	addCommandGroup(root, "Run one node:", newNodeCommands())
	addCommandGroup(root, "Measure:", []*cobra.Command{
		newDemoCommand(),
		newBenchCommand(),
		newRehearseCommand(),
		newCheckCommand(),
		newPlotCommand(),
	})
	prepareNumericFlags(root)
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands []*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
