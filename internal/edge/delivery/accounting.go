package delivery

import (
	"net/netip"
	"sync/atomic"

	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// ConnectionOutput is an Output that also reaches viewers through connections, whose addresses have a zone.
type ConnectionOutput interface {
	// DescribeClient describes the connection of address.
	DescribeClient(address netip.AddrPort) audience.Client
	// SetByteCounter makes the connection of the latest message add to counter what it sends for that.
	SetByteCounter(counter *atomic.Int64)
}

// getConnections returns nil for a viewer on UDP.
func (e *Engine) getConnections(s *session) (connections ConnectionOutput) {
	if s.address.Addr().Zone() != "" {
		connections, _ = e.output.(ConnectionOutput)
	}
	return connections
}

func (e *Engine) describeClient(s *session) audience.Client {
	if connections := e.getConnections(s); connections != nil {
		return connections.DescribeClient(s.address)
	}
	return audience.Client{Transport: "udp"}
}

// countMessage adds the latest message to the records of s. A connection counts for itself, because it can drop or retransmit the message.
func (e *Engine) countMessage(s *session, datagramCount, payloadLength int) {
	if connections := e.getConnections(s); connections != nil {
		connections.SetByteCounter(&s.playback.SentBytes)
	} else {
		s.playback.SentBytes.Add(int64(payloadLength + datagramCount*wire.GetIPOverhead(s.address.Addr())))
	}
}
