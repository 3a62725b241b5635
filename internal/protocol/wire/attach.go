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
	// Cookie echoes the edge's Challenge, if it sent one.
	Cookie []byte
	// Replay marks a viewer that does not follow the live point.
	Replay bool
	// Sequence is the first segment to send. With 0 the edge chooses it:
	// the live start, or with Replay the segment Offset behind the live point.
	Sequence uint64
	Offset   time.Duration
	// Deadline is the time until the playhead needs Sequence.
	Deadline time.Duration
	// MaxBitrate limits the rendition in bit/s; 0 means no limit.
	MaxBitrate int64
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
	buffer = append(AppendPrefixed(buffer, a.Cookie), packFlags(a.Replay))
	buffer = binary.AppendUvarint(buffer, a.Sequence)
	buffer = AppendDuration(AppendDuration(buffer, a.Offset), a.Deadline)
	return binary.AppendUvarint(buffer, uint64(a.MaxBitrate))
}

func (a *Attach) parseFields(plaintext []byte) error {
	reader := NewReader(plaintext)
	a.Cookie = reader.ReadPrefixed()
	reader.readFlags(&a.Replay)
	a.Sequence = reader.ReadUvarint(math.MaxInt64)
	a.Offset, a.Deadline = reader.ReadDuration(), reader.ReadDuration()
	a.MaxBitrate = int64(reader.ReadUvarint(math.MaxInt64))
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

// RefusalReason says why an edge has no session for a viewer.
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
)

var refusalReasonNames = map[RefusalReason]string{
	RefusalFull:           "full",
	RefusalUnavailable:    "unavailable",
	RefusalTicket:         "invalid_ticket",
	RefusalUnknownChannel: "unknown_channel",
	RefusalOutsideWindow:  "outside_window",
}

// String returns the reason as a metric label.
func (r RefusalReason) String() string {
	if name, isKnown := refusalReasonNames[r]; isKnown {
		return name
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
	return AppendDuration(append(buffer, byte(r.Reason)), r.RetryAfter)
}

func (r *Refusal) parseFields(plaintext []byte) error {
	reader := NewReader(plaintext)
	r.Reason, r.RetryAfter = RefusalReason(reader.ReadUint8()), reader.ReadDuration()
	return reader.Err()
}
