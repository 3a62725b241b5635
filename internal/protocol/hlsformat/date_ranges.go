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
			if start := list.GetValue("START-DATE"); start != "" && !parseDate(start).Equal(parseDate(attributes[id].GetValue("START-DATE"))) {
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
	return cmp.Or(parseDate(attributes.GetValue("END-DATE")), parseDate(attributes.GetValue("START-DATE")).Add(time.Duration(seconds*float64(time.Second))))
}

// parseDate accepts a time zone with or without a colon. It returns the zero time for invalid text.
func parseDate(text string) time.Time {
	date, err := time.Parse(time.RFC3339, text)
	if err != nil {
		date, _ = time.Parse("2006-01-02T15:04:05Z0700", text)
	}
	return date
}
