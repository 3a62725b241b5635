package report

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// noValue stands for a metric without a sample.
const noValue = "-"

// deliveryLagWarningMilliseconds is about the interval of a viewer's feedback.
const deliveryLagWarningMilliseconds = 50

// packetLagWarningMilliseconds is about the round-trip time of a fast link.
const packetLagWarningMilliseconds = 10

// summaryColumn is a column of the table of windows.
type summaryColumn struct{ Name, Unit, Meaning string }

var summaryColumns = []summaryColumn{
	{"window", "", "A period of the scenario; all is the whole run. Indented rows are one class of link or one kind of player."},
	{"peak", "viewers", "Most viewers playing at once."},
	{"joins", "viewers", "Viewers that were scheduled to join."},
	{"start p50", "ms", "Median time in ms from a scheduled join to the start of playback, including retries."},
	{"start p99", "ms", "The start time that 99% of joins stayed within. It is never if over 1% did not finish."},
	{"join p50", "ms", "Median time in ms from a scheduled join to the first complete segment."},
	{"join p99", "ms", "The join time that 99% of joins stayed within."},
	{"over floor p99", "ms", "Join time in ms beyond what two round trips and one smallest segment need on the viewer's link."},
	{"refused", "viewers", "Viewers that were told at least once to retry later."},
	{"stall", "ratio", "Fraction of watch time that was frozen or skipped. 0.01 is 1%."},
	{"bitrate", "ratio", "Played bitrate as a fraction of what the viewers' links and the edges' capacity allow."},
	{"overhead", "ratio", "Extra bytes sent per byte of media: headers, repair data and retransmissions."},
	{"Gbit/s", "", "Rate of verified media that reached viewers."},
	{"failover p99", "ms", "Time in ms from the failure of a viewer's edge to its next complete segment."},
	{"moved", "viewers", "Playing viewers that changed their edge."},
	{"load", "ratio", "Load of the fullest edge over its region's average. 1 is perfectly even."},
	{"origin", "copies", "Times that the origin sent each segment to shields."},
	{"Gbit/s/core", "", "Media delivered per core that the edges used."},
}

// WriteSummary prints the key figures of each window, the generator's health and the verdicts.
func (r *Report) WriteSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, row := range r.buildSummaryRows() {
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	fmt.Fprintf(table, "\nTimes are in ms. Scale: %s.\n", r.formatScale())
	return errors.Join(table.Flush(), r.writeVerdicts(output))
}

func (r *Report) describeGenerator() []byte {
	generator := &r.Generator
	text := fmt.Appendf(nil, "Generator: joins %s ms and segments %s ms late at p99, %.3f%% of datagrams dropped, %.0f CPU seconds.\n",
		formatP99(generator.JoinLateness), formatP99(generator.DeliveryLag), 100*generator.DropRatio, generator.CPUSeconds)
	if generator.PacketLag != nil {
		text = fmt.Appendf(text, "The packets of HLS viewers were %.1f ms late at p50 and %.1f ms at p99.\n", generator.PacketLag.P50, generator.PacketLag.P99)
	}
	if generator.HasTunedTCP {
		text = append(text, "The nodes had the kernel settings of spillway tune.\n"...)
	}
	if lag, packetLag := generator.DeliveryLag, generator.PacketLag; lag != nil && lag.P99 > deliveryLagWarningMilliseconds ||
		packetLag != nil && packetLag.P99 > packetLagWarningMilliseconds {
		text = append(text, "The generator was short of CPU time, so join times and stalls are worse than the cluster's own.\n"...)
	}
	if seconds := generator.UnexpectedSegmentSeconds; seconds > 0 {
		text = fmt.Appendf(text, "A segment lasted %.3g s instead of the scenario's segment_duration, so lag is not checked and the stall ratio is unreliable.\n", seconds)
	}
	if generator.FirstError != "" {
		text = fmt.Appendf(text, "%d viewers failed, the first with: %s\n", r.Windows[WholeRun].FailedViewerCount, generator.FirstError)
	}
	return text
}

