package remux

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/bolero-sports/spillway/internal/media"
)

// maxAudioSkew is the largest regular distance between the boundaries of multiplexed audio and video: one MPEG-TS audio packet of ffmpeg.
const maxAudioSkew = 400 * time.Millisecond

// Template is what filler needs from one of the encoder's segments. It is immutable, and can be stored as JSON.
type Template struct {
	Container   media.Container `json:"container"`
	InitSection []byte          `json:"init_section,omitempty"`
	// Start and End are presentation times. They are 0 for subtitles.
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	// Encoding is equal for two segments that a player decodes with the same initialization section.
	Encoding uint32 `json:"encoding"`
	// Header is the program tables of MPEG-TS, or the header of WebVTT.
	Header []byte `json:"header,omitempty"`
	// ClockLead is how many ticks the program clock of MPEG-TS runs behind the decode times.
	ClockLead int64 `json:"clock_lead,omitempty"`
	// HasSampleAES means that MPEG-TS has encrypted samples.
	HasSampleAES bool `json:"sample_aes,omitempty"`
	// AudioDelays is that of the Shift that the segment has had, if any. The caller of ParseTemplate sets it.
	AudioDelays map[int]time.Duration `json:"audio_delays,omitempty"`
	// Tracks holds the video, audio or subtitles. The first defines Start and End.
	Tracks []templateTrack `json:"tracks,omitempty"`
}

type templateTrack struct {
	// ID is the track ID or the packet ID.
	ID         int           `json:"id"`
	StreamID   uint8         `json:"stream_id,omitempty"`
	Kind       trackKind     `json:"kind"`
	TimeScale  int64         `json:"time_scale"`
	EditOffset time.Duration `json:"edit_offset,omitempty"`
	Start      time.Duration `json:"start"`
	End        time.Duration `json:"end"`
	// FrameSeconds is the duration of a video frame, or of the audio in Payload.
	FrameSeconds float64 `json:"frame_seconds"`
	// Payload is a silent audio frame or an empty subtitle sample.
	Payload    []byte            `json:"payload,omitempty"`
	Picture    *heldPicture      `json:"picture,omitempty"`
	Protection *sampleProtection `json:"protection,omitempty"`
	// PendingConfig is that of AAC whose Payload needs Template.WithAudioLayouts.
	PendingConfig *mpeg4audio.AudioSpecificConfig `json:"pending_config,omitempty"`
}

// ParseTemplate returns an error if no filler can be made for the segment. Timestamps that wrap get the value nearest to expectedStart.
func ParseTemplate(container media.Container, initSection, body []byte, expectedStart time.Duration) (*Template, error) {
	t := &Template{Container: container, InitSection: bytes.Clone(initSection)}
	if t.describeText(body) {
		return t, nil
	}
	if container == media.ContainerMPEGTS {
		body = truncateInterFrames(body)
	}
	clip, err := ParseSegment(container, slices.Concat(initSection, body), len(initSection), expectedStart)
	if err != nil {
		return nil, err
	}
	for _, source := range clip.tracks {
		if source.kind <= kindAudio {
			added, err := newTemplateTrack(source, initSection, body, clip.protection != nil)
			if err != nil {
				return nil, err
			}
			t.Tracks = append(t.Tracks, added)
		}
	}
	t.Start, t.End = clip.GetStart(), clip.GetStart()+clip.GetDuration()
	for _, source := range clip.tracks {
		source.editOffset = 0 // ComputeShift makes up for another edit list.
	}
	t.Encoding = crc32.ChecksumIEEE(fmt.Append(nil, clip.Describe(), clip.ComputeLayout()))
	if container == media.ContainerMPEGTS {
		t.HasSampleAES = clip.IsEncrypted()
		return t, t.readProgram(body)
	}
	if container == media.ContainerPackedAudio {
		t.Header = findAudioSetup(clip)
	}
	return t, nil
}

