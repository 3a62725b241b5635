package hlsformat

import (
	"encoding/base64"
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// These parameters of a start pathway's playlist hold Multivariant.StartPosition and HasHead.
const (
	PositionParameter = "position"
	HeadParameter     = "head"
)

// Head is the beginning of a rendition's segment, which a playlist lists as an entry of its own. A player that
// needs a whole entry then starts after fewer bytes. The entries before it take the next lower media sequence numbers.
type Head struct {
	// Entry is nil in the zero value, which divides no segment.
	Entry *media.Entry
	// Length does not include the initialization section.
	Length   int
	Duration time.Duration
}

// appendEntries appends the two byte ranges of the file with name, which has length bytes.
func (h *Head) appendEntries(text []byte, name string, length int) []byte {
	const rangeFormat = "#EXT-X-BYTERANGE:%d@%d\n%s"
	programTime := h.Entry.GetProgramTime()
	text = appendSegment(text, programTime, h.Entry.Tags, h.Duration, fmt.Sprintf(rangeFormat, h.Length, 0, name))
	return appendSegment(text, programTime.Add(h.Duration), "", h.Entry.Duration-h.Duration, fmt.Sprintf(rangeFormat, length-h.Length, h.Length, name))
}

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
