package remux

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"time"
)

var timestampMapLine = regexp.MustCompile(`X-TIMESTAMP-MAP=.*\n`)

// WithHeader returns WebVTT whose cues are later by delay, under the timestamp map of header. A cue from before that map's origin starts there.
func (t *Text) WithHeader(header []byte, delay time.Duration) *Text {
	converted := &Text{Container: t.Container, Header: header}
	origin := findLocalOrigin(t.Header) + convertToTicks(delay, mpegTSTimeScale)
	shift := convertTicks(subtractTimestamps(origin, findLocalOrigin(header)), mpegTSTimeScale)
	for _, cue := range t.Cues {
		converted.Cues = append(converted.Cues, Cue{cue.Start + delay, cue.End + delay, cue.FormatPayload(cue.Offset - shift), cue.Offset - shift + delay})
	}
	return converted
}

// ReplaceTimestampMap returns a WebVTT header whose cue time 0 is the media time origin.
func ReplaceTimestampMap(header []byte, origin time.Duration) []byte {
	signature, rest, _ := bytes.Cut(timestampMapLine.ReplaceAll(header, nil), []byte("\n"))
	return fmt.Appendf(nil, "%s\nX-TIMESTAMP-MAP=LOCAL:00:00:00.000,MPEGTS:%d\n%s", signature, convertToTicks(origin, mpegTSTimeScale)&(timestampModulus-1), rest)
}

// findLocalOrigin returns the MPEG-TS timestamp of cue time 0 under header.
func findLocalOrigin(header []byte) int64 {
	cues := ParseWebVTT(slices.Concat([]byte("WEBVTT\n"), header, []byte("\n\n00:00.000 --> 00:00.000")), 0).Cues
	return convertToTicks(cues[len(cues)-1].Start, mpegTSTimeScale)
}
