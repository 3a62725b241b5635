package client

import (
	"crypto/rand"
	"encoding/binary"
	"net/netip"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/viewer"
)

// host implements viewer.Host without adding its methods to Stream. They run with the stream's mutex held.
type host Stream

func (h *host) SendDatagram(to netip.AddrPort, datagram []byte) { h.network.sendDatagram(to, datagram) }

func (h *host) HandleEvent(event viewer.Event) {
	if event.Kind == viewer.EventFailed {
		h.err = event.Err
		return
	}
	if event.Kind == viewer.EventUnreachable {
		h.network.handleUnreachable(event.Err)
	}
	(*Stream)(h).pushEvent(convertEvent(&event, h.epoch))
}

// AcquireBuffer uses no pool, because the application keeps almost every buffer.
func (*host) AcquireBuffer(length int) []byte { return make([]byte, length) }

func (*host) ReleaseBuffer([]byte) {}

// AcquireSessionID needs no routing table, because the stream has its own socket.
func (*host) AcquireSessionID() wire.SessionID {
	var id [8]byte
	_, _ = rand.Read(id[:]) // It never returns an error.
	return wire.SessionID(binary.BigEndian.Uint64(id[:]))
}

func (*host) ReleaseSessionID(wire.SessionID) {}
