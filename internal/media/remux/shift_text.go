package remux

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
)

var inlineTimestamp = regexp.MustCompile(`<` + webVTTTime + `>`)

// shiftWebVTT changes the times of the cues, because ffmpeg and VLC ignore a changed timestamp map. It changes the map if a time would become negative.
func shiftWebVTT(body []byte, offset time.Duration) ([]byte, error) {
	if !IsWebVTT(body) {
		return nil, errors.New("WebVTT must begin with its signature")
	}
	text := ParseWebVTT(body, 0)
	shifted := text.Header
	if slices.ContainsFunc(text.Cues, func(cue Cue) bool { return cue.Start-cue.Offset+offset < 0 }) {
		shifted, offset = ReplaceTimestampMap(text.Header, convertTicks(findLocalOrigin(text.Header), mpegTSTimeScale)+offset), 0
	}
	for _, cue := range text.Cues {
		shifted = append(shifted, inlineTimestamp.ReplaceAllStringFunc(cue.FormatPayload(cue.Offset-offset), func(tag string) string {
			return "<" + formatWebVTTTime(parseWebVTTTime(strings.Trim(tag, "<>"))+offset) + ">"
		})...)
	}
	return shifted, nil
}

// shiftTTMLSamples returns the fragments of a TTML track with later times in their documents, and any other body as it is.
func shiftTTMLSamples(initSection, body []byte, offset time.Duration) (_ []byte, err error) {
	if codecs, _ := readTextFormat(initSection); codecs != ttmlCodecs {
		return body, nil
	}
	var fragments fmp4.Parts
	if err := fragments.Unmarshal(body); err != nil {
		return nil, fmt.Errorf("parse TTML fragments: %w", err)
	}
	for _, fragment := range fragments {
		for _, run := range fragment.Tracks {
			for _, document := range run.Samples {
				if document.Duration == 0 { // The third field of trex is the default.
					document.Duration = readWord(slices.Concat(findBoxes(initSection, "moov/mvex/trex")...), 2)
				}
				if document.Payload, err = shiftTTML(document.Payload, offset); err != nil {
					return nil, err
				}
			}
		}
	}
	var buffer seekablebuffer.Buffer
	err = fragments.Marshal(&buffer)
	return buffer.Bytes(), err
}
