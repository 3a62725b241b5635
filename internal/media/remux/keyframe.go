package remux

import (
	"errors"

	"github.com/bolero-sports/spillway/internal/media"
)

var errNoKeyframe = errors.New("segment has no video frame")

// ExtractKeyframe returns a segment with only the first video frame of body, for the same initSection. Sample encryption stays as it is.
func ExtractKeyframe(container media.Container, initSection, body []byte) ([]byte, error) {
	if container == media.ContainerMPEGTS {
		return extractFirstPES(body)
	}
	clip, err := ParseFMP4(initSection, body)
	if err != nil {
		return nil, err
	}
	video := *clip.tracks[0]
	if !clip.HasVideo() || len(video.samples) == 0 {
		return nil, errNoKeyframe
	}
	// The frame lasts until the next segment, so that a player's buffer has no holes.
	first, last := video.samples[0], video.samples[len(video.samples)-1]
	first.duration, first.isSync = last.decodeTime+last.duration-first.decodeTime, true
	video.samples = []sample{first}
	source := templateTrack{Picture: &heldPicture{}}
	if clip.protection != nil {
		if source.Protection, err = findSampleProtection(body, video.initTrack.ID, 0, len(first.payload)); err != nil {
			return nil, err
		}
	}
	return (&Template{InitSection: initSection, Tracks: []templateTrack{source}}).encodeFragment([]*track{&video})
}

// extractFirstPES returns the program tables and the packets of the first video frame of an MPEG-TS segment.
func extractFirstPES(body []byte) (extracted []byte, err error) {
	const streamTypeMask = 0xf0
	videoPID := uint16(nullPID)
	for packet := range listPackets(body) {
		if _, isTimed := findDecodeTime(packet); isTimed && getPayload(packet)[3]&streamTypeMask == videoStreamID {
			if videoPID != nullPID {
				break
			}
			videoPID = getPID(packet)
		}
		if section, _ := findProgramMap(packet); videoPID == nullPID && (section != nil || getPID(packet) == 0) || videoPID != nullPID && getPID(packet) == videoPID {
			extracted = append(extracted, packet...)
		}
	}
	if videoPID == nullPID {
		return nil, errNoKeyframe
	}
	return extracted, nil
}
