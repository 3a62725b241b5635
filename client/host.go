package client

import (
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/viewer"
)

// host implements viewer.Host without adding its methods to Stream. They run with the stream's mutex held.
type host Stream

func (h *host) ResolveEdge(candidate *wire.Candidate) viewer.PeerID {
	return h.network.peers.addPeer(peer{address: candidate.Address, httpsHost: candidate.HTTPSHost, isEdge: true})
}

func (h *host) SendDatagram(to viewer.PeerID, datagram []byte) {
	h.network.sendDatagram(h.network.peers.getPeer(to), datagram)
}

func (h *host) HandleEvent(event viewer.Event) {
	switch event.Kind {
	case viewer.EventFailed:
		h.err = event.Err
	case viewer.EventTokenNeeded:
		(*Stream)(h).refreshToken()
	case viewer.EventPrepared:
	case viewer.EventAttached:
		(*Stream)(h).pushEvent(EdgeChange{Edge: h.network.peers.getPeer(event.Edge).address, Reason: MoveReason(event.Reason.String())})
	case viewer.EventUnreachable:
		h.network.handleUnreachable(event.Err)
		(*Stream)(h).refreshRegions(true)
		fallthrough
	default:
		(*Stream)(h).pushEvent(convertEvent(&event, h.epoch))
	}
}

// AcquireBuffer uses no pool, because the application keeps almost every buffer.
func (*host) AcquireBuffer(length int) []byte { return make([]byte, length) }

func (*host) ReleaseBuffer([]byte) {}

// AcquireSessionID needs no routing table, because the stream has its own socket.
func (*host) AcquireSessionID() wire.SessionID { return wire.SessionID(auth.DrawNoncePrefix()) }

func (*host) ReleaseSessionID(wire.SessionID) {}
