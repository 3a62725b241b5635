package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/history"
)

// The quality that viewers are meant to get. Unlike a promise, a miss does not fail a run, because a scenario may overload the cluster on purpose.
const (
	maxGoodStallRatio   = 0.0005
	minGoodBitrateRatio = 0.85
)

var promiseTexts = map[checker.Kind]string{
	checker.Durability:  "A saved segment is on 2 of 3 origin replicas, and survives any single crash.",
	checker.Integrity:   "Every delivered segment is byte-identical to the published one.",
	checker.Order:       "Segments arrive in order, and each skipped one is marked.",
	checker.Capacity:    "No edge exceeds its limit on viewers or on bits per second.",
	checker.SilentStall: "A viewer that gets no media is told why within 5 s.",
	checker.Failover:    "When an edge dies, only its viewers move, and they resume within 5 s at their next segment.",
	checker.LiveLag:     "A viewer trails the live point by at most 3 segments, or is jumped forward and told so.",
}

// page is the data of the HTML template.
type page struct {
	Title    string
	Sections []section
	Columns  []summaryColumn
	Charts   []chart
}

// section describes one report. Status fields are CSS classes: passed, warning or failed.
type section struct {
	Name, Date, Status, Verdict, Setup, Generator string
	// Findings says what made the run invalid, and how viewers suffered.
	Findings, Faults []string
	Promises         []promiseResult
	Rows             [][]string
}

type promiseResult struct {
	Kind                 checker.Kind
	Text, Status, Result string
	Examples             []string
}

// WriteHTML writes one self-contained page with the results of reports, and their plots overlaid.
func WriteHTML(output io.Writer, reports ...*Report) error {
	data := page{Columns: summaryColumns, Charts: buildCharts(reports)}
	var names []string
	for _, report := range reports {
		data.Sections = append(data.Sections, report.buildSection())
		names = append(names, cmp.Or(report.Scenario, report.Name, "unnamed scenario"))
	}
	data.Title = strings.Join(slices.Compact(names), ", ")
	return templates.Execute(output, data)
}

func (r *Report) buildSection() section {
	built := section{
		Name: cmp.Or(r.Name, r.Scenario, "Run"), Setup: r.describeSetup(), Generator: string(r.describeGenerator()),
		Findings: r.ListQualityFindings(), Rows: r.buildLabelledRows(),
	}
	if !r.Date.IsZero() {
		built.Date = r.Date.UTC().Format("2 January 2006, 15:04 MST")
	}
	checks := r.getChecks()
	switch {
	case !r.Valid:
		built.Status, built.Verdict = "failed", "The run is invalid, so its figures prove nothing."
	case checks.CountViolations() > 0:
		built.Status, built.Verdict = "failed", describeViolations(checks)
	case len(built.Findings) > 0:
		built.Status, built.Verdict = "warning", "No promise was violated, but viewers did not get good playback."
	default:
		built.Status, built.Verdict = "passed", "No promise was violated, and viewers got good playback."
	}
	for _, reason := range r.InvalidReasons {
		built.Findings = append(built.Findings, "Invalid: "+reason+".")
	}
	for _, kind := range checker.Kinds {
		built.Promises = append(built.Promises, r.describePromise(checks, kind))
	}
	for _, fault := range r.Faults {
		text := fmt.Sprintf("At %.1f s: %s", fault.AtSeconds, fault.describe(maxListedNodeCount))
		if fault.DurationSeconds > 0 {
			text += fmt.Sprintf(", for %.1f s", fault.DurationSeconds)
		}
		built.Faults = append(built.Faults, text)
	}
	return built
}

func describeViolations(checks *checker.Result) (text string) {
	for _, kind := range checker.Kinds {
		if checks.Counts[kind] > 0 {
			text += fmt.Sprintf(" “%s”", promiseTexts[kind])
		}
	}
	return "A promise was violated:" + text
}

// buildLabelledRows adds each column's unit and each window's times to buildSummaryRows.
func (r *Report) buildLabelledRows() [][]string {
	rows := r.buildSummaryRows()
	for index, column := range summaryColumns {
		if column.Unit != "" {
			rows[0][index] += " (" + column.Unit + ")"
		}
	}
	for _, row := range rows[1:] {
		if window := r.Windows[row[0]]; window != nil {
			row[0] += fmt.Sprintf(", %g–%g s", window.StartSeconds, window.EndSeconds)
		}
	}
	return rows
}

