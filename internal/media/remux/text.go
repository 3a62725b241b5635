package remux

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/abema/go-mp4"

	"github.com/bolero-sports/spillway/internal/media"
)

// Text is a subtitle segment. Its Header followed by any of its cues' payloads is a valid segment.
type Text struct {
	Container media.Container
	// Codecs is empty for WebVTT.
	Codecs string
	// Header is the lines before the first WebVTT cue, or the initialization section.
	Header []byte
	Cues   []Cue
}

// Cue is a WebVTT cue, or all fragments of an fMP4 segment. The latter's End is its Start, since it cannot be repeated.
type Cue struct {
	// Start and End are comparable with the times of a Clip.
	Start, End time.Duration
	Payload    string
	// Offset is what the timestamp map adds to the times in a WebVTT Payload.
	Offset time.Duration
}

const repeatTolerance = 2 * time.Millisecond

// IsRepeatOf reports whether both cues show the same text at the same time. Each timestamp map rounds differently.
func (c Cue) IsRepeatOf(other Cue) bool {
	return (c.Start-other.Start).Abs() <= repeatTolerance && (c.End-other.End).Abs() <= repeatTolerance && c.replaceTiming("") == other.replaceTiming("")
}

// FormatPayload returns Payload for a header whose cues have the given Offset, which is at most Start.
func (c Cue) FormatPayload(offset time.Duration) string {
	if (offset - c.Offset).Abs() < time.Millisecond {
		return c.Payload
	}
	return c.replaceTiming(formatWebVTTTime(c.Start-offset) + " --> " + formatWebVTTTime(c.End-offset))
}

func (c Cue) replaceTiming(timing string) string {
	return strings.Replace(c.Payload, cueTiming.FindString(c.Payload), timing, 1)
}

func formatWebVTTTime(value time.Duration) string {
	millis := max(0, value).Round(time.Millisecond).Milliseconds()
	return fmt.Sprintf("%02d:%02d:%02d.%03d", millis/3_600_000, millis/60_000%60, millis/1000%60, millis%1000)
}

const (
	webVTTTime = `((?:\d{1,9}:)?\d\d:\d\d\.\d\d\d)`
	ttmlCodecs = "stpp.ttml.im1t"
)

var (
	cueTiming       = regexp.MustCompile(webVTTTime + `[ \t]+-->[ \t]+` + webVTTTime)
	localTimestamp  = regexp.MustCompile(`X-TIMESTAMP-MAP=.*LOCAL:` + webVTTTime)
	mpegTSTimestamp = regexp.MustCompile(`X-TIMESTAMP-MAP=.*MPEGTS:(\d{1,18})`)
	blockSeparator  = regexp.MustCompile(`\n{2,}`)

	lineEndingReplacer = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n")
)

// IsWebVTT reports whether body has the signature of a WebVTT file.
func IsWebVTT(body []byte) bool {
	return bytes.HasPrefix(bytes.TrimPrefix(body, []byte("\uFEFF")), []byte("WEBVTT"))
}

// ParseWebVTT reads a file for which IsWebVTT is true. Its 33-bit timestamp map gives the cues the times nearest to expectedStart.
func ParseWebVTT(body []byte, expectedStart time.Duration) *Text {
	text := &Text{Container: media.ContainerWebVTT}
	document := strings.TrimSpace(lineEndingReplacer.Replace(strings.TrimPrefix(string(body), "\uFEFF")))
	var offset time.Duration
	if local, ticks := localTimestamp.FindStringSubmatch(document), mpegTSTimestamp.FindStringSubmatch(document); local != nil && ticks != nil {
		count, _ := strconv.ParseInt(ticks[1], 10, 64) // The pattern matches only valid numbers.
		offset = convertTicks(count%timestampModulus, mpegTSTimeScale) - parseWebVTTTime(local[1])
	}
	reference := convertToTicks(expectedStart, mpegTSTimeScale)
	for index, block := range splitWebVTTBlocks(document) {
		if timing := cueTiming.FindStringSubmatch(block); timing != nil && index > 0 {
			start, end := parseWebVTTTime(timing[1]), parseWebVTTTime(timing[2])
			unwrapped := convertTicks(reference+subtractTimestamps(convertToTicks(start+offset, mpegTSTimeScale), reference), mpegTSTimeScale)
			text.Cues = append(text.Cues, Cue{unwrapped, unwrapped + end - start, block + "\n\n", unwrapped - start})
		} else if len(text.Cues) == 0 {
			text.Header = append(text.Header, block+"\n\n"...)
		}
	}
	return text
}

// splitWebVTTBlocks splits document at empty lines, and before each timing line that does not follow a cue's identifier.
func splitWebVTTBlocks(document string) (blocks []string) {
	for paragraphIndex, paragraph := range blockSeparator.Split(document, -1) {
		lines, startIndex := strings.Split(paragraph, "\n"), 0
		for index := 1; index < len(lines); index++ {
			followsIdentifier := paragraphIndex > 0 && index == 1 && !cueTiming.MatchString(lines[0])
			if !followsIdentifier && cueTiming.MatchString(lines[index]) {
				blocks, startIndex = append(blocks, strings.Join(lines[startIndex:index], "\n")), index
			}
		}
		blocks = append(blocks, strings.Join(lines[startIndex:], "\n"))
	}
	return blocks
}

func parseWebVTTTime(text string) time.Duration {
	var seconds float64
	for field := range strings.SplitSeq(text, ":") {
		value, _ := strconv.ParseFloat(field, 64) // webVTTTime matches only valid numbers.
		seconds = 60*seconds + value
	}
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)
}

// readTextFormat returns empty codecs unless initSection describes WebVTT or TTML.
func readTextFormat(initSection []byte) (codecs string, timeScale int64) {
	var handlers []string
	for _, box := range extractBoxes(initSection, "moov/trak/mdia/hdlr", "moov/trak/mdia/mdhd") {
		switch payload := box.Payload.(type) {
		case *mp4.Hdlr:
			handlers = append(handlers, string(payload.HandlerType[:]))
		case *mp4.Mdhd:
			timeScale = int64(payload.Timescale)
		}
	}
	return map[string]string{"text": "wvtt", "subt": ttmlCodecs}[strings.Join(handlers, ",")], timeScale
}

// ParseFMP4Text reads a segment of WebVTT or TTML in fMP4. The result is nil if initSection describes other media.
func ParseFMP4Text(initSection, body []byte) (*Text, error) {
	codecs, timeScale := readTextFormat(initSection)
	if codecs == "" {
		return nil, nil
	}
	if timeScale == 0 {
		return nil, errors.New("time scale of a subtitle track must be positive, got 0")
	}
	for _, box := range extractBoxes(body, "moof/traf/tfdt") {
		if payload, ok := box.Payload.(*mp4.Tfdt); ok {
			start := convertTicks(int64(payload.GetBaseMediaDecodeTime()), timeScale)
			return &Text{media.ContainerFMP4, codecs, initSection, []Cue{{start, start, string(body), 0}}}, nil
		}
	}
	return nil, fmt.Errorf("subtitle segment of %d bytes has no fragment", len(body))
}
