package wire

import (
	"encoding/binary"
	"math"
	"time"
)

// Feedback is everything that a viewer tells its edge. Each one states the
// viewer's whole position, so a lost one is replaced by the next.
type Feedback struct {
	// EdgeNoncePrefix echoes the nonce prefix of the edge's messages, which proves that the viewer receives them.
	EdgeNoncePrefix uint64
	// Cookie echoes a Challenge that arrived during the session.
	Cookie []byte
	// Probe asks for an immediate Status. Close ends the session.
	// HasCorruptPart says that a part has just failed its digest.
	Probe, Close, HasCorruptPart bool
	Position
	Measurement Measurement
	Playback    PlaybackReport
	// Transfers is indexed by slot.
	Transfers [TransferSlotCount]TransferReport
}

// TransferState is the viewer's view of a transfer.
type TransferState uint8

// The values are part of the wire format.
const (
	// TransferNone: the viewer has no Announcement in this slot that it can use.
	TransferNone TransferState = iota
	// TransferReceiving: the Announcement has arrived, and symbols are missing.
	TransferReceiving
	// TransferComplete: the segment is verified, or the gap is noted.
	TransferComplete
)

// TransferReport describes the newest transfer in one slot.
type TransferReport struct {
	Transfer TransferID
	State    TransferState
	// Missing holds, for every block of an unfinished transfer, the number of further symbols that it needs.
	// The numbers rise again for a part that failed its digest.
	Missing []uint8
}

// Measurement is the viewer's account of the symbols that it received. Counts
// are cumulative and wrap.
type Measurement struct {
	HighestPacket uint16
	ReceivedCount uint16
	// TailDeficit is the number of leading minus trailing symbols received.
	TailDeficit uint16
	// EchoTime and ArrivalTime are the send and arrival times of HighestPacket,
	// on the edge's and the viewer's clock. HoldTime is the time since that arrival.
	EchoTime, ArrivalTime Timestamp
	HoldTime              time.Duration

	// The remaining fields cover the symbols since the previous Measurement.

	// HasSymbols is false when there were none.
	HasSymbols bool
	// MinDelay is the smallest arrival minus send time, which includes the offset between the clocks.
	MinDelay Timestamp
	// ReorderDistance is the most packet numbers by which a symbol arrived late.
	ReorderDistance uint8
	// Spacing is the bottleneck's transmission time for 1,000 bytes, fitted to the arrivals inside
	// bursts. Jitter can make it negative. SpacingWeight is the fit's sum of squared offsets, in kB².
	Spacing       time.Duration
	SpacingWeight uint32
}

func (*Feedback) getType() Type { return TypeFeedback }

func (f *Feedback) appendFields(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, f.EdgeNoncePrefix)
	buffer = append(AppendPrefixed(buffer, f.Cookie), packFlags(f.Probe, f.Close, f.HasCorruptPart))
	buffer = f.Position.appendFields(buffer)
	buffer = f.Playback.Append(f.Measurement.appendFields(buffer))
	for _, report := range f.Transfers {
		buffer = AppendPrefixed(append(buffer, byte(report.Transfer), byte(report.State)), report.Missing)
	}
	return buffer
}

func (f *Feedback) parseFields(plaintext []byte) error {
	reader := NewReader(plaintext)
	f.EdgeNoncePrefix, f.Cookie = reader.ReadUint64(), reader.ReadPrefixed()
	reader.readFlags(&f.Probe, &f.Close, &f.HasCorruptPart)
	f.readFields(&reader)
	f.Measurement.readFields(&reader)
	f.Playback.Read(&reader)
	for slot := range f.Transfers {
		report := &f.Transfers[slot]
		report.Transfer, report.State = TransferID(reader.ReadUint8()), TransferState(reader.ReadUint8())
		report.Missing = reader.ReadPrefixed()
	}
	return reader.Err()
}

func (m *Measurement) appendFields(buffer []byte) []byte {
	for _, value := range [...]uint16{
		m.HighestPacket, m.ReceivedCount, m.TailDeficit, uint16(m.EchoTime), uint16(m.ArrivalTime), uint16(m.MinDelay),
	} {
		buffer = binary.BigEndian.AppendUint16(buffer, value)
	}
	buffer = append(buffer, packFlags(m.HasSymbols), m.ReorderDistance)
	buffer = AppendDuration(AppendDuration(buffer, m.HoldTime), m.Spacing)
	return binary.AppendUvarint(buffer, uint64(m.SpacingWeight))
}

func (m *Measurement) readFields(reader *Reader) {
	m.HighestPacket, m.ReceivedCount, m.TailDeficit = reader.ReadUint16(), reader.ReadUint16(), reader.ReadUint16()
	m.EchoTime, m.ArrivalTime = Timestamp(reader.ReadUint16()), Timestamp(reader.ReadUint16())
	m.MinDelay = Timestamp(reader.ReadUint16())
	reader.readFlags(&m.HasSymbols)
	m.ReorderDistance = reader.ReadUint8()
	m.HoldTime, m.Spacing = reader.ReadDuration(), reader.ReadDuration()
	m.SpacingWeight = uint32(reader.ReadUvarint(math.MaxUint32))
}
