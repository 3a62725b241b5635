package remux

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/bolero-sports/spillway/internal/media"
)

// ParseFMP4 reads the fragments in body, which initSection describes.
func ParseFMP4(initSection, body []byte) (*Clip, error) {
	clearInit, protection := removeProtection(initSection)
	tracks, err := parseInitSection(clearInit)
	if err != nil {
		return nil, fmt.Errorf("parse fMP4 initialization section: %w", err)
	}
	var fragments fmp4.Parts
	if err := fragments.Unmarshal(body); err != nil {
		return nil, fmt.Errorf("parse fMP4 segment: %w", err)
	}
	trafs := findBoxes(body, "moof/traf")
	for _, fragment := range fragments {
		for _, run := range fragment.Tracks {
			if len(trafs) == 0 {
				return nil, errors.New("parse fMP4 segment: box traf must be in a complete moof box with a size of 32 bits")
			}
			for _, track := range tracks {
				if track.initTrack.ID == run.ID {
					appendRun(track, run, trafs[0])
				}
			}
			trafs = trafs[1:]
		}
	}
	if len(tracks) == 1 && tracks[0].kind == kindAudio && removeOffsets(tracks[0]) && protection == nil {
		return newClip(&Clip{Container: media.ContainerFMP4, tracks: tracks, initSection: initSection, events: copyEvents(body)})
	}
	return newClip(&Clip{
		Container: media.ContainerFMP4, tracks: tracks, initSection: initSection, body: body, events: copyEvents(body),
		unknownTrackCount: len(extractBoxes(initSection, "moov/trak/tkhd")) - len(tracks), protection: protection,
	})
}

// removeOffsets reports whether audio had presentation offsets. Audio is never reordered, but
// after a pause ffmpeg gives the first sample of some fragments the pause as a negative one.
func removeOffsets(audio *track) (hadOffset bool) {
	for index := range audio.samples {
		hadOffset = hadOffset || audio.samples[index].presentationOffset != 0
		audio.samples[index].presentationOffset = 0
	}
	return hadOffset
}

func parseInitSection(initSection []byte) ([]*track, error) {
	var tracks []*track
	for _, trak := range findBoxes(initSection, "moov/trak") {
		added, err := parseTrackBox(initSection, trak)
		if err != nil {
			return nil, err
		}
		if added != nil {
			tracks = append(tracks, added)
		}
	}
	if len(tracks) == 0 {
		return nil, errors.New("box moov must have an audio or video track")
	}
	readEditOffsets(initSection, tracks)
	for _, box := range extractBoxes(initSection, "moov/mvex/trex") {
		for _, track := range tracks {
			if defaults, ok := box.Payload.(*mp4.Trex); ok && track.initTrack.ID == int(defaults.TrackID) {
				track.defaultDuration, track.defaultFlags = defaults.DefaultSampleDuration, defaults.DefaultSampleFlags
			}
		}
	}
	return tracks, nil
}

// parseTrackHeader reads the ID, time scale and kind of a trak box.
func parseTrackHeader(trak []byte) *track {
	added := &track{kind: kindData, initTrack: &fmp4.InitTrack{}, trackBox: trak}
	for _, box := range extractBoxes(trak, "trak/tkhd", "trak/mdia/mdhd", "trak/mdia/hdlr") {
		switch payload := box.Payload.(type) {
		case *mp4.Tkhd:
			added.initTrack.ID = int(payload.TrackID)
		case *mp4.Mdhd:
			added.initTrack.TimeScale, added.timeScale = payload.Timescale, int64(payload.Timescale)
		case *mp4.Hdlr:
			if kind, ok := map[string]trackKind{"vide": kindVideo, "soun": kindAudio}[string(payload.HandlerType[:])]; ok {
				added.kind = kind
			}
		}
	}
	return added
}

// parseTrackBox returns nil for a track that is neither audio nor video. Times need no codec, so an unknown one is no error.
func parseTrackBox(initSection, trak []byte) (*track, error) {
	added := parseTrackHeader(trak)
	if added.kind == kindData {
		return nil, nil
	}
	if added.timeScale == 0 {
		return nil, fmt.Errorf("time scale of track %d must be positive, got 0", added.initTrack.ID)
	}
	var parsed fmp4.Init
	if parsed.Unmarshal(bytes.NewReader(isolateTrack(initSection, trak))) == nil {
		added.initTrack, added.codec = parsed.Tracks[0], describeCodec(parsed.Tracks[0].Codec)
	} else {
		added.sampleEntries = slices.Concat(findBoxes(trak, "trak/"+sampleEntriesPath)...)
	}
	return added, nil
}

// readEditOffsets sets each track's editOffset. ffmpeg starts every fMP4 track at
// time 0 and puts the offset between audio and video into edit lists.
func readEditOffsets(initSection []byte, tracks []*track) {
	var movieTimeScale int64
	var trackID int
	for _, box := range extractBoxes(initSection, "moov/mvhd", "moov/trak/tkhd", "moov/trak/edts/elst") {
		switch payload := box.Payload.(type) {
		case *mp4.Mvhd:
			movieTimeScale = int64(payload.Timescale)
		case *mp4.Tkhd:
			trackID = int(payload.TrackID)
		case *mp4.Elst:
			for _, track := range tracks {
				if track.initTrack.ID == trackID && movieTimeScale > 0 {
					track.editOffset = computeEditOffset(payload, movieTimeScale, track.timeScale)
				}
			}
		}
	}
}

