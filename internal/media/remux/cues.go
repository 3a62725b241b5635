package remux

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

var timestampMapLine = regexp.MustCompile(`X-TIMESTAMP-MAP=.*\n`)

// WithHeader returns WebVTT whose cues are later by delay, under the timestamp map of header. A cue from before that map's origin starts there.
// Timestamps wrap after 26.5 hours, so each cue gets the time nearest to expectedTime.
func (t *Text) WithHeader(header []byte, delay, expectedTime time.Duration) *Text {
	converted := &Text{Container: t.Container, Header: header}
	origin := convertTicks(findLocalOrigin(header), mpegTSTimeScale)
	period := convertTicks(timestampModulus, mpegTSTimeScale)
	for _, cue := range t.Cues {
		shift := delay + (origin + expectedTime - cue.Start - delay).Round(period)
		converted.Cues = append(converted.Cues, Cue{cue.Start + shift, cue.End + shift, cue.FormatPayload(origin - shift), origin})
	}
	return converted
}

// SplitLongCues divides each cue of a WebVTT file into adjacent ones of at most maxDuration. Only the first keeps the identifier.
// It returns body if no cue is longer.
func SplitLongCues(body []byte, maxDuration time.Duration) []byte {
	const maxPieceCount, maxAddedLength = 64, 64 << 10
	text := ParseWebVTT(body, 0)
	if !IsWebVTT(body) || !slices.ContainsFunc(text.Cues, func(cue Cue) bool { return cue.End-cue.Start > maxDuration }) {
		return body
	}
	divided := text.Header
	for _, cue := range text.Cues {
		for count, start, isLast := 1, cue.Start, false; !isLast; count++ {
			end := start + maxDuration
			if isLast = end >= cue.End || count == maxPieceCount || len(divided) > len(body)+maxAddedLength; isLast {
				end = cue.End
			}
			divided = append(divided, cue.replaceTiming(formatWebVTTTime(start-cue.Offset)+" --> "+formatWebVTTTime(end-cue.Offset))...)
			start, cue.Payload = end, cue.Payload[cueTiming.FindStringIndex(cue.Payload)[0]:]
		}
	}
	return divided
}

// DelayFMP4Cues returns a copy of the fragments in body whose cues are later by delay. TTML that shiftTTML rejects is unchanged.
func DelayFMP4Cues(initSection, body []byte, delay time.Duration) ([]byte, error) {
	first := ReadFirstTimestamp(media.ContainerFMP4, initSection, body)
	codecs, _ := readTextFormat(initSection)
	if codecs == "" || first.TimeScale == 0 || delay == 0 {
		return body, nil
	}
	delayed, err := Shift{Offset: max(delay, -first.GetTime(media.ContainerFMP4, 0))}.shiftFragments(initSection, body)
	if err != nil && codecs == ttmlCodecs {
		return body, nil // An error would end the recording of the video too.
	}
	return delayed, err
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
