package wire

// TicketUpdate gives a viewer its ticket under the current key, so that its other edges still accept it after a rotation.
type TicketUpdate struct {
	Ticket []byte
}

func (*TicketUpdate) getType() Type { return TypeTicketUpdate }

func (u *TicketUpdate) appendFields(buffer []byte) []byte { return AppendPrefixed(buffer, u.Ticket) }

func (u *TicketUpdate) parseFields(plaintext []byte) error {
	reader := NewReader(plaintext)
	u.Ticket = reader.ReadPrefixed()
	return reader.Err()
}
