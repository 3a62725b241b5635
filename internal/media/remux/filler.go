package remux

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// These bound one track of one filler segment.
	maxFillerFrameCount, maxFillerLength = 1 << 14, media.MaxSegmentLength / 2
	// SAMPLE-AES leaves a video NAL unit of up to 48 bytes clear, and an audio frame with under two blocks after its header.
	maxClearUnitLength, maxClearFrameLength = 48, adtsHeaderLength + 31
)

// Filler is a held picture with silence, or empty subtitles.
type Filler struct {
	// Body follows the Template's initialization section. The caller renumbers its continuity counters.
	Body []byte
	// Start and End are those of the first track. Audio has whole frames, so they can differ from the requested times.
	Start, End time.Duration
}

// BuildFiller returns filler from the presentation time start to end. It needs no key, because only the copied keyframe is encrypted.
// Unless next is nil, it describes the following segment, and multiplexed audio ends where that one's begins.
func (t *Template) BuildFiller(start, end time.Duration, next *Template) (filler Filler, err error) {
	filler = Filler{bytes.Clone(t.Header), start, end}
	var tracks []*track
	for index := range t.Tracks {
		source := &t.Tracks[index]
		trackStart, trackEnd := t.placeTrack(source, start, end, next)
		if index == 0 {
			filler.Start, filler.End = trackStart, trackEnd
		}
		added, err := t.buildTrack(source, trackStart, trackEnd)
		if err != nil {
			return Filler{}, err
		}
		tracks = append(tracks, added)
	}
	switch t.Container {
	case media.ContainerMPEGTS:
		filler.Body, err = t.encodePackets(tracks)
	case media.ContainerFMP4:
		filler.Body, err = t.encodeFragment(tracks)
	case media.ContainerPackedAudio:
		filler.Body = encodePackedAudio(append(tracks, &track{samples: []sample{{payload: t.Header}}}))
	default:
	}
	return filler, err
}

// placeTrack returns the times of source in filler from start to end.
func (t *Template) placeTrack(source *templateTrack, start, end time.Duration, next *Template) (trackStart, trackEnd time.Duration) {
	if source.Kind != kindAudio {
		return start, end
	}
	if source == &t.Tracks[0] {
		trackStart = source.snapToFrame(start)
		return trackStart, max(source.snapToFrame(end), trackStart+source.measureFrames(1))
	}
	trackStart, trackEnd = t.predictAudioCut(source, start), t.predictAudioCut(source, end)
	if following := next.findTrack(source.ID); following != nil {
		trackEnd = source.snapToFrame(end + following.Start - next.Start)
	}
	if start > t.Start { // The encoder's audio can outlast its video.
		trackStart = max(trackStart, source.End)
	}
	return trackStart, max(trackStart, trackEnd)
}

// predictAudioCut returns where multiplexed audio begins in a segment whose video begins at videoStart. In doubt it returns
// an earlier time: Chromium fails at one frame of overlap, whereas a hole only adds to the error of players that concatenate audio.
func (t *Template) predictAudioCut(audio *templateTrack, videoStart time.Duration) time.Duration {
	frameDuration, roundingMargin := audio.measureFrames(1), 5*time.Microsecond
	if t.Container == media.ContainerFMP4 {
		roundingMargin = time.Millisecond // That is the usual unit of an edit list.
	}
	if video := &t.Tracks[0]; video.Picture != nil {
		// A multiplexer that orders by decode time cuts at the first audio frame from that of the keyframe on.
		offset := t.AudioDelays[audio.ID] + frameDuration/2 - roundingMargin - convertTicks(video.Picture.PresentationOffset, video.TimeScale)
		if audio.snapToFrame(t.End+offset) == audio.End {
			return audio.snapToFrame(videoStart + offset)
		}
	}
	skew := audio.End - t.End
	if skew.Abs() > maxAudioSkew {
		skew = -maxAudioSkew
	}
	return audio.snapToFrame(videoStart + skew - frameDuration)
}

