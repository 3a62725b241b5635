package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
)

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain SELECTOR...",
		Short: "Move the viewers of edges to other edges",
		Long: "Move the viewers of the selected edges to other edges, and wait until they are empty.\n" +
			"The exit code is 1 if viewers were still there at the deadline, and were cut off, or if HLS players still need the edge's redirects.\n" +
			"A drained edge keeps running, and admits no viewer until --cancel or a restart.",
		Example: "  spillway drain edge-2 --deadline 20s",
		Args:    cobra.MinimumNArgs(1),
	}
	deadline := command.Flags().Duration("deadline", 30*time.Second, "time by which every viewer has moved")
	isCancel := command.Flags().Bool("cancel", false, "admit viewers again")
	command.MarkFlagsMutuallyExclusive("deadline", "cancel")
	requirePositiveFlags(command, "deadline")
	setControlFunc(command, []pki.Role{pki.RoleAdmin}, func(input controlInput) error {
		edges := slices.DeleteFunc(input.targets, func(target config.Node) bool { return target.Role != pki.RoleEdge })
		if len(edges) == 0 {
			return newUsageError("only edges can be drained, and %q selects none", command.Flags().Args())
		}
		if *isCancel {
			return input.client.CancelDrain(command.Context(), edges)
		}
		if err := input.client.Drain(command.Context(), edges, *deadline); err != nil {
			return err
		}
		for _, edge := range edges {
			fmt.Fprintf(command.OutOrStdout(), "%s has no viewers.\n", edge.Name)
		}
		return nil
	})
	return command
}
