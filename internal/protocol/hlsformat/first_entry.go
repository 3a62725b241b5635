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
	const format = "#EXT-X-PROGRAM-DATE-TIME:%s\n%s#EXTINF:%.3f,\n#EXT-X-BYTERANGE:%d@%d\n%s\n"
	programTime := h.Entry.GetProgramTime().UTC()
	text = fmt.Appendf(text, format, programTime.Format(programTimeLayout), h.Entry.Tags, h.Duration.Seconds(), h.Length, 0, name)
	return fmt.Appendf(text, format, programTime.Add(h.Duration).Format(programTimeLayout), "", (h.Entry.Duration - h.Duration).Seconds(), length-h.Length, h.Length, name)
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
