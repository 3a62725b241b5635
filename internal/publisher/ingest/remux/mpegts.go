package remux

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	mpegTSTimeScale = 90_000
	// timestampModulus is where MPEG-TS timestamps wrap, every 26.5 hours.
	timestampModulus = 1 << 33
	// clockLead is how far the program clock runs behind decode times, 100 ms.
	clockLead = mpegTSTimeScale / 10
	firstPID  = 0x100
)

// ParseMPEGTS reads a segment that begins with its program tables. Of the times that
// its 33-bit timestamps can stand for, the Clip has those nearest to expectedStart.
func ParseMPEGTS(body []byte, expectedStart time.Duration) (*Clip, error) {
	if len(body)%astits.MpegTsPacketSize != 0 {
		return nil, fmt.Errorf("MPEG-TS length must be a multiple of %d, got %d", astits.MpegTsPacketSize, len(body))
	}
	demuxer := astits.NewDemuxer(context.Background(), bytes.NewReader(body), astits.DemuxerOptPacketSize(astits.MpegTsPacketSize))
	reader := programReader{referenceTime: expectedStart.Milliseconds() * (mpegTSTimeScale / 1000)}
	for {
		data, err := demuxer.NextData()
		switch {
		case errors.Is(err, astits.ErrNoMorePackets):
			return newClip(media.ContainerMPEGTS, reader.tracks, nil, body)
		case err != nil:
			return nil, fmt.Errorf("parse MPEG-TS: %w", err)
		case data.PMT != nil && reader.tracks == nil:
			reader.addTracks(data.PMT)
		case data.PES != nil:
			reader.addPacket(data)
		}
	}
}

// programReader collects the audio and video of one program.
type programReader struct {
	tracks []*track
	// referenceTime is the previous timestamp. The next is unwrapped to the value nearest to it.
	referenceTime int64
}

func (r *programReader) addTracks(table *astits.PMTData) {
	for _, stream := range table.ElementaryStreams {
		if stream.StreamType.IsVideo() || stream.StreamType.IsAudio() {
			r.tracks = append(r.tracks, &track{isVideo: stream.StreamType.IsVideo(), timeScale: mpegTSTimeScale, stream: stream})
		}
	}
}

func (r *programReader) addPacket(data *astits.DemuxerData) {
	header := data.PES.Header.OptionalHeader
	if header == nil || header.PTS == nil {
		return
	}
	decodeTime := header.PTS.Base
	if header.DTS != nil {
		decodeTime = header.DTS.Base
	}
	r.referenceTime += subtractTimestamps(decodeTime, r.referenceTime)
	for _, track := range r.tracks {
		if track.stream.ElementaryPID == data.PID {
			field := data.FirstPacket.AdaptationField
			appendPacket(track, sample{
				decodeTime:         r.referenceTime,
				presentationOffset: subtractTimestamps(header.PTS.Base, decodeTime),
				isSync:             !track.isVideo || field != nil && field.RandomAccessIndicator,
				payload:            data.PES.Data,
			})
		}
	}
}

func subtractTimestamps(a, b int64) int64 {
	return (a-b+timestampModulus/2)&(timestampModulus-1) - timestampModulus/2
}

// appendPacket adds next to t. MPEG-TS has no durations, so the last packet is
// taken to last as long as the one before, unless its AAC frames can be counted.
func appendPacket(t *track, next sample) {
	if count := len(t.samples); count > 0 {
		next.duration = next.decodeTime - t.samples[count-1].decodeTime
		t.samples[count-1].duration = next.duration
	}
	var frames mpeg4audio.ADTSPackets
	if t.stream.StreamType == astits.StreamTypeAACAudio && frames.Unmarshal(next.payload) == nil && len(frames) > 0 {
		next.duration = int64(len(frames) * mpeg4audio.SamplesPerAccessUnit * mpegTSTimeScale / frames[0].SampleRate)
		t.codec = describeAAC(frames[0].Type)
	}
	if t.isVideo && t.codec.name == "" {
		t.codec = describeAccessUnit(t.stream.StreamType, next.payload)
	}
	t.samples = append(t.samples, next)
}

func describeAccessUnit(streamType astits.StreamType, payload []byte) codecDescription {
	var units h264.AnnexB
	if units.Unmarshal(payload) != nil {
		return codecDescription{}
	}
	for _, unit := range units {
		switch {
		case streamType == astits.StreamTypeH264Video && h264.NALUType(unit[0]&0x1f) == h264.NALUTypeSPS:
			return describeH264(unit)
		case streamType == astits.StreamTypeH265Video && h265.NALUType(unit[0]>>1&0x3f) == h265.NALUType_SPS_NUT:
			return describeH265(unit)
		}
	}
	return codecDescription{}
}

// encodeMPEGTS interleaves the tracks by decode time. The first track carries the program clock.
func encodeMPEGTS(tracks []*track) ([]byte, error) {
	var output bytes.Buffer
	muxer := astits.NewMuxer(context.Background(), &output)
	muxer.SetPCRPID(firstPID)
	for index, track := range tracks {
		stream := *track.stream
		stream.ElementaryPID = uint16(firstPID + index)
		if err := muxer.AddElementaryStream(stream); err != nil {
			return nil, fmt.Errorf("add MPEG-TS track %d: %w", index, err)
		}
	}
	nextIndexes := make([]int, len(tracks))
	for {
		earliest := -1
		for index, track := range tracks {
			if nextIndexes[index] < len(track.samples) &&
				(earliest < 0 || track.samples[nextIndexes[index]].decodeTime < tracks[earliest].samples[nextIndexes[earliest]].decodeTime) {
				earliest = index
			}
		}
		if earliest < 0 {
			return output.Bytes(), nil
		}
		packet := newPacket(uint16(firstPID+earliest), tracks[earliest].samples[nextIndexes[earliest]])
		// Continuity counters start again in each segment. Without this flag a player discards the packet as corrupt.
		packet.AdaptationField.DiscontinuityIndicator = nextIndexes[earliest] == 0
		if _, err := muxer.WriteData(packet); err != nil {
			return nil, fmt.Errorf("write MPEG-TS track %d: %w", earliest, err)
		}
		nextIndexes[earliest]++
	}
}

func newPacket(pid uint16, source sample) *astits.MuxerData {
	newTimestamp := func(ticks int64) *astits.ClockReference {
		return &astits.ClockReference{Base: ticks & (timestampModulus - 1)}
	}
	header := &astits.PESOptionalHeader{
		MarkerBits:      0b10,
		PTSDTSIndicator: astits.PTSDTSIndicatorOnlyPTS,
		PTS:             newTimestamp(source.decodeTime + source.presentationOffset),
	}
	if source.presentationOffset != 0 {
		header.PTSDTSIndicator, header.DTS = astits.PTSDTSIndicatorBothPresent, newTimestamp(source.decodeTime)
	}
	field := &astits.PacketAdaptationField{RandomAccessIndicator: source.isSync}
	if pid == firstPID {
		field.HasPCR, field.PCR = true, newTimestamp(source.decodeTime-clockLead)
	}
	return &astits.MuxerData{
		PID: pid, AdaptationField: field,
		PES: &astits.PESData{Header: &astits.PESHeader{OptionalHeader: header}, Data: source.payload},
	}
}
