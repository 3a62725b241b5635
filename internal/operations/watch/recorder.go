package watch

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/asticode/go-astits"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/operations/watch/mediastream"
)

var errEncrypted = errors.New("the channel is encrypted, so it cannot be converted: play it through `spillway gateway`, or add --raw for the video's bytes")

var errSeparateAudio = errors.New("the selected audio cannot be multiplexed with the video: select another track, or play the channel through `spillway gateway`")

// maxTimestampHole is the largest forward step of MPEG-TS timestamps that ffmpeg does not take for a discontinuity.
const maxTimestampHole = 10 * time.Second

// recorder writes a stream's media and subtitles.
type recorder struct {
	settings *Settings
	writer   *mediastream.Writer
	// partSequence is the segment that is being written in parts, and unwritten the bytes after its last whole packet.
	partSequence uint64
	unwritten    []byte
	// lastText is the previous subtitle segment, whose cues the next one can repeat.
	lastText *remux.Text
	// cueDelay continues the times of the cues across the discontinuities up to lastSegment, as those of the recorded picture continue.
	cueDelay                  time.Duration
	firstSegment, lastSegment *client.Segment
	cueClock                  cueClock
	// recordedDuration is the sum of the segments' durations.
	recordedDuration time.Duration
	// hasOwnTimestampMap is false if the cues keep the encoder's times, because those of the video are encrypted.
	hasOwnTimestampMap bool
}

func newRecorder(settings *Settings) *recorder {
	return &recorder{settings: settings, writer: mediastream.NewWriter(settings.Media)}
}

func (r *recorder) isRaw(container client.Container) bool {
	return r.settings.IsRaw || container == client.ContainerSynthetic
}

// writePart lets a player start before the segment is complete. fMP4 can be converted only whole.
func (r *recorder) writePart(part *client.Part) error {
	switch {
	case r.settings.Media == nil:
		return nil
	case r.isRaw(part.Container):
		r.partSequence = part.Sequence
		_, err := r.settings.Media.Write(part.Data)
		return err
	case part.IsEncrypted:
		return errEncrypted
	case part.NeedsSeparateAudio():
		return errSeparateAudio
	case part.Container != client.ContainerMPEGTS:
		return nil
	case part.Offset == 0:
		r.partSequence, r.unwritten = part.Sequence, nil
	}
	data := slices.Concat(r.unwritten, part.Data)
	wholeLength := len(data) - len(data)%astits.MpegTsPacketSize
	r.unwritten = data[wholeLength:]
	return r.writer.WriteMedia(data[:wholeLength], 0, part.Discontinuity)
}

func (r *recorder) writeSegment(segment *client.Segment) error {
	r.updateCueDelay(segment)
	r.recordedDuration += segment.Duration
	if err := r.writeSubtitles(segment.Tracks); err != nil || r.settings.Media == nil || segment.Sequence == r.partSequence {
		return err
	}
	return r.writeMedia(segment)
}

func (r *recorder) writeMedia(segment *client.Segment) error {
	if r.isRaw(segment.Container) {
		_, err := r.settings.Media.Write(segment.Data)
		return err
	}
	if segment.IsEncrypted {
		return errEncrypted
	}
	if segment.NeedsSeparateAudio() {
		return errSeparateAudio
	}
	return r.writer.WriteMedia(segment.Data, segment.InitLength, segment.Discontinuity)
}

// writeRemainder continues the last segment with the audio and cues of remainder, which can be nil.
func (r *recorder) writeRemainder(remainder *client.Segment) error {
	if remainder == nil || r.lastSegment == nil || r.lastSegment.Discontinuity != remainder.Discontinuity {
		return nil
	}
	if err := r.writeSubtitles(remainder.Tracks); err != nil || r.settings.Media == nil || len(remainder.Data) == 0 {
		return err
	}
	return r.writeMedia(remainder)
}

