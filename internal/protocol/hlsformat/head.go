package hlsformat

import (
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// HeadParameter, in the URL of a start pathway's playlist, holds Multivariant.HeadSequence.
const HeadParameter = "head"

// Head is the beginning of a rendition's segment, which a playlist lists as an entry of its own. A player that
// needs a whole entry then starts after fewer bytes. The entries before it take the next lower media sequence numbers.
type Head struct {
	// Entry is nil in the zero value, which divides no segment.
	Entry *media.Entry
	// Length does not include the initialization section.
	Length   int
	Duration time.Duration
}

// FormatHeadStartTag returns the line that starts playback at the beginning of head, in a playlist that ends with newest.
func FormatHeadStartTag(head, newest *media.Entry) string {
	// A playlist's durations are rounded, and a position just before head would select the previous segment.
	const roundingMargin = 5 * time.Millisecond
	return FormatStartTag(newest.Start + newest.Duration - head.Start - roundingMargin)
}

// appendEntries appends the two byte ranges of the file with name, which has length bytes.
func (h *Head) appendEntries(text []byte, name string, length int) []byte {
	const format = "#EXT-X-PROGRAM-DATE-TIME:%s\n%s#EXTINF:%.3f,\n#EXT-X-BYTERANGE:%d@%d\n%s\n"
	programTime := h.Entry.GetProgramTime().UTC()
	text = fmt.Appendf(text, format, programTime.Format(programTimeLayout), h.Entry.Tags, h.Duration.Seconds(), h.Length, 0, name)
	return fmt.Appendf(text, format, programTime.Add(h.Duration).Format(programTimeLayout), "", (h.Entry.Duration - h.Duration).Seconds(), length-h.Length, h.Length, name)
}
