package main

import (
	"errors"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/bench"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// reportFlags names the files that receive a report.
type reportFlags struct {
	jsonPath, htmlPath string
	// scenarioPath names the scenario in the report.
	scenarioPath string
}

func addReportFlags(command *cobra.Command) *reportFlags {
	var f reportFlags
	command.Flags().StringVar(&f.jsonPath, "report", "", "write the report to `file` as JSON")
	command.Flags().StringVar(&f.htmlPath, "html", "", "write the report's plots to `file` as a web page")
	return &f
}

// mergeAndWrite prints and writes the report, and returns an error unless the run passes.
func (f *reportFlags) mergeAndWrite(command *cobra.Command, s *scenario.Scenario, partials []*bench.Partial) error {
	if partials[0].Run.IsRehearsal {
		return f.writeRehearsal(command.OutOrStdout(), s, partials)
	}
	result, deployment, err := bench.Merge(s, partials)
	if err != nil {
		return newUsageError("%w", err)
	}
	output := command.OutOrStdout()
	return errors.Join(f.writeFiles(result), deployment.WriteSummary(output), result.WriteSummary(output), requirePassingRun(result))
}

func requirePassingRun(result *report.Report) error {
	if !result.IsPassing() {
		return errors.New("the run is invalid or a promise is violated")
	}
	return nil
}

func (f *reportFlags) writeFiles(result *report.Report) error {
	result.Scenario, result.Date = filepath.Base(f.scenarioPath), time.Now().UTC().Truncate(time.Second)
	return errors.Join(
		writeOutputFile(f.jsonPath, result.WriteJSON),
		writeOutputFile(f.htmlPath, func(output io.Writer) error { return report.WriteHTML(output, result) }),
	)
}
