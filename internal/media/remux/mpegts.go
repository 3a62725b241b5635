package remux

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	mpegTSTimeScale = 90_000
	// timestampModulus is where MPEG-TS timestamps wrap, every 26.5 hours.
	timestampModulus = 1 << 33
	// clockLead is how far the program clock runs behind decode times, 100 ms.
	clockLead      = mpegTSTimeScale / 10
	firstPID       = 0x100
	opusIdentifier = 'O'<<24 | 'p'<<16 | 'u'<<8 | 's'
)

// clearStreamTypes maps the stream types of SAMPLE-AES to those of their codecs.
var clearStreamTypes = map[astits.StreamType]astits.StreamType{
	0xdb: astits.StreamTypeH264Video, 0xcf: astits.StreamTypeAACAudio, 0xc1: astits.StreamTypeAC3Audio, 0xc2: astits.StreamTypeEAC3Audio,
}

func getClearStreamType(stream *astits.PMTElementaryStream) astits.StreamType {
	return cmp.Or(clearStreamTypes[stream.StreamType], stream.StreamType)
}

// SyncByte begins every MPEG-TS packet.
const SyncByte = 0x47

// ParseMPEGTS reads a segment that contains its program tables. Of the times that
// its 33-bit timestamps can stand for, the Clip has those nearest to expectedStart.
func ParseMPEGTS(body []byte, expectedStart time.Duration) (*Clip, error) {
	if len(body)%astits.MpegTsPacketSize != 0 {
		return nil, fmt.Errorf("MPEG-TS length must be a multiple of %d, got %d", astits.MpegTsPacketSize, len(body))
	}
	demuxer := astits.NewDemuxer(context.Background(), bytes.NewReader(body), astits.DemuxerOptPacketSize(astits.MpegTsPacketSize))
	var streams []*astits.PMTElementaryStream
	var mapPID uint16
	packets := make(map[uint16][]*astits.DemuxerData)
	for {
		data, err := demuxer.NextData()
		switch {
		case errors.Is(err, astits.ErrNoMorePackets):
			return newTransportClip(body, streams, findProgramTables(body, mapPID), packets, convertToTicks(expectedStart, mpegTSTimeScale))
		case err != nil:
			return nil, fmt.Errorf("parse MPEG-TS: %w", err)
		case data.PMT != nil && len(data.PMT.ElementaryStreams) > len(streams):
			// A later table has more streams if a track begins within the segment.
			streams, mapPID = data.PMT.ElementaryStreams, data.PID
		case data.PES != nil:
			packets[data.PID] = append(packets[data.PID], data)
		}
	}
}

func newTransportClip(body []byte, streams []*astits.PMTElementaryStream, tables []byte, packets map[uint16][]*astits.DemuxerData, referenceTime int64) (*Clip, error) {
	clip := &Clip{Container: media.ContainerMPEGTS, body: body}
	descriptors := findProgramDescriptors(body)
	for _, stream := range streams {
		added := &track{kind: classifyStream(stream), timeScale: mpegTSTimeScale, stream: stream, programDescriptors: descriptors, programTables: tables}
		for _, packet := range packets[stream.ElementaryPID] {
			referenceTime = appendPacket(added, packet, referenceTime)
		}
		clip.tracks = append(clip.tracks, added)
	}
	if _, err := newClip(clip); err != nil {
		return nil, err
	}
	for _, sections := range clip.tracks {
		if sections.kind == kindData && len(sections.samples) == 0 {
			copySections(sections, body, clip.getMainTrack().samples[0].decodeTime)
		}
	}
	return clip, nil
}

// copySections makes t a track of the transport packets with its ID, if body has any.
func copySections(t *track, body []byte, decodeTime int64) {
	for packet := range slices.Chunk(body, astits.MpegTsPacketSize) {
		if getPID(packet) == t.stream.ElementaryPID {
			t.kind, t.samples = kindSections, append(t.samples, sample{decodeTime: decodeTime, payload: packet})
		}
	}
}

func classifyStream(stream *astits.PMTElementaryStream) trackKind {
	isPrivateAudio := slices.ContainsFunc(stream.ElementaryStreamDescriptors, func(descriptor *astits.Descriptor) bool {
		return descriptor.AC3 != nil || descriptor.EnhancedAC3 != nil || descriptor.Registration != nil && descriptor.Registration.FormatIdentifier == opusIdentifier
	})
	switch streamType := getClearStreamType(stream); {
	case streamType.IsVideo():
		return kindVideo
	case streamType.IsAudio() || isPrivateAudio:
		return kindAudio
	default:
		return kindData
	}
}

func subtractTimestamps(a, b int64) int64 {
	return (a-b+timestampModulus/2)&(timestampModulus-1) - timestampModulus/2
}

