package wire

import (
	"encoding/binary"
	"math"
)

// TicketUpdate gives a viewer its ticket under the current key, so that its other edges still accept it after a rotation.
type TicketUpdate struct {
	Ticket []byte
	// WallTime is the edge's clock in Unix milliseconds, by which the viewer checks its token's lifetime. It is 0 from an edge before 0.6.0.
	WallTime int64
}

func (*TicketUpdate) getType() Type { return TypeTicketUpdate }

func (u *TicketUpdate) appendFields(buffer []byte) []byte {
	return binary.AppendUvarint(AppendPrefixed(buffer, u.Ticket), uint64(u.WallTime))
}

func (u *TicketUpdate) parseFields(plaintext []byte) error {
	reader := NewReader(plaintext)
	*u = TicketUpdate{Ticket: reader.ReadPrefixed()}
	if len(reader.remaining) > 0 {
		u.WallTime = int64(reader.ReadUvarint(math.MaxInt64))
	}
	return reader.Err()
}
