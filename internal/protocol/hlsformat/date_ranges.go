package hlsformat

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/attribute"
)

// AppendEarlierDateRanges appends the date ranges of those entries before firstSequence that end after
// startTime, as section 6.2.1 of RFC 8216 requires. entries is ascending.
func AppendEarlierDateRanges(text []byte, entries []*media.Entry, firstSequence uint64, startTime time.Time) []byte {
	var ids []string
	// Several tags with one ID describe one range, unless a restarted encoder has used the ID again with another START-DATE.
	attributes, earlierLines := map[string]attribute.List{}, map[string]string{}
	for _, entry := range entries {
		for line := range strings.Lines(entry.Tags) {
			if !strings.HasPrefix(line, "#EXT-X-DATERANGE:") {
				continue
			}
			list := attribute.ParseList(line)
			id := list.GetValue("ID")
			if list.GetValue("START-DATE") != "" && !list.GetDate("START-DATE").Equal(attributes[id].GetDate("START-DATE")) {
				attributes[id], earlierLines[id] = nil, ""
			}
			if attributes[id] = slices.Concat(list, attributes[id]); !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
			if entry.Sequence < firstSequence {
				earlierLines[id] += line
			}
		}
	}
	for _, id := range ids {
		if computeRangeEnd(attributes[id]).After(startTime) {
			text = append(text, earlierLines[id]...)
		}
	}
	return text
}

// computeRangeEnd returns the end of the date range with attributes. A range without a duration counts as an instant.
func computeRangeEnd(attributes attribute.List) time.Time {
	seconds := cmp.Or(attributes.GetNumber("DURATION"), attributes.GetNumber("PLANNED-DURATION"))
	return cmp.Or(attributes.GetDate("END-DATE"), attributes.GetDate("START-DATE").Add(time.Duration(seconds*float64(time.Second))))
}
