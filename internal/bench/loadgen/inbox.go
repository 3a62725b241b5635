package loadgen

import "time"

// packet is one datagram of a message, on a viewer's link.
type packet struct {
	arrival        time.Duration
	message        *message
	offset, length uint16
}

func (p *packet) getDatagram() []byte { return p.message.data[p.offset:][:p.length:p.length] }

// inbox holds the packets on one viewer's link, in order of arrival.
type inbox struct {
	// packets[head:] are in flight.
	packets []packet
	head    int
}

// getNextArrival returns never if the inbox is empty.
func (b *inbox) getNextArrival() time.Duration {
	if b.head == len(b.packets) {
		return never
	}
	return b.packets[b.head].arrival
}

// pushPacket inserts from the back, because only jitter puts a packet before earlier ones.
func (b *inbox) pushPacket(added packet) {
	if len(b.packets) == cap(b.packets) && b.head > len(b.packets)/2 {
		b.packets, b.head = b.packets[:copy(b.packets, b.packets[b.head:])], 0
	}
	b.packets = append(b.packets, added)
	index := len(b.packets) - 1
	for ; index > b.head && b.packets[index-1].arrival > added.arrival; index-- {
		b.packets[index] = b.packets[index-1]
	}
	b.packets[index] = added
}

func (b *inbox) popPacket() packet {
	first := b.packets[b.head]
	if b.head++; b.head == len(b.packets) {
		b.packets, b.head = b.packets[:0], 0
	}
	return first
}
