package main

import (
	"cmp"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench/baseline/throttled"
)

func newOverloadPeerCommand() *cobra.Command {
	var options throttled.Options
	command := &cobra.Command{
		Use:   "overload",
		Short: "Useful work of an edge, a steering node and a shield at several times their CPU's limit",
		Long: "Useful work of an edge, a steering node and a shield at several times their CPU's limit.\n\n" +
			"Each node first serves three times its limit, and is then left a third of the CPU time that this took.\n" +
			"The limits are 1,000 viewers, 300 joins per second and 60 edges. Needs taskset and about 8 cores.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			isInvalid := func(value float64) bool { return !(value > 0 && value <= 100) }
			if options.RoundCount < 1 || options.Duration <= 0 || isInvalid(options.Scale) || slices.ContainsFunc(options.Factors, isInvalid) {
				return newUsageError("--rounds and --duration must be positive, and --scale and --factors above 0 and at most 100, got %d, %s, %g and %g",
					options.RoundCount, options.Duration, options.Scale, options.Factors)
			}
			if err := cmp.Or(normalizeChoices("roles", options.Roles, throttled.Roles), normalizeChoices("throttles", options.Throttles, throttled.Throttles)); err != nil {
				return err
			}
			return throttled.Run(command.Context(), command.OutOrStdout(), options)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Roles, "roles", throttled.Roles, "the `roles` to overload")
	flags.StringSliceVar(&options.Throttles, "throttles", throttled.Throttles, "the `kinds` of throttling: stop the node for a part of every 40 ms, or compete for its core")
	flags.Float64SliceVar(&options.Factors, "factors", []float64{3, 10}, "offered `loads`, as multiples of the limit")
	flags.IntVar(&options.RoundCount, "rounds", 3, "runs of each combination")
	flags.DurationVar(&options.Duration, "duration", 16*time.Second, "measured time of each overload")
	flags.Float64Var(&options.Scale, "scale", 1, "factor for the limits")
	flags.StringVar(&options.Executable, "executable", "", "run the nodes with this `program`, such as an earlier release")
	addSettingsFlag(command, &options.Settings)
	flags.StringVar(&options.ProfileDirectory, "profile-directory", "", "write each run's CPU profile and logs below this existing `directory`")
	return command
}
