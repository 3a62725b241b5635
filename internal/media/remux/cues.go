package remux

import (
	"slices"
)

// WithHeader returns WebVTT whose cues have the same times under the timestamp map of header. A cue from before that map's origin starts there.
func (t *Text) WithHeader(header []byte) *Text {
	converted := &Text{Container: t.Container, Header: header, Cues: slices.Clone(t.Cues)}
	shift := convertTicks(subtractTimestamps(findLocalOrigin(t.Header), findLocalOrigin(header)), mpegTSTimeScale)
	for index, cue := range t.Cues {
		converted.Cues[index].Payload, converted.Cues[index].Offset = cue.FormatPayload(cue.Offset-shift), cue.Offset-shift
	}
	return converted
}

// findLocalOrigin returns the MPEG-TS timestamp of cue time 0 under header.
func findLocalOrigin(header []byte) int64 {
	cues := ParseWebVTT(slices.Concat([]byte("WEBVTT\n"), header, []byte("\n\n00:00.000 --> 00:00.000")), 0).Cues
	return convertToTicks(cues[len(cues)-1].Start, mpegTSTimeScale)
}
