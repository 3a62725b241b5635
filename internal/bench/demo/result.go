package demo

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/report"
)

// promises lists each promise with the kinds of violation that break it.
var promises = []struct {
	text  string
	kinds []checker.Kind
}{
	{"Every saved segment can be read back", []checker.Kind{checker.Durability}},
	{"Segments arrive byte-identical and in order, with every skip marked", []checker.Kind{checker.Integrity, checker.Order}},
	{"No edge exceeds its cap, and no viewer stalls silently", []checker.Kind{checker.Capacity, checker.SilentStall}},
	{"Only a dead edge's viewers move, and they resume within 5 s", []checker.Kind{checker.Failover}},
	{"No viewer trails the live point by over 3 segments without a jump", []checker.Kind{checker.LiveLag}},
}

func countViolations(result *report.Report) (count int64) {
	for _, kindCount := range result.Violations {
		count += kindCount
	}
	return count
}

func writeResult(output io.Writer, result *report.Report) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	all, kickoff := result.Windows[report.WholeRun], result.Windows["kickoff"]
	fmt.Fprintf(table, "\nPeak audience\t%d viewers, %d refused\n", all.PeakViewerCount, all.RefusedViewerCount)
	fmt.Fprintf(table, "Join time in the surge\t%s\n", formatDistribution(kickoff.Join))
	fmt.Fprintf(table, "  on lossy mobile links\t%s\n", formatDistribution(kickoff.Links["mobile"].Join))
	fmt.Fprintf(table, "Stalls\t%s of watch time\n", formatPercentage(all.StallRatio))
	fmt.Fprintf(table, "Bitrate\t%s of what links and capacity allow\n", formatPercentage(all.BitrateRatio))
	fmt.Fprintf(table, "Headers, repair and retransmission\t%s on top of the video\n", formatPercentage(all.OverheadRatio))
	fmt.Fprintf(table, "Edge death to the next segment\t%s, for %d viewers\n\n", formatDistribution(all.Failover), all.MovedViewerCount)
	for _, promise := range promises {
		verdict, details := "HELD", ""
		for _, kind := range promise.kinds {
			if verdict == "HELD" && slices.Contains(result.Unchecked, kind) {
				verdict = "NOT CHECKED"
			}
			if count := result.Violations[kind]; count > 0 {
				verdict, details = "VIOLATED", fmt.Sprintf("%s (%s: %d)", details, kind, count)
			}
		}
		fmt.Fprintf(table, "%s\t%s%s\n", verdict, promise.text, details)
	}
	for _, reason := range result.InvalidReasons {
		fmt.Fprintf(table, "\nThe figures are not reliable: %s.\n", reason)
	}
	return table.Flush()
}

func formatDistribution(distribution *report.Distribution) string {
	switch {
	case distribution == nil:
		return "no sample"
	case distribution.P99 >= report.UnfinishedMilliseconds:
		return "over 1% did not finish"
	default:
		return fmt.Sprintf("p50 %.0f ms, p99 %.0f ms", distribution.P50, distribution.P99)
	}
}

func formatPercentage(ratio *float64) string {
	if ratio == nil {
		return "no sample"
	}
	return fmt.Sprintf("%.2f%%", 100**ratio)
}
