package overview

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
)

const (
	maxListedNameCount    = 3
	maxListedChannelCount = 10
)

// WriteText writes the verdict, the channels, and the viewers' figures by channel, kind of player and region.
func (o *Overview) WriteText(output io.Writer) error {
	verdict := o.Assess()
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, verdict.Headline)
	for _, alarm := range verdict.Alarms {
		fmt.Fprintf(table, "%s: %s\n", strings.ToUpper(alarm.Severity.String()), alarm.Text)
	}
	if len(o.Channels) > 0 {
		fmt.Fprintln(table, "\nCHANNEL\tSTATE\tNEWEST SEGMENT")
	}
	for _, channel := range o.Channels[:min(len(o.Channels), maxListedChannelCount)] {
		fmt.Fprintf(table, "%s\t%s\t%.1f s old\n", channel.Name, ClassifyChannel(channel), channel.NewestAge.Seconds())
	}
	fmt.Fprintf(table, "\nLAST %.0f S\tVIEWERS\tFROZEN\tJOINS/S\tSTART P50\tSTART P99\tSTALLED\tSKIPS/S\tJUMPS/S\tREFUSALS/S\tMOVES/S\tBITRATE\tLAG\n", qoe.Window.Seconds())
	for index := range o.Groups {
		group := &o.Groups[index]
		writeFigures(table, formatChannel(group.Channel)+", "+group.Player, ComputeFigures(&group.Summary, o.IsUnknown()), o.MissingEdgeCount > 0)
	}
	for index := range o.Regions {
		region := &o.Regions[index]
		label := "region " + region.Name
		if region.MissingEdgeCount > 0 {
			label += " (incomplete)"
		}
		writeFigures(table, label, ComputeFigures(&region.Summary, region.IsUnknown()), region.MissingEdgeCount > 0)
	}
	if ComputeFigures(&o.Summary, o.IsUnknown()).IsAudienceEstimate {
		fmt.Fprintln(table, "Counts of HLS players are estimates: one that has left can count for some seconds.")
	}
	o.writeTopSubjects(table)
	fmt.Fprintln(table)
	return table.Flush()
}

func writeFigures(table io.Writer, label string, f Figures, isIncomplete bool) {
	bitrate := "-"
	if f.Bitrate.IsKnown() {
		bitrate = units.Rate(f.Bitrate).FormatRounded()
	}
	fmt.Fprintln(table, strings.Join([]string{
		label, formatFigure("%.0f", f.Viewers), addMark("≥", isIncomplete, formatFigure("%.0f", f.Frozen)), formatFigure("%.1f", f.Joins),
		addMark("≥", f.IsStartBound, formatMilliseconds(f.StartP50)), addMark("≥", f.IsStartBound, formatMilliseconds(f.StartP99)),
		addMark("apps:", f.StallCoverage < 1, addMark("≈", f.IsStallEstimate, formatPercentage(f.StallRatio))), formatFigure("%.1f", f.Skips),
		formatFigure("%.1f", f.Jumps), formatFigure("%.1f", f.Refusals), formatFigure("%.1f", f.Moves), bitrate, formatMilliseconds(f.Lag),
	}, "\t"))
}

// addMark adds no space, so that a row keeps its number of fields.
func addMark(mark string, isMarked bool, text string) string {
	if isMarked && text != "-" {
		return mark + text
	}
	return text
}

func formatFigure(format string, figure Figure) string {
	if !figure.IsKnown() {
		return "-"
	}
	return fmt.Sprintf(format, figure)
}

func formatMilliseconds(milliseconds Figure) string {
	if milliseconds >= 1000 {
		return formatFigure("%.1f s", milliseconds/1000)
	}
	return formatFigure("%.0f ms", milliseconds)
}

func formatPercentage(fraction Figure) string { return formatFigure("%.2f%%", 100*fraction) }

func formatChannel(channel string) string {
	if channel == qoe.OtherChannels {
		return "other channels"
	}
	return channel
}

// FormatCount writes a count with thousands separators.
func FormatCount(count int) string {
	if count < 1000 {
		return strconv.Itoa(count)
	}
	return fmt.Sprintf("%s,%03d", FormatCount(count/1000), count%1000)
}

// FormatViewers returns a phrase such as "1 viewer" or "1,200 viewers".
func FormatViewers(count int) string {
	if count == 1 {
		return "1 viewer"
	}
	return FormatCount(count) + " viewers"
}

// formatViewerSubject returns the beginning of a sentence about viewers.
func formatViewerSubject(count int) string {
	if count == 1 {
		return "1 viewer is"
	}
	return FormatViewers(count) + " are"
}

// FormatNames returns a phrase such as "a", "a and b" or "a, b, c and 57 more". names must not be empty.
func FormatNames(names []string) string {
	switch lastIndex := len(names) - 1; {
	case lastIndex == 0:
		return names[0]
	case len(names) > maxListedNameCount:
		return fmt.Sprintf("%s and %s more", strings.Join(names[:maxListedNameCount], ", "), FormatCount(len(names)-maxListedNameCount))
	default:
		return strings.Join(names[:lastIndex], ", ") + " and " + names[lastIndex]
	}
}

// FormatNodes returns a phrase such as "a and b in north". region is empty for origin replicas.
func FormatNodes(names []string, region string) string {
	if region == "" {
		return FormatNames(names)
	}
	return FormatNames(names) + " in " + region
}

// formatChannelSubject returns the beginning of a sentence about channels.
func formatChannelSubject(channels []string) string {
	if len(channels) == 1 {
		return "Channel " + channels[0] + " is"
	}
	return "Channels " + FormatNames(channels) + " are"
}
