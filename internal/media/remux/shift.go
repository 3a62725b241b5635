package remux

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// Shift moves segments to other timestamps without changing their samples.
type Shift struct {
	Offset time.Duration `json:"offset"`
	// Corrections adds to Offset for the samples of a track. Its key is the track ID or the packet ID.
	Corrections map[int]time.Duration `json:"corrections,omitempty"`
	// AudioDelays is the part of Corrections that moves a track against the video.
	AudioDelays map[int]time.Duration `json:"audio_delays,omitempty"`
}

func (s Shift) getTicks(trackID int, timeScale int64) int64 {
	return convertToTicks(s.Offset+s.Corrections[trackID], timeScale)
}

// ShiftSegment returns a copy of body with later samples, cues, timed metadata and SCTE-35 splices. 33-bit timestamps wrap.
func (s Shift) ShiftSegment(container media.Container, initSection, body []byte) ([]byte, error) {
	switch container {
	case media.ContainerMPEGTS:
		return s.shiftPackets(bytes.Clone(body))
	case media.ContainerFMP4:
		return s.shiftFragments(initSection, body)
	case media.ContainerPackedAudio:
		return s.shiftPackedAudio(bytes.Clone(body))
	case media.ContainerWebVTT:
		return shiftWebVTT(body, s.Offset)
	default:
		return nil, fmt.Errorf("container %q has no timestamps", container.GetName())
	}
}

func (s Shift) shiftPackets(body []byte) ([]byte, error) {
	shifters, length := make(map[uint16]*spliceShifter), 0
	for packet := range listPackets(body) {
		pid := getPID(packet)
		fields, err := findTimestampFields(packet)
		if err != nil {
			return nil, err
		}
		if length += len(packet); len(fields) > 0 || packet[3]&adaptationFlag != 0 {
			ticks := s.getTicks(int(pid), mpegTSTimeScale)
			shiftClock(packet, ticks)
			for field := range slices.Chunk(fields, timestampLength) {
				writeTimestamp(field, readTimestamp(field)+ticks)
			}
		}
		if shifters[pid] == nil {
			shifters[pid] = &spliceShifter{offset: s.Offset}
		}
		shifters[pid].shiftPacket(packet)
	}
	if length < len(body) {
		return nil, fmt.Errorf("MPEG-TS has no complete packet at byte %d", length)
	}
	return body, nil
}

func (s Shift) shiftPackedAudio(body []byte) ([]byte, error) {
	for rest := body; len(rest) > 0; {
		length := measureID3Tag(rest)
		if field := findID3Timestamp(rest[:length]); field != nil {
			binary.BigEndian.PutUint64(field, (binary.BigEndian.Uint64(field)+uint64(s.getTicks(0, mpegTSTimeScale)))%timestampModulus)
		} else if length == 0 {
			frame, ok := parseAudioFrame(rest)
			if length = frame.length; !ok {
				return nil, fmt.Errorf("packed audio has no complete frame at byte %d", len(body)-len(rest))
			}
		}
		rest = rest[length:]
	}
	return body, nil
}
