package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/node/secrets"
)

type rehearseFlags struct {
	options                         bench.RehearsalOptions
	steering                        []string
	scale, secretsPath, partialPath string
	report                          *reportFlags
}

func newRehearseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rehearse SCENARIO.yaml --steering REGION=HOST:PORT,...",
		Short: "Play a scenario's audience against a running deployment",
		Long: "Play the audience of a scenario, on its links, against a deployment that carries its channels. Its nodes and faults are ignored.\n" +
			"The exit code is 0 if the run is valid and the viewers got good playback. See docs/guides/match-day.md.",
		Example: "  spillway rehearse scenarios/matchday.yaml --steering north=192.0.2.1:8301 --steering south=198.51.100.1:8301 --html rehearsal.html",
		Args:    cobra.ExactArgs(1),
	}
	f := rehearseFlags{report: addReportFlags(command)}
	flags := command.Flags()
	flags.StringArrayVar(&f.steering, "steering", nil, "steering nodes of one region of the scenario, as `REGION=HOST:PORT,...`; repeat it for each region")
	flags.StringVar(&f.secretsPath, "secrets", "secrets", "`directory` with token.keys, and with ca.crt unless the viewer certificate is public")
	flags.StringVar(&f.scale, "scale", "", "`factors` that replace the file's, such as viewers=0.1")
	flags.IntVar(&f.options.MachineCount, "machine-count", 1, "divide the audience among this `number` of machines")
	flags.IntVar(&f.options.Generator.MachineIndex, "machine-index", 0, "`index` of this machine, from 0")
	flags.TimeVar(&f.options.WarmUpStart, "start", time.Time{}, []string{time.RFC3339}, "RFC 3339 `time` at which the warm-up begins on every machine")
	flags.StringVar(&f.partialPath, "partial", "", "write this machine's result to `file`, for spillway bench merge")
	command.MarkFlagsRequiredTogether("machine-count", "machine-index", "start", "partial")
	command.MarkFlagsMutuallyExclusive("partial", "report")
	command.MarkFlagsMutuallyExclusive("partial", "html")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		f.report.scenarioPath, f.options.Observer = arguments[0], &bench.Printer{Output: command.ErrOrStderr(), Interval: benchProgressInterval}
		if err := f.completeOptions(); err != nil {
			return newUsageError("%w", err)
		}
		partial, err := bench.Rehearse(command.Context(), f.options)
		if err != nil {
			return err
		}
		if f.partialPath != "" {
			return writeOutputFile(f.partialPath, func(output io.Writer) error { return json.NewEncoder(output).Encode(partial) })
		}
		return f.report.mergeAndWrite(command, f.options.Generator.Scenario, []*bench.Partial{partial})
	}
	return command
}

func (f *rehearseFlags) completeOptions() error {
	options, now := &f.options, time.Now()
	if index := options.Generator.MachineIndex; index < 0 || index >= options.MachineCount {
		return fmt.Errorf("--machine-index must be at least 0 and below --machine-count, got %d and %d", index, options.MachineCount)
	}
	if options.WarmUpStart = cmp.Or(options.WarmUpStart, now); options.WarmUpStart.Before(now) {
		return fmt.Errorf("--start must be in the future, got %s", options.WarmUpStart.Format(time.RFC3339))
	}
	scale, err := scenario.ParseScale(f.scale)
	if err != nil {
		return fmt.Errorf("--scale: %w", err)
	}
	plan, err := scenario.Load(f.report.scenarioPath, scenario.Overrides{Scale: scale})
	if err != nil {
		return err
	}
	options.Generator.Scenario, options.SteeringHosts = plan, make([][]string, len(plan.Regions))
	for _, text := range f.steering {
		name, hosts, err := parseRegionFlag("--steering", text)
		index := slices.IndexFunc(plan.Regions, func(region scenario.Region) bool { return strings.EqualFold(region.Name, name) })
		if index < 0 {
			return cmp.Or(err, fmt.Errorf("--steering names the region %q, which the scenario lacks", name))
		}
		options.SteeringHosts[index] = append(options.SteeringHosts[index], hosts...)
	}
	if index := slices.IndexFunc(options.SteeringHosts, func(hosts []string) bool { return hosts == nil }); index >= 0 {
		return fmt.Errorf("the scenario's region %[1]s needs --steering %[1]s=HOST:PORT", plan.Regions[index].Name)
	}
	return errors.Join(f.readSecrets(), checkOutputPaths(f.report.jsonPath, f.report.htmlPath, f.partialPath))
}

func (f *rehearseFlags) readSecrets() error {
	directory := secrets.Directory(f.secretsPath)
	keys, keysErr := directory.ReadTokenKeys()
	authorities, authoritiesErr := directory.ReadViewerAuthorities()
	if err := errors.Join(keysErr, authoritiesErr); err != nil {
		return err
	}
	f.options.Generator.TokenKey, f.options.Generator.TrustedAuthorities = keys[0], authorities
	return nil
}

// writeRehearsal is mergeAndWrite for a rehearsal, which also fails if viewers fared badly.
func (f *reportFlags) writeRehearsal(output io.Writer, plan *scenario.Scenario, partials []*bench.Partial) error {
	result, err := bench.MergeRehearsal(plan, partials)
	if err != nil {
		return newUsageError("%w", err)
	}
	// In any large audience, some viewers leave within seconds, before their join could finish.
	findings, all := result.ListQualityFindings(), result.Windows[report.WholeRun]
	if len(findings) == 1 && all.UnfinishedJoinCount > 0 && all.Join.P99 < report.UnfinishedMilliseconds {
		fmt.Fprintln(output, findings[0])
	} else if len(findings) > 0 {
		err = fmt.Errorf("viewers did not get good playback: %s", strings.Join(findings, " "))
	}
	return errors.Join(f.writeFiles(result), result.WriteSummary(output), requirePassingRun(result), err)
}
