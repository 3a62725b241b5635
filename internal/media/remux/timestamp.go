package remux

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/abema/go-mp4"
	"github.com/asticode/go-astits"

	"github.com/bolero-sports/spillway/internal/media"
)

// Timestamp is a decode time in TimeScale units per second. The zero value is unknown.
type Timestamp struct {
	Ticks     int64
	TimeScale uint32
}

// GetTime converts a known timestamp of container. One that wraps gets the value nearest to expected.
func (t Timestamp) GetTime(container media.Container, expected time.Duration) time.Duration {
	if container != media.ContainerFMP4 {
		reference := convertToTicks(expected, mpegTSTimeScale)
		t.Ticks = reference + subtractTimestamps(t.Ticks, reference)
	}
	return convertTicks(t.Ticks, int64(t.TimeScale))
}

// ReadFirstTimestamp returns the decode time of the first video sample in body, or else of its first audio or fMP4 subtitles. It reads only headers.
func ReadFirstTimestamp(container media.Container, initSection, body []byte) Timestamp {
	switch container {
	case media.ContainerMPEGTS:
		return readFirstPacketTime(body)
	case media.ContainerFMP4:
		return readFirstFragmentTime(initSection, body)
	case media.ContainerPackedAudio:
		for length := measureID3Tag(body); length > 0; length = measureID3Tag(body) {
			if field := findID3Timestamp(body[:length]); field != nil {
				return Timestamp{int64(binary.BigEndian.Uint64(field) % timestampModulus), mpegTSTimeScale}
			}
			body = body[length:]
		}
	default:
	}
	return Timestamp{}
}

// findID3Timestamp returns the 8 bytes of the timestamp in an ID3 tag, or nil.
func findID3Timestamp(tag []byte) []byte {
	if _, field, _ := bytes.Cut(tag, []byte(id3TimestampOwner)); len(field) >= 8 {
		return field[:8]
	}
	return nil
}

func readFirstPacketTime(body []byte) (first Timestamp) {
	kinds := make(map[uint16]trackKind)
	for packet := range listPackets(body) {
		if section, _ := findProgramMap(packet); section != nil {
			for _, entry := range section.listEntries() {
				kinds[getPID(entry)] = mappedStream{streamType: astits.StreamType(entry[0])}.getKind()
			}
		} else if ticks, ok := findDecodeTime(packet); ok {
			if kind, isListed := kinds[getPID(packet)]; isListed && kind == kindVideo {
				return Timestamp{ticks, mpegTSTimeScale}
			} else if kind == kindAudio && first.TimeScale == 0 {
				first = Timestamp{ticks, mpegTSTimeScale}
			}
		}
	}
	return first
}

func readFirstFragmentTime(initSection, body []byte) Timestamp {
	fragments := findBoxes(body, "moof/traf")
	for _, header := range listTrackHeaders(initSection) {
		for _, traf := range fragments {
			if fragment := parseTrackFragment(traf); fragment.isOfTrack(header) {
				return Timestamp{int64(fragment.decodeTime.GetBaseMediaDecodeTime()), header.initTrack.TimeScale}
			}
		}
	}
	return Timestamp{}
}

// listTrackHeaders returns the tracks that have a time scale, without their codecs. Video comes first, then audio.
func listTrackHeaders(initSection []byte) (headers []*track) {
	for _, trak := range findBoxes(initSection, "moov/trak") {
		if header := parseTrackHeader(trak); header.timeScale > 0 {
			headers = append(headers, header)
		}
	}
	slices.SortStableFunc(headers, compareKinds)
	return headers
}

// trackFragment holds boxes of a traf box. Each has its zero value if it is absent.
type trackFragment struct {
	header     mp4.Tfhd
	decodeTime *mp4.Tfdt
}

func parseTrackFragment(traf []byte) (fragment trackFragment) {
	for _, box := range extractBoxes(traf, "traf/tfhd", "traf/tfdt") {
		switch payload := box.Payload.(type) {
		case *mp4.Tfhd:
			fragment.header = *payload
		case *mp4.Tfdt:
			fragment.decodeTime = payload
		}
	}
	return fragment
}

// isOfTrack is false for a fragment without a decode time.
func (f trackFragment) isOfTrack(t *track) bool {
	return f.decodeTime != nil && int(f.header.TrackID) == t.initTrack.ID
}
