package remux

import (
	"fmt"
	"slices"

	"github.com/asticode/go-astits"
)

// maxStreamCount bounds the streams of all program maps that a StreamMapper reads.
const maxStreamCount = 256

// StreamMapper gives each stream of consecutive MPEG-TS segments one packet ID, whatever its rendition has. The zero value is ready to use.
type StreamMapper struct {
	// streams holds those of the output so far.
	streams []mappedStream
	// outputPIDs is indexed by the packet IDs of the latest program map.
	outputPIDs map[uint16]uint16
}

type mappedStream struct {
	streamType astits.StreamType
	pid        uint16
}

// getKind counts private data as audio, as which Opus and AC-3 can be declared.
func (s mappedStream) getKind() trackKind {
	if s.streamType == astits.StreamTypePrivateData {
		return kindAudio
	}
	return classifyStream(&astits.PMTElementaryStream{StreamType: s.streamType})
}

// MapPackets changes whole packets in place. It returns ErrCodecChanged if video or audio of another codec replaces earlier one.
func (m *StreamMapper) MapPackets(packets []byte) error {
	for packet := range slices.Chunk(packets, astits.MpegTsPacketSize) {
		if section, _ := findProgramMap(packet); section != nil {
			entries := section.listEntries()
			if err := m.assignPIDs(entries); err != nil {
				return err
			}
			for _, entry := range append(entries, section[clockPIDOffset-1:]) {
				m.replacePID(entry)
			}
			updateChecksum(section)
		} else if len(packet) == astits.MpegTsPacketSize {
			m.replacePID(packet)
		}
	}
	return nil
}

func (m *StreamMapper) replacePID(packet []byte) {
	if pid, isMapped := m.outputPIDs[getPID(packet)]; isMapped {
		setPID(packet, pid)
	}
}

// assignPIDs matches the entries of a program map to the output's streams of the same type, in order.
func (m *StreamMapper) assignPIDs(entries [][]byte) error {
	m.outputPIDs = map[uint16]uint16{}
	var added []mappedStream
	unmatched := slices.Clone(m.streams)
	for _, entry := range entries {
		stream := mappedStream{astits.StreamType(entry[0]), getPID(entry)}
		if stream.streamType == astits.StreamTypeMPEG2Audio { // It is MPEG-1 audio at half the sample rates, and has the same decoder.
			stream.streamType = astits.StreamTypeMPEG1Audio
		}
		if index := slices.IndexFunc(unmatched, func(known mappedStream) bool { return known.streamType == stream.streamType }); index >= 0 {
			m.outputPIDs[stream.pid] = unmatched[index].pid
			unmatched = slices.Delete(unmatched, index, index+1)
		} else {
			added = append(added, stream)
		}
	}
	if count := len(m.streams) + len(added); count > maxStreamCount {
		return fmt.Errorf("the output must have at most %d MPEG-TS streams, got %d", maxStreamCount, count)
	}
	for _, stream := range added {
		index := slices.IndexFunc(unmatched, func(known mappedStream) bool { return known.getKind() == stream.getKind() })
		if index >= 0 && stream.getKind() <= kindAudio {
			return fmt.Errorf("%w from %s to %s", ErrCodecChanged, unmatched[index].streamType, stream.streamType)
		}
		pid := stream.pid
		for freePID := uint16(firstPID); slices.ContainsFunc(m.streams, func(known mappedStream) bool { return known.pid == pid }); freePID++ {
			pid = freePID
		}
		m.outputPIDs[stream.pid], m.streams = pid, append(m.streams, mappedStream{stream.streamType, pid})
	}
	return nil
}
