package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench/checker"
)

func newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check HISTORY",
		Short: "Check a recorded history against the promises",
		Long: "Check the file that `spillway bench --history` wrote, and describe the first violations of each kind.\n" +
			"The exit code is 0 without a violation, 1 with one, and 2 if the file is not a complete history.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := os.Open(arguments[0])
			if err != nil {
				return newUsageError("%w", err)
			}
			defer file.Close()
			result, err := checker.CheckHistory(file)
			if err != nil {
				return newUsageError("%s: %w", arguments[0], err)
			}
			if err := result.WriteSummary(command.OutOrStdout()); err != nil {
				return err
			}
			if count := result.CountViolations(); count > 0 {
				return fmt.Errorf("violation count is %d", count)
			}
			return nil
		},
	}
}
