package remux

import (
	"bytes"
	"fmt"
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
	tracks, err := parseInitSection(initSection)
	if err != nil {
		return nil, fmt.Errorf("parse fMP4 initialization section: %w", err)
	}
	var fragments fmp4.Parts
	if err := fragments.Unmarshal(body); err != nil {
		return nil, fmt.Errorf("parse fMP4 segment: %w", err)
	}
	for _, fragment := range fragments {
		for _, run := range fragment.Tracks {
			for _, track := range tracks {
				if track.initTrack.ID == run.ID {
					appendRun(track, run)
				}
			}
		}
	}
	return newClip(media.ContainerFMP4, tracks, initSection, body)
}

func parseInitSection(initSection []byte) ([]*track, error) {
	var parsed fmp4.Init
	if err := parsed.Unmarshal(bytes.NewReader(initSection)); err != nil {
		return nil, err
	}
	var tracks []*track
	for _, initTrack := range parsed.Tracks {
		if initTrack.TimeScale == 0 {
			return nil, fmt.Errorf("time scale of track %d must be positive, got 0", initTrack.ID)
		}
		tracks = append(tracks, &track{
			codec: describeInitCodec(initTrack.Codec), isVideo: initTrack.Codec.IsVideo(),
			timeScale: int64(initTrack.TimeScale), initTrack: initTrack,
		})
	}
	return tracks, readEditOffsets(initSection, tracks)
}

// readEditOffsets sets each track's editOffset. ffmpeg starts every fMP4 track at
// time 0 and puts the offset between audio and video into edit lists.
func readEditOffsets(initSection []byte, tracks []*track) error {
	moov, trak := mp4.BoxTypeMoov(), mp4.BoxTypeTrak()
	boxes, err := mp4.ExtractBoxesWithPayload(bytes.NewReader(initSection), nil, []mp4.BoxPath{
		{moov, mp4.BoxTypeMvhd()}, {moov, trak, mp4.BoxTypeTkhd()}, {moov, trak, mp4.BoxTypeEdts(), mp4.BoxTypeElst()},
	})
	var movieTimeScale int64
	var trackID int
	for _, box := range boxes {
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
	return err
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

func describeInitCodec(codec codecs.Codec) codecDescription {
	switch codec := codec.(type) {
	case *codecs.H264:
		return describeH264(codec.SPS)
	case *codecs.H265:
		return describeH265(codec.SPS)
	case *codecs.MPEG4Audio:
		return describeAAC(codec.Config.Type)
	default:
		return codecDescription{}
	}
}

func appendRun(t *track, run *fmp4.PartTrack) {
	decodeTime := int64(run.BaseTime)
	for index, source := range run.Samples {
		isSync := !source.IsNonSyncSample || index == 0 && isRandomAccess(t.initTrack.Codec, source)
		t.samples = append(t.samples, sample{decodeTime, int64(source.PTSOffset), int64(source.Duration), isSync, source.Payload})
		decodeTime += int64(source.Duration)
	}
}

// isRandomAccess inspects the first sample of a run, whose flags the fmp4 package does not report.
func isRandomAccess(codec codecs.Codec, first *fmp4.Sample) bool {
	var units h264.AVCC
	switch codec.(type) {
	case *codecs.H264:
		return units.Unmarshal(first.Payload) == nil && h264.IsRandomAccess(units)
	case *codecs.H265:
		return units.Unmarshal(first.Payload) == nil && h265.IsRandomAccess(units)
	default:
		return true
	}
}

// encodeFMP4 writes one fragment. If initSection is nil it also creates one,
// without edit lists, and shifts the other tracks to keep their offset to the first.
func encodeFMP4(tracks []*track, initSection []byte) (_, body []byte, err error) {
	var header fmp4.Init
	var fragment fmp4.Part
	for index, track := range tracks {
		initTrack := *track.initTrack
		var shift time.Duration
		if initSection == nil {
			initTrack.ID, shift = index+1, track.editOffset-tracks[0].editOffset
		}
		header.Tracks = append(header.Tracks, &initTrack)
		if len(track.samples) > 0 {
			fragment.Tracks = append(fragment.Tracks, newRun(track, initTrack.ID, shift))
		}
	}
	var initBuffer, bodyBuffer seekablebuffer.Buffer
	if initSection == nil {
		if err := header.Marshal(&initBuffer); err != nil {
			return nil, nil, fmt.Errorf("write fMP4 initialization section: %w", err)
		}
		initSection = initBuffer.Bytes()
	}
	// Sequence numbers need only increase, as the start time does.
	fragment.SequenceNumber = uint32(max(tracks[0].getSampleTime(0), 0)/(100*time.Millisecond)) + 1
	if err := fragment.Marshal(&bodyBuffer); err != nil {
		return nil, nil, fmt.Errorf("write fMP4 segment: %w", err)
	}
	return initSection, bodyBuffer.Bytes(), nil
}

func newRun(t *track, trackID int, shift time.Duration) *fmp4.PartTrack {
	baseTime := t.samples[0].decodeTime + int64(shift.Seconds()*float64(t.timeScale))
	run := &fmp4.PartTrack{ID: trackID, BaseTime: uint64(max(baseTime, 0))}
	for _, source := range t.samples {
		run.Samples = append(run.Samples, &fmp4.Sample{
			Duration: uint32(source.duration), PTSOffset: int32(source.presentationOffset),
			IsNonSyncSample: !source.isSync, Payload: source.payload,
		})
	}
	return run
}
