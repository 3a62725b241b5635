package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"
)

// Attach asks an edge for a session. Repeating it is harmless.
type Attach struct {
	// Ticket is the steering node's sealed ticket. It travels outside the encrypted body.
	Ticket []byte
	// Cookie echoes the edge's Challenge, if it sent one, and is otherwise the result of EncodeInitialCookie.
	Cookie []byte
	// Replay marks a viewer that does not follow the live point, IsMove one that already plays or comes
	// from another edge, and PlaysParts one that can play the beginning of an incomplete segment.
	Replay, IsMove, PlaysParts bool
	// SharesAddress asks for TypeAddressedSymbol, which the edge must copy for each viewer.
	SharesAddress bool
	// KeepsCodecs asks only for renditions with the codecs of the lowest.
	KeepsCodecs bool
	// IsDownload asks for the segments of a replay ahead of their deadlines, within the edge's spare capacity.
	IsDownload bool
	// Position has the first segment to send. With sequence number 0 the edge chooses it: the live start,
	// or with Replay the segment at StartTime on the wall clock, or else the one Offset behind the live point.
	Position
	Offset    time.Duration
	StartTime time.Time
	// Missing is empty unless the viewer holds or expects symbols of that segment, which then have
	// HeldTag. It has the number of further symbols that each block needs.
	Missing []uint8
	HeldTag SegmentTag
	// MaxBitrate limits the rendition in bit/s; 0 means no limit. Bitrate is the one that a moving viewer plays.
	MaxBitrate, Bitrate int64
	Link                Link
	// Tracks selects the alternate tracks to send, and has at most MaxTracksLength bytes.
	Tracks string
	// Renewal is empty, or a sealed ticket for the same session from a newer token, whose lifetime the session takes.
	Renewal []byte
}

// MaxTracksLength bounds Attach.Tracks.
const MaxTracksLength = 128

// EncodeInitialCookie returns the cookie that binds an Attach to edge, so that a captured one starts no transfer at the ticket's other candidates.
func EncodeInitialCookie(edge EdgeID) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(edge))
}

// ParseAttachTicket returns the ticket of an Attach datagram, which holds the secret that opens the rest.
func ParseAttachTicket(datagram []byte) ([]byte, error) {
	reader := NewReader(datagram)
	reader.ReadBytes(HeaderSize)
	ticket := reader.ReadPrefixed()
	return ticket, reader.Err()
}

func (*Attach) getType() Type { return TypeAttach }

func (a *Attach) appendFields(buffer []byte) []byte {
	buffer = append(AppendPrefixed(buffer, a.Cookie), packFlags(a.Replay, a.IsMove, a.PlaysParts, a.SharesAddress, a.KeepsCodecs, a.IsDownload))
	buffer = AppendDuration(a.Position.appendFields(buffer), a.Offset)
	for _, value := range [...]int64{max(a.StartTime.UnixMilli(), 0), int64(a.HeldTag), a.MaxBitrate, a.Bitrate} {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	return append(AppendPrefixed(AppendPrefixed(a.Link.appendFields(buffer), a.Missing), a.Tracks), a.Renewal...)
}

func (a *Attach) parseFields(plaintext []byte) error {
	reader := NewReader(plaintext)
	a.Cookie = reader.ReadPrefixed()
	reader.readFlags(&a.Replay, &a.IsMove, &a.PlaysParts, &a.SharesAddress, &a.KeepsCodecs, &a.IsDownload)
	a.readFields(&reader)
	a.Offset, a.StartTime = reader.ReadDuration(), time.Time{}
	if milliseconds := reader.ReadUvarint(math.MaxInt64); milliseconds > 0 {
		a.StartTime = time.UnixMilli(int64(milliseconds))
	}
	a.HeldTag = SegmentTag(reader.ReadUvarint(math.MaxUint32))
	a.MaxBitrate, a.Bitrate = int64(reader.ReadUvarint(math.MaxInt64)), int64(reader.ReadUvarint(math.MaxInt64))
	a.Link.readFields(&reader)
	a.Missing = reader.ReadPrefixed()
	if readString(&reader, &a.Tracks); len(a.Tracks) > MaxTracksLength {
		reader.Fail()
	}
	a.Renewal = reader.ReadRemaining()
	return reader.Err()
}

// Challenge asks the viewer to prove its address by echoing Cookie: in a new
// Attach before it has a session, and in a Feedback afterwards.
type Challenge struct {
	Cookie []byte
}

func (*Challenge) getType() Type { return TypeChallenge }

func (c *Challenge) appendFields(buffer []byte) []byte { return append(buffer, c.Cookie...) }

func (c *Challenge) parseFields(plaintext []byte) error {
	c.Cookie = plaintext
	return nil
}

// RefusalReason says why an edge has no session for a viewer. Each Denial has one too.
type RefusalReason uint8

// The values are part of the wire format.
const (
	// RefusalFull: the edge is at its cap. Another edge may have capacity.
	RefusalFull RefusalReason = iota + 1
	// RefusalUnavailable: the edge is draining, or its timeline is not current.
	RefusalUnavailable
	// RefusalTicket: the ticket has expired or names other edges. The viewer needs a new one.
	RefusalTicket
	// RefusalUnknownChannel: the channel has no saved segment yet.
	RefusalUnknownChannel
	// RefusalOutsideWindow: the requested start is not in the replay window. Retrying cannot help.
	RefusalOutsideWindow
	// RefusalExpired: the session has outlived its token. The viewer needs a ticket for a renewed token.
	RefusalExpired
	// RefusalOutsider: the edge's region is restricted to other addresses. The values before it are for denials.
	RefusalOutsider RefusalReason = 16
)

var refusalReasonNames = map[RefusalReason]string{
	RefusalFull:           "full",
	RefusalUnavailable:    "unavailable",
	RefusalTicket:         "invalid_ticket",
	RefusalUnknownChannel: "unknown_channel",
	RefusalOutsideWindow:  "outside_window",
	RefusalExpired:        "token_expired",
	RefusalOutsider:       "outsider",
}

// String returns the reason as a metric label.
func (r RefusalReason) String() string {
	if name, isKnown := refusalReasonNames[r]; isKnown {
		return name
	}
	if denial := r.GetDenial(); denial != 0 {
		return denial.GetCode()
	}
	return fmt.Sprintf("reason_%d", uint8(r))
}

// Refusal answers an Attach, or ends a session that the edge cannot keep.
type Refusal struct {
	Reason     RefusalReason
	RetryAfter time.Duration
}

func (*Refusal) getType() Type { return TypeRefusal }

func (r *Refusal) appendFields(buffer []byte) []byte {
	if r.Reason.GetDenial() == DenialSessionLimit {
		// A viewer before version 0.6.0 ignores the last byte. After any other reason it joins again, and steering admits it.
		return append(AppendDuration(append(buffer, byte(RefusalOutsideWindow)), r.RetryAfter), byte(r.Reason))
	}
	return AppendDuration(append(buffer, byte(r.Reason)), r.RetryAfter)
}

func (r *Refusal) parseFields(plaintext []byte) error {
	reader := NewReader(plaintext)
	r.Reason, r.RetryAfter = RefusalReason(reader.ReadUint8()), reader.ReadDuration()
	if r.Reason == RefusalOutsideWindow && reader.GetRemainingLength() > 0 {
		r.Reason = RefusalReason(reader.ReadUint8())
	}
	return reader.Err()
}
