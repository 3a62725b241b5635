package operations

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/bolero-sports/spillway/internal/origin"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
)

// writeChannels names each channel's encoder sessions, its missed media, and what its publisher cannot carry.
// Every replica knows these, so it asks the most current one.
func writeChannels(output io.Writer, statuses []NodeStatus) error {
	var newest origin.Status
	for _, status := range statuses {
		if status.Origin != nil && status.Origin.AppliedIndex > newest.AppliedIndex {
			newest = *status.Origin
		}
	}
	var text strings.Builder
	writeMissedMedia(&text, "\nChannel %s lacks %s of media that arrived too late. Play it as channel %s:\n", newest.Missed)
	writeMissedMedia(&text, "\nChannel %s keeps %s of other encoders' copies from around its takeovers. Play them as channel %s:\n", newest.Copies)
	for _, channel := range slices.Sorted(maps.Keys(newest.Omissions)) {
		fmt.Fprintf(&text, "\nChannel %s does not carry:\n  %s\n", channel, strings.Join(newest.Omissions[channel], "\n  "))
	}
	if err := writeSessions(output, &newest); err != nil {
		return err
	}
	_, err := io.WriteString(output, text.String())
	return err
}

// writeMissedMedia takes the format of each channel's heading, which has its name, a duration and the name of its missed media.
func writeMissedMedia(text *strings.Builder, format string, channels map[string]timeline.MissedMedia) {
	for _, channel := range slices.Sorted(maps.Keys(channels)) {
		missed := channels[channel]
		fmt.Fprintf(text, format, channel, missed.Duration.Round(time.Millisecond), missed.Channel)
		for _, stream := range missed.Streams {
			fmt.Fprintf(text, "  %s from sequence %d, or replay=%s\n", stream.Duration.Round(time.Millisecond), stream.FirstSequence, stream.ReplayOffset.Truncate(time.Millisecond))
		}
	}
}

func writeSessions(output io.Writer, status *origin.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if len(status.Sessions) > 0 {
		fmt.Fprintln(table, "\nCHANNEL\tENCODER\tPUBLISHER\tSTATE\tALIGNMENT")
	}
	for _, channel := range slices.Sorted(maps.Keys(status.Sessions)) {
		for _, session := range status.Sessions[channel] {
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\n", channel, cmp.Or(session.Name, "-"), session.PublisherID, session.State, session.Alignment)
		}
	}
	return table.Flush()
}
