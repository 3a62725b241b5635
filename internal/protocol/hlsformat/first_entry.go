package hlsformat

import (
	"encoding/base64"

	"github.com/bolero-sports/spillway/internal/media"
)

// PositionParameter of a start pathway's playlist holds Multivariant.StartPosition.
const PositionParameter = "position"

// InlineSegment is a track's segment that a playlist contains, as data: URIs, with its initialization section.
type InlineSegment struct {
	// Entry is nil in the zero value.
	Entry *media.Entry
	Data  []byte
}

// formatURI returns the data: URI of file if the segment has it, or else name.
func (s *InlineSegment) formatURI(file File, name string) string {
	if s.Entry == nil || file.FindEntry([]*media.Entry{s.Entry}) == nil {
		return name
	}
	location, isFound := file.Locate(s.Entry)
	if !isFound || location.IsGap() {
		return name
	}
	return "data:" + location.ContentType + ";base64," + base64.StdEncoding.EncodeToString(s.Data[location.Start:location.End])
}
