package loadgen

import "net/netip"

// message is a copy of one or more datagrams on their way to or from server.
// Datagrams that came in one message share its buffer, which is copied once.
type message struct {
	data   []byte
	server *server
	// port sends an upstream message, from source if that is set.
	port   *port
	source netip.Addr
	// referenceCount is the number of packets that have not arrived, plus one while it is being routed.
	referenceCount int
}

// copyMessage returns a message with one reference.
func (s *shard) copyMessage(server *server, data []byte) *message {
	var copied *message
	if last := len(s.freeMessages) - 1; last >= 0 {
		copied, s.freeMessages = s.freeMessages[last], s.freeMessages[:last]
	} else {
		copied = new(message)
	}
	*copied = message{data: s.buffers.acquireBuffer(len(data)), server: server, referenceCount: 1}
	copy(copied.data, data)
	return copied
}

func (s *shard) releaseMessage(released *message) {
	if released.referenceCount--; released.referenceCount == 0 {
		s.buffers.releaseBuffer(released.data)
		s.freeMessages = append(s.freeMessages, released)
	}
}