// appendPacket adds a PES packet to t, and returns its decode time, unwrapped to the value nearest to referenceTime.
// MPEG-TS has no durations, so the last packet is taken to last as long as the one before, unless its audio frames can be counted.
func appendPacket(t *track, packet *astits.DemuxerData, referenceTime int64) int64 {
	next, count := sample{decodeTime: referenceTime, payload: packet.PES.Data}, len(t.samples)
	if header := packet.PES.Header.OptionalHeader; header != nil && header.PTS != nil {
		timestamp := cmp.Or(header.DTS, header.PTS).Base
		next.decodeTime, next.presentationOffset = referenceTime+subtractTimestamps(timestamp, referenceTime), subtractTimestamps(header.PTS.Base, timestamp)
	} else if count > 0 && t.kind <= kindAudio {
		// The packet continues the previous one's frame.
		t.samples[count-1].payload = append(t.samples[count-1].payload, next.payload...)
		return referenceTime
	} else if t.kind <= kindAudio {
		return referenceTime
	}
	if count > 0 {
		next.duration = next.decodeTime - t.samples[count-1].decodeTime
		t.samples[count-1].duration = next.duration
	}
	field := packet.FirstPacket.AdaptationField
	next.isSync = t.kind != kindVideo || field != nil && field.RandomAccessIndicator
	if t.kind == kindVideo {
		next.isSync = inspectAccessUnit(t, next.payload) || next.isSync
	} else if frames := listAudioFrames(next.payload); t.kind == kindAudio && len(frames) > 0 {
		var duration time.Duration
		for _, frame := range frames {
			duration += frame.getDuration()
		}
		next.duration, t.codec.name = convertToTicks(duration, mpegTSTimeScale), frames[0].codecName
	}
	t.streamID, t.samples = packet.PES.Header.StreamID, append(t.samples, next)
	return next.decodeTime
}

// inspectAccessUnit sets the codec of t from a frame's parameter set, and reports whether it has one, as every keyframe must.
func inspectAccessUnit(t *track, payload []byte) bool {
	// The parameter sets precede the picture data.
	const maxHeaderLength = 2048
	for _, unit := range splitAnnexB(payload[:min(len(payload), maxHeaderLength)]) {
		switch {
		case getClearStreamType(t.stream) == astits.StreamTypeH264Video && h264.NALUType(unit[0]&0x1f) == h264.NALUTypeSPS:
			t.codec = cmp.Or(t.codec, describeCodec(&codecs.H264{SPS: unit}))
			return true
		case t.stream.StreamType == astits.StreamTypeH265Video && h265.NALUType(unit[0]>>1&0x3f) == h265.NALUType_SPS_NUT:
			t.codec = cmp.Or(t.codec, describeCodec(&codecs.H265{SPS: unit}))
			return true
		}
	}
	return false
}

type trackSample struct {
	sample
	trackIndex, sampleIndex int
}

// interleaveSamples orders the samples of tracks, which have one time scale, by decode time.
func interleaveSamples(tracks []*track) (samples []trackSample) {
	for trackIndex, track := range tracks {
		for sampleIndex, next := range track.samples {
			samples = append(samples, trackSample{next, trackIndex, sampleIndex})
		}
	}
	slices.SortStableFunc(samples, func(a, b trackSample) int { return cmp.Compare(a.decodeTime, b.decodeTime) })
	return samples
}

// encodeMPEGTS numbers the tracks from firstPID, and gives the first the program clock.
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
	for _, next := range interleaveSamples(tracks) {
		source, pid := tracks[next.trackIndex], uint16(firstPID+next.trackIndex)
		if source.kind == kindSections {
			output.Write([]byte{SyncByte, next.payload[1]&^0x1f | byte(pid>>8), byte(pid)})
			output.Write(next.payload[3:])
			continue
		}
		packet := newPacket(pid, next.sample)
		packet.PES.Header.StreamID = source.streamID
		// Continuity counters start again in each segment. Without this flag a player discards the packet as corrupt.
		packet.AdaptationField.DiscontinuityIndicator = next.sampleIndex == 0 && !source.isContinued
		if _, err := muxer.WriteData(packet); err != nil {
			return nil, fmt.Errorf("write MPEG-TS track %d: %w", next.trackIndex, err)
		}
	}
	return output.Bytes(), addProgramDescriptors(output.Bytes(), tracks)
}

func newPacket(pid uint16, source sample) *astits.MuxerData {
	newTimestamp := func(ticks int64) *astits.ClockReference {
		return &astits.ClockReference{Base: ticks & (timestampModulus - 1)}
	}
	header := &astits.PESOptionalHeader{
		MarkerBits: 0b10,
		// Players join ID3 packets until the next one with this flag.
		DataAlignmentIndicator: true,
		PTSDTSIndicator:        astits.PTSDTSIndicatorOnlyPTS,
		PTS:                    newTimestamp(source.decodeTime + source.presentationOffset),
	}
	if source.presentationOffset != 0 {
		header.PTSDTSIndicator, header.DTS = astits.PTSDTSIndicatorBothPresent, newTimestamp(source.decodeTime)
	}
	field := &astits.PacketAdaptationField{RandomAccessIndicator: source.isSync}
	if pid == firstPID {
		// The clock must not wrap before the first timestamps of a stream that starts at 0.
		field.HasPCR, field.PCR = true, newTimestamp(max(source.decodeTime-clockLead, min(source.decodeTime, 0)))
	}
	return &astits.MuxerData{
		PID: pid, AdaptationField: field,
		PES: &astits.PESData{Header: &astits.PESHeader{OptionalHeader: header}, Data: source.payload},
	}
}