func (r *Report) writeVerdicts(output io.Writer) error {
	text := r.describeGenerator()
	for _, reason := range r.InvalidReasons {
		text = fmt.Appendf(text, "INVALID: %s.\n", reason)
	}
	_, err := fmt.Fprintf(output, "%s\n", text)
	return errors.Join(err, r.getChecks().WriteSummary(output))
}

// buildSummaryRows returns the column names, each window with its kinds of player, and the link classes of the whole run.
func (r *Report) buildSummaryRows() [][]string {
	rows := [][]string{nil}
	for _, column := range summaryColumns {
		rows[0] = append(rows[0], column.Name)
	}
	for _, name := range r.listWindowNames() {
		window := r.Windows[name]
		rows = append(rows, append(formatViewerMetrics(name, &window.ViewerMetrics),
			formatNumber(window.MaxLoadRatio, 2), formatNumber(window.OriginFetchesPerSegment, 1), formatNumber(window.EdgeGbpsPerCore, 2)))
		if name == WholeRun && len(window.Links) > 1 {
			rows = appendGroupRows(rows, window.Links)
		}
		hasViewers := func(group *ViewerMetrics) bool { return group != nil && group.JoinCount+group.PeakViewerCount > 0 }
		if players := window.Players; hasViewers(players[platformPlayers]) {
			rows = appendGroupRows(rows, players)
		} else if hasViewers(players[allHLSPlayers]) {
			rows = appendGroupRows(rows, map[string]*ViewerMetrics{nativePlayers: players[nativePlayers], allHLSPlayers: players[allHLSPlayers]})
		}
	}
	return rows
}

func appendGroupRows(rows [][]string, groups map[string]*ViewerMetrics) [][]string {
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if metrics := groups[name]; metrics != nil {
			rows = append(rows, append(formatViewerMetrics("  "+name, metrics), "", "", ""))
		}
	}
	return rows
}

// listWindowNames returns the whole run, then the other windows in order of their start.
func (r *Report) listWindowNames() []string {
	getStart := func(name string) float64 {
		if name == WholeRun {
			return -1
		}
		return r.Windows[name].StartSeconds
	}
	return slices.SortedFunc(maps.Keys(r.Windows), func(a, b string) int {
		return cmp.Or(cmp.Compare(getStart(a), getStart(b)), cmp.Compare(a, b))
	})
}

func (r *Report) formatScale() string {
	return fmt.Sprintf("viewers=%g, nodes=%g, bytes=%g, media=%g", r.Scale.Viewers, r.Scale.Nodes, r.Scale.Bytes, r.Scale.Media)
}

func formatViewerMetrics(name string, metrics *ViewerMetrics) []string {
	return []string{
		name, strconv.FormatInt(metrics.PeakViewerCount, 10), strconv.FormatInt(metrics.JoinCount, 10),
		formatP50(metrics.Start), formatP99(metrics.Start), formatP50(metrics.Join), formatP99(metrics.Join),
		formatP99(metrics.JoinOverFloor), strconv.FormatInt(metrics.RefusedViewerCount, 10),
		formatNumber(metrics.StallRatio, 5), formatNumber(metrics.BitrateRatio, 3), formatNumber(metrics.OverheadRatio, 3),
		formatNumber(&metrics.VerifiedGbps, 2), formatP99(metrics.Failover), strconv.FormatInt(metrics.MovedViewerCount, 10),
	}
}

func formatP50(distribution *Distribution) string {
	if distribution == nil {
		return noValue
	}
	return formatMilliseconds(distribution.P50)
}

func formatP99(distribution *Distribution) string {
	if distribution == nil {
		return noValue
	}
	return formatMilliseconds(distribution.P99)
}

func formatMilliseconds(value float64) string {
	if value >= UnfinishedMilliseconds {
		return "never"
	}
	return formatNumber(&value, 0)
}

func formatNumber(value *float64, decimalCount int) string {
	if value == nil {
		return noValue
	}
	return strconv.FormatFloat(*value, 'f', decimalCount, 64)
}
