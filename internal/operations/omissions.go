package operations

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/origin"
)

// writeOmissions names what publishers cannot carry. Every replica knows it, so it asks the most current one.
func writeOmissions(output io.Writer, statuses []NodeStatus) error {
	var newest origin.Status
	for _, status := range statuses {
		if status.Origin != nil && status.Origin.AppliedIndex > newest.AppliedIndex {
			newest = *status.Origin
		}
	}
	for _, channel := range slices.Sorted(maps.Keys(newest.Omissions)) {
		if _, err := fmt.Fprintf(output, "\nChannel %s does not carry:\n  %s\n", channel, strings.Join(newest.Omissions[channel], "\n  ")); err != nil {
			return err
		}
	}
	return nil
}