func (t *Template) buildTrack(source *templateTrack, start, end time.Duration) (*track, error) {
	payloads, err := t.buildPayloads(source, end-start)
	if err != nil {
		return nil, err
	}
	added := &track{
		kind: source.Kind, timeScale: source.TimeScale, streamID: source.StreamID, isContinued: true,
		stream: &astits.PMTElementaryStream{}, initTrack: &fmp4.InitTrack{ID: source.ID},
	}
	getTicks := func(index int) int64 {
		return convertToTicks(start-source.EditOffset+(end-start)*time.Duration(index)/time.Duration(len(payloads)), source.TimeScale)
	}
	for index, payload := range payloads {
		next := sample{decodeTime: getTicks(index), duration: getTicks(index+1) - getTicks(index), isSync: bytes.Equal(payload, payloads[0]), payload: payload}
		if source.Picture != nil {
			next.decodeTime, next.presentationOffset = next.decodeTime-source.Picture.PresentationOffset, source.Picture.PresentationOffset
		}
		if source.Kind == kindAudio && t.Container != media.ContainerFMP4 {
			appendPackedFrame(added, payload, index == 0, next.decodeTime, next.decodeTime+next.duration)
		} else {
			added.samples = append(added.samples, next)
		}
	}
	return added, nil
}

func (t *Template) buildPayloads(source *templateTrack, duration time.Duration) (payloads [][]byte, err error) {
	if source.Kind == kindData {
		return [][]byte{source.Payload}, nil
	}
	if source.PendingConfig != nil && source.Payload == nil {
		return nil, errors.New("silent AAC needs a channel layout, which ffmpeg states only in its first frame; give it -channel_layout 5.1 or -ac 2")
	}
	count := source.countFrames(duration)
	if count < 0 || count > maxFillerFrameCount {
		return nil, fmt.Errorf("filler of %v must have 0 to %d frames, got %d", duration, maxFillerFrameCount, count)
	}
	generatedLength, maxClearLength := len(source.Payload), maxClearFrameLength
	if source.Picture == nil {
		payloads = slices.Repeat([][]byte{source.Payload}, count)
	} else if payloads, err = source.Picture.buildFrames(max(1, count)); len(payloads) > 1 {
		generatedLength, maxClearLength = len(payloads[1]), len(source.Picture.joinUnits(h264Delimiter, nil))+maxClearUnitLength-1
	}
	switch {
	case count*generatedLength > maxFillerLength:
		return nil, fmt.Errorf("filler must have at most %d bytes, got %d frames of %d", maxFillerLength, count, generatedLength)
	case t.HasSampleAES && generatedLength > maxClearLength:
		return nil, fmt.Errorf("under SAMPLE-AES a generated frame must have at most %d bytes, got %d", maxClearLength, generatedLength)
	}
	return payloads, err
}

// encodePackets writes tracks with the tables, packet IDs and program clock of the encoder.
func (t *Template) encodePackets(tracks []*track) ([]byte, error) {
	encoded, err := encodeMPEGTS(tracks)
	for packet := range listPackets(encoded) {
		if field := findClockField(packet); field != nil {
			decodeTime, _ := findDecodeTime(packet)
			shiftClock(packet, decodeTime-t.ClockLead-readClock(field))
		}
	}
	var pids []uint16
	for _, source := range t.Tracks {
		pids = append(pids, uint16(source.ID))
	}
	body := replaceProgram(encoded, t.Header, pids)
	for _, source := range t.Tracks {
		if source.Picture != nil {
			body = terminateLastPES(body, uint16(source.ID))
		}
	}
	// GStreamer does not recognize a segment of under 4 packets.
	const minLength = 12 * astits.MpegTsPacketSize
	return AppendPadding(body, t.Container, minLength-len(body)), err
}

// encodeFragment writes tracks with the boxes of common encryption, without which players take every sample for ciphertext.
func (t *Template) encodeFragment(tracks []*track) ([]byte, error) {
	_, body, err := encodeFMP4(tracks, t.InitSection)
	if err != nil || t.Tracks[0].Protection == nil {
		return body, err
	}
	moof := findBoxes(body, "moof")[0]
	protected, err := rebuildFragment(moof, t.Tracks[0].Protection.SystemHeaders, func(trackID int, boxType string, box []byte) []byte {
		index := slices.IndexFunc(tracks, func(candidate *track) bool { return candidate.initTrack.ID == trackID })
		switch source := &t.Tracks[index]; boxType {
		case "tfhd":
			const baseIsFragment, hasDescriptionIndex = 0x020000, 0x02
			return encodeBox("tfhd", encodeWords(baseIsFragment|hasDescriptionIndex, uint32(trackID), source.Protection.DescriptionIndex))
		case "trun":
			return slices.Concat(box, source.Protection.encodeBoxes(tracks[index].samples, source.Picture != nil))
		default:
			return box
		}
	})
	return append(protected, body[len(moof):]...), err
}
