package main

import (
	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

func newMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge SCENARIO.yaml PARTIAL.json...",
		Short: "Merge the partial results of a run on several machines into its report",
		Args:  cobra.MinimumNArgs(2),
	}
	reportFiles := addReportFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var partials []*bench.Partial
		for _, path := range arguments[1:] {
			partial, err := bench.ReadPartial(path)
			if err != nil {
				return newUsageError("%w", err)
			}
			partials = append(partials, partial)
		}
		s, err := scenario.Load(arguments[0], scenario.Overrides{Seed: &partials[0].Run.Seed, Scale: partials[0].Run.Scale})
		if err != nil {
			return newUsageError("%w", err)
		}
		reportFiles.scenarioPath = arguments[0]
		return reportFiles.mergeAndWrite(command, s, partials)
	}
	return command
}
