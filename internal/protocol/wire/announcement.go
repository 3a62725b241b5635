package wire

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// Status tells a viewer where the live point is and when to expect more. The
// edge sends it inside every Announcement, and alone in answer to a probe.
type Status struct {
	// NewestSequence is the newest saved segment, NewestEnd its end on the
	// channel's timeline, and NewestAge the time since it was saved, or since it
	// was due by the encoder's cadence if the save was late.
	NewestSequence uint64
	NewestEnd      time.Duration
	NewestAge      time.Duration
	TargetDuration time.Duration
	// SendTime is the edge's clock, by which the viewer measures how long the status was queued.
	SendTime Timestamp
	// NextSend is the time until the edge expects to start another transfer.
	NextSend time.Duration
	// Late says that the next segment is overdue at the edge: it is not saved, not fetched, or the edge gets no CPU time to send it.
	Late bool
	// Move asks the viewer to attach elsewhere. The edge serves it until it closes the session.
	// Rebalance asks it to do so only if steering names a better edge.
	Move, Rebalance bool
	// Overloaded says that the edge is slow rather than dead, and asks for fewer probes.
	Overloaded bool
	// Ended says that the newest entry is the end of the stream.
	Ended bool
	// Throttled says that the next symbols wait for the edge's capacity, or for a rate limit after some of the last burst have arrived.
	Throttled bool
	// Link is the edge's estimate, which the viewer passes to its next edge.
	Link Link
}

func (*Status) getType() Type { return TypeStatus }

func (s *Status) appendFields(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.BigEndian.AppendUint16(buffer, uint16(s.SendTime)), s.NewestSequence)
	for _, duration := range [...]time.Duration{s.NewestEnd, s.NewestAge, s.TargetDuration, s.NextSend} {
		buffer = AppendDuration(buffer, duration)
	}
	return s.Link.appendFields(append(buffer, packFlags(s.Late, s.Move, s.Rebalance, s.Overloaded, s.Ended, s.Throttled)))
}

func (s *Status) parseFields(plaintext []byte) error {
	reader := NewReader(plaintext)
	s.readFields(&reader)
	return reader.Err()
}

func (s *Status) readFields(reader *Reader) {
	s.SendTime, s.NewestSequence = Timestamp(reader.ReadUint16()), reader.ReadUvarint(math.MaxInt64)
	s.NewestEnd, s.NewestAge = reader.ReadDuration(), reader.ReadDuration()
	s.TargetDuration, s.NextSend = reader.ReadDuration(), reader.ReadDuration()
	reader.readFlags(&s.Late, &s.Move, &s.Rebalance, &s.Overloaded, &s.Ended, &s.Throttled)
	s.Link.readFields(reader)
}

// MaxPartCount is the number of parts in a segment, unless it is very short.
const MaxPartCount = 4

// PartDigest is the first half of a part's SHA-256 hash.
type PartDigest [16]byte

// Announcement describes one transfer: a segment in one rendition, or a gap.
type Announcement struct {
	Status   Status
	Transfer TransferID
	Sequence uint64
	// Start is the segment's position on the channel's timeline.
	Start    time.Duration
	Duration time.Duration
	// Length is the segment size in bytes. 0 announces a gap, which has no
	// symbols and none of the fields from Rendition to TimelineTag.
	Length int
	// Expired marks a gap caused by the end of the replay window.
	// EndsStream marks the gap with which an encoder ends the channel.
	Expired, EndsStream bool
	// IsRemainder marks a gap whose Length is that of a bundle with only tracks. A viewer asks for those in Attach.Tracks.
	IsRemainder bool

	Rendition     uint8
	Bitrate       int64
	Container     media.Container
	Discontinuity uint32
	InitLength    int
	// ProgramTime is the wall-clock time of the first frame, in Unix milliseconds.
	ProgramTime int64
	Digest      media.Digest
	// PartDigests is zero beyond the segment's last part.
	PartDigests [MaxPartCount]PartDigest
	// Key decrypts the assembled symbols, which carry Tag.
	Key [16]byte
	Tag SegmentTag
	// TimelineTag identifies the timeline in which Sequence names this segment. It is absent if it is 0.
	TimelineTag uint32

	// Tags is present if HasTags is set, also for a gap. It has the encoder's tags that the viewer cannot get from a segment's bytes.
	// If the viewer may need tags that the edge does not hold, it begins with the range that the edge holds.
	HasTags bool
	Tags    TagList
	// HasTagPages says that Tags is only the end of the list, which a TagRequest gets whole.
	HasTagPages bool
	// HasTagBatches says that the sender answers a TagRequest with TagBatchSequence.
	HasTagBatches bool
}