// truncateInterFrames keeps only the first packet of each video frame between marked keyframes, because parsing the others is most of the work.
func truncateInterFrames(body []byte) (truncated []byte) {
	const randomAccessFlag, streamTypeMask, lengthEnd = 0x40, 0xf0, 6
	videoPID, isKeyframe := uint16(nullPID), false
	for packet := range listPackets(body) {
		payload := getPayload(packet)
		if _, isTimed := findDecodeTime(packet); isTimed && payload[3]&streamTypeMask == videoStreamID {
			if isKeyframe = len(packet)-len(payload) > 5 && packet[5]&randomAccessFlag != 0; isKeyframe {
				videoPID = getPID(packet)
			}
			truncated = append(truncated, packet...)
			clear(truncated[len(truncated)-len(payload):][lengthEnd-2 : lengthEnd]) // A PES length of 0 is unbounded.
		} else if isKeyframe || getPID(packet) != videoPID {
			truncated = append(truncated, packet...)
		}
	}
	Counters{}.Renumber(truncated)
	return truncated
}

// findAudioSetup returns an ID3 tag with the audio description that packed audio has under SAMPLE-AES, or nil.
func findAudioSetup(clip *Clip) []byte {
	const owner = "com.apple.streaming.audioDescription\x00"
	for _, metadata := range clip.tracks[1:] {
		tag := metadata.samples[0].payload
		// The frame's header has its length in the last byte before two of flags, because the description has under 128 bytes.
		if index := bytes.Index(tag, []byte(owner)); index >= 2*id3HeaderLength && index+int(tag[index-3]) <= len(tag) {
			return encodePrivateTag("", tag[index:][:tag[index-3]])
		}
	}
	return nil
}

// describeText reports whether the segment has subtitles.
func (t *Template) describeText(body []byte) bool {
	if t.Container == media.ContainerWebVTT {
		t.Header = ParseWebVTT(body, 0).Header
		return true
	}
	codecs, timeScale := readTextFormat(t.InitSection)
	headers := listTrackHeaders(t.InitSection)
	if codecs == "" || len(headers) == 0 {
		return false
	}
	empty := templateTrack{ID: headers[0].initTrack.ID, Kind: kindData, TimeScale: headers[0].timeScale, Payload: encodeBox("vtte")}
	if codecs == ttmlCodecs {
		empty.Payload = []byte(`<?xml version="1.0" encoding="UTF-8"?><tt xmlns="http://www.w3.org/ns/ttml" xml:lang=""><head/><body/></tt>`)
	}
	t.Tracks, t.Encoding = []templateTrack{empty}, crc32.ChecksumIEEE(fmt.Append(nil, codecs, empty.ID, timeScale))
	return true
}

func newTemplateTrack(source *track, initSection, body []byte, isProtected bool) (added templateTrack, err error) {
	if len(source.samples) == 0 {
		return added, errors.New("a multiplexed track has no samples in the last segment")
	}
	added = templateTrack{StreamID: source.streamID, Kind: source.kind, TimeScale: source.timeScale, EditOffset: source.editOffset, Start: source.getSampleTime(0)}
	if added.End = added.Start + source.measureSamples(len(source.samples)); source.stream != nil {
		added.ID = int(source.stream.ElementaryPID)
	} else {
		added.ID = source.initTrack.ID
	}
	index := len(source.samples) - 1
	for source.kind == kindVideo && !source.samples[index].isSync && (index > 0 || !mayBeginOpenGOP(source)) {
		if index--; index < 0 {
			return added, errors.New("segment has no keyframe")
		}
	}
	if isProtected {
		if added.Protection, err = findSampleProtection(body, added.ID, index, len(source.samples[index].payload)); err != nil {
			return added, err
		}
		// Audio with a constant IV needs no senc box (ISO/IEC 23000-19, 8.2.2.1). Filler does, to mark its samples as clear.
		added.Protection.HasEntry = added.Protection.HasEntry || source.kind == kindAudio && hasConstantIV(initSection, added.ID, added.Protection.DescriptionIndex)
	}
	if source.kind == kindVideo {
		const defaultFrameSeconds = 0.04 // One MPEG-TS frame has no duration.
		added.FrameSeconds = cmp.Or(float64(max(0, source.getUsualDuration()))/float64(source.timeScale), defaultFrameSeconds)
		added.Picture = newHeldPicture(source, index, added.Protection)
		return added, nil
	}
	frame, err := buildSilence(source, initSection)
	if err == nil && min(frame.sampleCount, frame.sampleRate) <= 0 {
		err = fmt.Errorf("an audio frame must have a duration, got %d samples at %d Hz", frame.sampleCount, frame.sampleRate)
	}
	added.Payload, added.PendingConfig, added.FrameSeconds = frame.payload, frame.pendingConfig, float64(frame.sampleCount)/float64(frame.sampleRate)
	// A decoder returns all of the last frame, whatever duration the encoder has given it.
	if source.initTrack != nil && index > 0 {
		added.End = source.getSampleTime(index) + convertTicks(source.getUsualDuration(), source.timeScale)
	} else if source.initTrack != nil {
		added.End = added.Start + added.measureFrames(1)
	}
	return added, err
}