// computeEditOffset returns the duration of the leading empty edits, minus the media time at which the next edit starts.
func computeEditOffset(edits *mp4.Elst, movieTimeScale, trackTimeScale int64) time.Duration {
	var offset time.Duration
	for index := range edits.Entries {
		if mediaTime := edits.GetMediaTime(index); mediaTime >= 0 {
			return offset - convertTicks(mediaTime, trackTimeScale)
		}
		offset += convertTicks(int64(edits.GetSegmentDuration(index)), movieTimeScale)
	}
	return offset
}

// appendRun takes the samples of traf. The fmp4 package reports neither the flags of the first, nor those of the initialization section.
func appendRun(t *track, run *fmp4.PartTrack, traf []byte) {
	decodeTime, header, samples := int64(run.BaseTime), parseTrackFragment(traf).header, run.Samples
	for _, box := range findBoxes(traf, "traf/trun") {
		count := min(int(readWord(box, 0)), len(samples))
		for index, source := range samples[:count] {
			isSync := trackRun(box).getSampleFlags(index, &header, t.defaultFlags)&nonSyncFlag == 0
			if t.kind == kindAudio {
				isSync = !source.IsNonSyncSample || index == 0
			} else if isKeyframe, isKnown := inspectKeyframe(t.initTrack.Codec, source, index); isKnown {
				// The first sample's own flag can also mark a picture that only begins an open GOP.
				isSync = isKeyframe || isSync && !source.IsNonSyncSample
			}
			duration := int64(cmp.Or(source.Duration, t.defaultDuration))
			t.samples = append(t.samples, sample{decodeTime, int64(source.PTSOffset), duration, isSync, source.Payload})
			decodeTime += duration
		}
		samples = samples[count:]
	}
}

// inspectKeyframe reads the NAL units of the first sample of a run of H.264 or H.265.
func inspectKeyframe(codec codecs.Codec, source *fmp4.Sample, index int) (isKeyframe, isKnown bool) {
	if index > 0 {
		return false, false
	}
	switch codec.(type) {
	case *codecs.H264:
		units, err := splitNALUnits(source.Payload)
		return err == nil && h264.IsRandomAccess(units), true
	case *codecs.H265:
		units, err := splitNALUnits(source.Payload)
		return err == nil && h265.IsRandomAccess(units), true
	default:
		return false, false
	}
}

// encodeFMP4 writes one fragment. If initSection is nil it also creates one,
// without edit lists, and adds their offsets to the samples, as far as the first track's times stay positive.
func encodeFMP4(tracks []*track, initSection []byte) (_, body []byte, err error) {
	var fragment fmp4.Part
	for index, track := range tracks {
		trackID, shift := track.initTrack.ID, time.Duration(0)
		if initSection == nil {
			trackID, shift = index+1, track.editOffset-min(tracks[0].editOffset, 0)
		}
		if len(track.samples) > 0 {
			fragment.Tracks = append(fragment.Tracks, newRun(track, trackID, shift))
			// Sequence numbers need only increase, as the start time does.
			fragment.SequenceNumber = cmp.Or(fragment.SequenceNumber, uint32(max(track.getSampleTime(0), 0)/(100*time.Millisecond))+1)
		}
	}
	var bodyBuffer seekablebuffer.Buffer
	if initSection == nil {
		if initSection, err = encodeInitSection(tracks); err != nil {
			return nil, nil, fmt.Errorf("write fMP4 initialization section: %w", err)
		}
	}
	if err := fragment.Marshal(&bodyBuffer); err != nil {
		return nil, nil, fmt.Errorf("write fMP4 segment: %w", err)
	}
	return initSection, bodyBuffer.Bytes(), nil
}

// encodeInitSection numbers tracks from 1. It copies the encoder's description of each, because the fmp4
// package writes only what it parses, which omits color descriptions and channel mappings.
func encodeInitSection(tracks []*track) ([]byte, error) {
	var header fmp4.Init
	for index, source := range tracks {
		initTrack := *source.initTrack
		if initTrack.ID = index + 1; source.trackBox != nil {
			initTrack.Codec = &codecs.Opus{ChannelCount: 2} // The trak box of this placeholder is replaced.
		}
		header.Tracks = append(header.Tracks, &initTrack)
	}
	var buffer seekablebuffer.Buffer
	if err := header.Marshal(&buffer); err != nil {
		return nil, err
	}
	generated := buffer.Bytes()
	trackBoxes := findBoxes(generated, "moov/trak")
	for index, source := range tracks {
		if source.trackBox != nil {
			trackBoxes[index] = copyTrackBox(source.trackBox)
			setTrackID(trackBoxes[index], index+1)
		}
	}
	movie := encodeBox("moov", slices.Concat(findBoxes(generated, "moov/mvhd"), trackBoxes, findBoxes(generated, "moov/mvex"))...)
	return slices.Concat(append(findBoxes(generated, "ftyp"), movie)...), nil
}

func newRun(t *track, trackID int, shift time.Duration) *fmp4.PartTrack {
	baseTime := t.samples[0].decodeTime + int64(shift.Seconds()*float64(t.timeScale))
	run := &fmp4.PartTrack{ID: trackID, BaseTime: uint64(max(baseTime, 0))}
	for index, source := range t.samples {
		// A run has only one decode time, so the sample before missing media lasts until the next.
		if index+1 < len(t.samples) {
			source.duration = max(source.duration, t.samples[index+1].decodeTime-source.decodeTime)
		}
		run.Samples = append(run.Samples, &fmp4.Sample{
			Duration: uint32(source.duration), PTSOffset: int32(source.presentationOffset),
			IsNonSyncSample: !source.isSync, Payload: source.payload,
		})
	}
	return run
}