// IsGap reports whether the transfer has no rendition's segment.
func (a *Announcement) IsGap() bool { return a.Length == 0 || a.IsRemainder }

func (*Announcement) getType() Type { return TypeAnnouncement }

func (a *Announcement) appendFields(buffer []byte) []byte {
	buffer = append(a.Status.appendFields(buffer), byte(a.Transfer), packFlags(a.Expired, a.EndsStream, a.HasTags, a.IsRemainder, a.HasTagPages, a.HasTagBatches))
	buffer = binary.AppendUvarint(buffer, a.Sequence)
	buffer = AppendDuration(AppendDuration(buffer, a.Start), a.Duration)
	buffer = binary.AppendUvarint(buffer, uint64(a.Length))
	if a.Length == 0 {
		return append(buffer, a.Tags...)
	}
	buffer = append(buffer, a.Rendition, byte(a.Container))
	for _, value := range [...]uint64{uint64(a.Bitrate), uint64(a.Discontinuity), uint64(a.InitLength), uint64(a.ProgramTime)} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	buffer = append(append(buffer, a.Digest[:]...), a.Key[:]...)
	for index := range a.PartDigests {
		buffer = append(buffer, a.PartDigests[index][:]...)
	}
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(a.Tag))
	if a.TimelineTag == 0 && !a.HasTags {
		return buffer
	}
	return append(binary.BigEndian.AppendUint32(buffer, a.TimelineTag), a.Tags...)
}

func (a *Announcement) parseFields(plaintext []byte) error {
	reader := NewReader(plaintext)
	*a = Announcement{}
	a.Status.readFields(&reader)
	a.Transfer = TransferID(reader.ReadUint8())
	reader.readFlags(&a.Expired, &a.EndsStream, &a.HasTags, &a.IsRemainder, &a.HasTagPages, &a.HasTagBatches)
	a.Sequence = reader.ReadUvarint(math.MaxInt64)
	a.Start, a.Duration = reader.ReadDuration(), reader.ReadDuration()
	a.Length = int(reader.ReadUvarint(media.MaxBundleLength))
	if a.Length == 0 {
		return a.readTags(&reader)
	}
	a.Rendition, a.Container = reader.ReadUint8(), media.Container(reader.ReadUint8())
	a.Bitrate = int64(reader.ReadUvarint(math.MaxInt64))
	a.Discontinuity = uint32(reader.ReadUvarint(math.MaxUint32))
	a.InitLength = int(reader.ReadUvarint(uint64(a.Length)))
	a.ProgramTime = int64(reader.ReadUvarint(math.MaxUint64))
	reader.ReadInto(a.Digest[:])
	reader.ReadInto(a.Key[:])
	for index := range a.PartDigests {
		reader.ReadInto(a.PartDigests[index][:])
	}
	a.Tag = SegmentTag(reader.ReadUint32())
	if len(reader.remaining) >= binary.Size(uint32(0)) {
		a.TimelineTag = reader.ReadUint32()
	}
	return a.readTags(&reader)
}

func (a *Announcement) readTags(reader *Reader) error {
	if a.HasTags {
		a.Tags = TagList(reader.ReadRemaining())
	}
	return reader.Err()
}