// getUsualDuration returns the median duration of the samples of t, which has some.
func (t *track) getUsualDuration() int64 { return t.listDurations()[len(t.samples)/2] }

// readProgram sets Header and ClockLead.
func (t *Template) readProgram(body []byte) error {
	var association, programMap []byte
	t.ClockLead = clockLead
	for packet := range listPackets(body) {
		if section, _ := findProgramMap(packet); section != nil {
			programMap = packet
		} else if getPID(packet) == 0 {
			association = packet
		} else if field := findClockField(packet); field != nil && int(getPID(packet)) == t.Tracks[0].ID {
			if decodeTime, ok := findDecodeTime(packet); ok {
				t.ClockLead = subtractTimestamps(decodeTime, readClock(field))
			}
		}
	}
	if t.Header = slices.Concat(association, programMap); programMap == nil {
		return errors.New("the MPEG-TS program map must fit one packet")
	}
	return nil
}

// RoundToFrames returns the least whole number of the first track's frames that lasts at least about duration.
func (t *Template) RoundToFrames(duration time.Duration) time.Duration {
	const tolerance = 0.1
	return t.Tracks[0].measureFrames(int(math.Ceil(duration.Seconds()/t.Tracks[0].FrameSeconds - tolerance)))
}

func (t *templateTrack) measureFrames(count int) time.Duration {
	return time.Duration(math.Round(float64(count) * t.FrameSeconds * float64(time.Second)))
}

func (t *templateTrack) countFrames(duration time.Duration) int {
	return int(math.Round(duration.Seconds() / t.FrameSeconds))
}

// snapToFrame returns the time nearest to value at which a frame would begin if the track continued.
func (t *templateTrack) snapToFrame(value time.Duration) time.Duration {
	return t.End + t.measureFrames(t.countFrames(value-t.End))
}

// GetExtent returns the earliest start and the latest end of the audio and video tracks.
func (t *Template) GetExtent() (start, end time.Duration) {
	start, end = t.Start, t.End
	for _, other := range t.Tracks[min(1, len(t.Tracks)):] {
		start, end = min(start, other.Start), max(end, other.End)
	}
	return start, end
}

func (t *Template) findTrack(id int) *templateTrack {
	if t != nil {
		if index := slices.IndexFunc(t.Tracks, func(candidate templateTrack) bool { return candidate.ID == id }); index >= 0 {
			return &t.Tracks[index]
		}
	}
	return nil
}

// ComputeShift returns the Shift that presents next later by offset, under the initialization section of t. Audio moves
// by up to half a frame more, onto the frames of t: some players concatenate audio, so that each remainder would add to their error.
func (t *Template) ComputeShift(next *Template, offset time.Duration) Shift {
	shift := Shift{offset, make(map[int]time.Duration), make(map[int]time.Duration)}
	for _, later := range next.Tracks {
		if earlier := t.findTrack(later.ID); earlier != nil {
			if shift.Corrections[later.ID] = later.EditOffset - earlier.EditOffset; later.Kind == kindAudio {
				shift.AudioDelays[later.ID] = earlier.snapToFrame(later.Start+offset) - later.Start - offset
				shift.Corrections[later.ID] += shift.AudioDelays[later.ID]
			}
		}
	}
	return shift
}