// updateCueDelay leaves the step to cueClock at a segment whose timestamps are encrypted.
func (r *recorder) updateCueDelay(segment *client.Segment) {
	previous := r.lastSegment
	r.firstSegment, r.lastSegment = cmp.Or(r.firstSegment, segment), segment
	if r.settings.Subtitles == nil || previous == nil {
		r.cueClock.duration = segment.Duration
		return
	}
	skippedDuration := time.Duration(max(segment.Sequence, previous.Sequence+1)-previous.Sequence-1) * previous.Duration
	isDiscontinuity := previous.Discontinuity != segment.Discontinuity
	if r.cueClock.advanceSegment(segment.Duration, skippedDuration, isDiscontinuity); !isDiscontinuity && skippedDuration == 0 {
		return
	}
	before, beforeErr := parseClip(previous)
	after, afterErr := parseClip(segment)
	if beforeErr != nil || afterErr != nil {
		r.cueClock.hasUnknownStep = r.cueClock.hasUnknownStep || isDiscontinuity
		return
	}
	// MPEG-TS is recorded with the encoder's timestamps, so the time of skipped segments remains a hole in it, unless ffmpeg closes that.
	step := after.GetStart() - before.GetStart() - before.GetDuration()
	if isMP4 := r.writer.IsMP4(); isMP4 && isDiscontinuity || !isMP4 && (step < 0 || step > maxTimestampHole) {
		r.cueDelay -= step
	}
}

func parseClip(segment *client.Segment) (*remux.Clip, error) {
	return remux.ParseSegment(media.ParseContainer(string(segment.Container)), segment.Data, segment.InitLength, 0)
}

// chooseHeader returns the header of the WebVTT file. Its times count from the first segment, as a player's do for the recording.
func (r *recorder) chooseHeader(text *remux.Text) []byte {
	if r.lastText != nil {
		return r.lastText.Header
	}
	if r.firstSegment != nil {
		if clip, err := parseClip(r.firstSegment); err == nil {
			r.hasOwnTimestampMap = true
			return remux.ReplaceTimestampMap(text.Header, clip.GetStart())
		}
	}
	return text.Header
}

// writeSubtitles continues one file with the selected track: the first header, and each cue once.
func (r *recorder) writeSubtitles(tracks []client.Track) error {
	track := findSubtitles(tracks)
	if track == nil || r.settings.Subtitles == nil {
		return nil
	}
	if slices.ContainsFunc(track.Files, func(file client.File) bool { return len(file.Keys) > 0 }) {
		return errors.New("the subtitle track is encrypted, so it cannot be written")
	}
	text := &remux.Text{Header: track.Data[:track.InitLength]}
	if track.Container == client.ContainerWebVTT {
		text = remux.ParseWebVTT(track.Data, r.cueClock.start-r.cueDelay)
		r.cueDelay = r.cueClock.updateDelay(text.Cues, r.cueDelay)
		header, expectedTime := r.chooseHeader(text), r.recordedDuration
		if !r.hasOwnTimestampMap {
			expectedTime = max(expectedTime, r.cueClock.start-r.cueClock.firstOffset)
		}
		text = text.WithHeader(header, r.cueDelay, expectedTime)
	} else {
		// A fragment begins with its segment, as if its own times counted from there.
		if parsed, err := remux.ParseFMP4Text(text.Header, track.Data[track.InitLength:]); err == nil && parsed != nil {
			parsed.Cues[0].Offset = parsed.Cues[0].Start
			r.cueDelay = r.cueClock.updateDelay(parsed.Cues, r.cueDelay)
		}
		fragments, err := remux.DelayFMP4Cues(text.Header, track.Data[track.InitLength:], r.cueDelay)
		if err != nil {
			return err
		}
		text.Cues = []remux.Cue{{Payload: string(fragments)}}
	}
	var output string
	if r.lastText == nil {
		output, r.lastText = string(text.Header), &remux.Text{}
	}
	for _, cue := range text.Cues {
		if !slices.ContainsFunc(r.lastText.Cues, cue.IsRepeatOf) {
			output += cue.Payload
		}
	}
	r.lastText = text
	_, err := io.WriteString(r.settings.Subtitles, output)
	return err
}

// findSubtitles returns the subtitle track that has a segment, or nil.
func findSubtitles(tracks []client.Track) *client.Track {
	if index := slices.IndexFunc(tracks, func(track client.Track) bool { return track.Kind == client.TrackSubtitles && track.Data != nil }); index >= 0 {
		return &tracks[index]
	}
	return nil
}
