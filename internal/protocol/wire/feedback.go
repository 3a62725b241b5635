package wire

import (
	"encoding/binary"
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
	// NeedsTags asks for Announcement.Tags, because the viewer has skipped segments.
	NeedsTags bool
	Position
	Arrivals Arrivals
	Playback PlaybackReport
	// Transfers is indexed by slot.
	Transfers [TransferSlotCount]TransferReport
	// TagRequest may be present only after an edge has set Announcement.HasTagPages or HasTagBatches.
	TagRequest TagRequest
	// Renewal is as in Attach.
	Renewal []byte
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

func (*Feedback) getType() Type { return TypeFeedback }

func (f *Feedback) appendFields(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, f.EdgeNoncePrefix)
	buffer = append(AppendPrefixed(buffer, f.Cookie), packFlags(f.Probe, f.Close, f.HasCorruptPart, f.NeedsTags, f.TagRequest.Sequence != 0))
	buffer = f.Position.appendFields(buffer)
	buffer = f.Playback.Append(f.Arrivals.appendFields(buffer))
	for _, report := range f.Transfers {
		buffer = AppendPrefixed(append(buffer, byte(report.Transfer), byte(report.State)), report.Missing)
	}
	if f.TagRequest.Sequence != 0 {
		buffer = f.TagRequest.appendFields(buffer)
	}
	return append(buffer, f.Renewal...)
}

func (f *Feedback) parseFields(plaintext []byte) error {
	reader := NewReader(plaintext)
	f.EdgeNoncePrefix, f.Cookie = reader.ReadUint64(), reader.ReadPrefixed()
	var hasTagRequest bool
	reader.readFlags(&f.Probe, &f.Close, &f.HasCorruptPart, &f.NeedsTags, &hasTagRequest)
	f.readFields(&reader)
	f.Arrivals.readFields(&reader)
	f.Playback.Read(&reader)
	for slot := range f.Transfers {
		report := &f.Transfers[slot]
		report.Transfer, report.State = TransferID(reader.ReadUint8()), TransferState(reader.ReadUint8())
		report.Missing = reader.ReadPrefixed()
	}
	if f.TagRequest = (TagRequest{}); hasTagRequest {
		f.TagRequest.readFields(&reader)
	}
	f.Renewal = reader.ReadRemaining()
	return reader.Err()
}