func (r *Report) describePromise(checks *checker.Result, kind checker.Kind) promiseResult {
	result := promiseResult{Kind: kind, Text: promiseTexts[kind], Result: "Not tested by this run"}
	if count := checks.Counts[kind]; count > 0 {
		result.Status, result.Result = "failed", fmt.Sprintf("Violated (%d)", count)
	} else if slices.Contains(checks.Checked, kind) {
		result.Status, result.Result = "passed", "Kept"
		if outcome := r.describeLateFailover(); outcome != "" && (kind == checker.Failover || kind == checker.LiveLag) {
			result.Status, result.Result = "warning", "Kept where it applies"
			result.Examples = append(result.Examples, "Some viewers lost their edge and "+outcome+". The promise excludes those that left first, and those for whom the cluster had no room or no stream.")
		} else if seconds := r.countStalledSeconds(); seconds > history.FailoverLimit.Seconds() && kind == checker.LiveLag {
			result.Status, result.Result = "warning", "Kept where it applies"
			result.Examples = append(result.Examples, fmt.Sprintf("Viewers were stalled for %g s in a row. The promise excludes the time in which a viewer had no edge or no stream.", seconds))
		}
	}
	for _, example := range checks.Examples[kind] {
		result.Examples = append(result.Examples, fmt.Sprintf("At %.1f s: %s", example.Time.Seconds(), example.Detail))
	}
	return result
}

// describeLateFailover returns "" if every failover has met its limit.
func (r *Report) describeLateFailover() string {
	switch failover := r.Windows[WholeRun].Failover; {
	case failover == nil || failover.Max <= float64(history.FailoverLimit.Milliseconds()):
		return ""
	case failover.Max >= UnfinishedMilliseconds:
		return "never resumed"
	default:
		return fmt.Sprintf("resumed only after up to %.1f s", failover.Max/1000)
	}
}

// countStalledSeconds returns the longest run of seconds with a stalled viewer, or 0 if the stall ratio meets its target.
// It does not depend on the list of faults, which a rehearsal lacks.
func (r *Report) countStalledSeconds() (longest float64) {
	if ratio := r.Windows[WholeRun].StallRatio; ratio == nil || *ratio <= maxGoodStallRatio {
		return 0
	}
	var current float64
	for _, count := range r.TimeSeries.StalledViewerCount {
		if current++; count == nil || *count < 1 {
			current = 0
		}
		longest = max(longest, current)
	}
	return longest
}

// isRehearsal reports whether the run has started no node, and so knows neither the edges' capacity nor their faults.
func (r *Report) isRehearsal() bool { return len(r.ProcessCounts) == 0 }

// ListQualityFindings describes each way in which the whole run's viewers fared badly.
func (r *Report) ListQualityFindings() (findings []string) {
	metrics := r.Windows[WholeRun]
	if metrics.PeakViewerCount == 0 {
		findings = append(findings, "No viewer played.")
	}
	if ratio := metrics.StallRatio; ratio != nil && *ratio > maxGoodStallRatio {
		findings = append(findings, fmt.Sprintf("Viewers were frozen or skipped media for %.3g%% of their time. The target is under %g%%.", 100**ratio, 100*maxGoodStallRatio))
	}
	if ratio := metrics.BitrateRatio; ratio != nil && *ratio < minGoodBitrateRatio {
		format := "Viewers got %.1f%% of the bitrate that links and capacity allowed. The target is %g%%."
		if r.isRehearsal() {
			format = "Viewers got %.1f%% of the bitrate that their links allowed. The target is %g%% if the edges have the capacity, which a rehearsal does not know."
		}
		findings = append(findings, fmt.Sprintf(format, 100**ratio, 100*minGoodBitrateRatio))
	}
	if ratio := metrics.CapacityRatio; ratio != nil && *ratio < minGoodBitrateRatio {
		findings = append(findings, fmt.Sprintf("The edges had capacity for %.1f%% of the bitrate that the viewers' links allowed.", 100**ratio))
	}
	for _, group := range []struct {
		count  int64
		format string
	}{
		{metrics.UnfinishedJoinCount, "%d joins never finished."},
		{metrics.RefusedViewerCount, "%d viewers were told to retry."},
		{metrics.FailedViewerCount, "%d viewers ended with an error."},
	} {
		if group.count > 0 {
			findings = append(findings, fmt.Sprintf(group.format, group.count))
		}
	}
	return findings
}

func (r *Report) describeSetup() string {
	nodes := "This is a rehearsal against a running deployment"
	if counts := r.ProcessCounts; !r.isRehearsal() {
		nodes = fmt.Sprintf("Processes: %d origin, %d shield, %d steering, %d edge", counts["origin"], counts["shield"], counts["steering"], counts["edge"])
	}
	return fmt.Sprintf("%g s with up to %d viewers. %s. Seed %d. Scale factors, where 1 is the scenario as written: %s.",
		r.Windows[WholeRun].EndSeconds, r.Windows[WholeRun].PeakViewerCount, nodes, r.Seed, r.formatScale())
}

// maxListedNodeCount keeps the failure of a whole region on one line.
const maxListedNodeCount = 8

// describe returns the action and up to maxNodeCount of its nodes.
func (f *FaultMark) describe(maxNodeCount int) string {
	text := strings.ReplaceAll(string(f.Action), "_", " ") + " " + strings.Join(f.Nodes[:min(len(f.Nodes), maxNodeCount)], ", ")
	if len(f.Nodes) > maxNodeCount {
		text += fmt.Sprintf(" +%d", len(f.Nodes)-maxNodeCount)
	}
	return text
}
