package dataplane

import (
	"context"
	"errors"
	"iter"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/system/tcprepair"
)

const (
	// maxProbeRate, per second, keeps the answers within a receive queue.
	maxProbeRate, maxProbeBurst = 50_000, 100
	// senderPriority tells a Sender's packets from the kernel's. Queueing disciplines use only its lowest four bits.
	senderPriority = 0x53570000
)

// Sender sends TCP segments from a service address, without a connection. It is safe for concurrent use.
type Sender struct {
	server netip.AddrPort
	socket *net.IPConn
}

// OpenSender needs server to be local. The caller must call Close.
func OpenSender(server netip.AddrPort) (*Sender, error) {
	socket, err := net.ListenIP("ip:tcp", &net.IPAddr{IP: server.Addr().AsSlice()})
	if err != nil {
		return nil, err
	}
	raw, _ := socket.SyscallConn() // It fails only for a nil socket.
	controlErr := raw.Control(func(descriptor uintptr) {
		// The socket receives a copy of each TCP packet, and holds each segment until its next hop is resolved.
		err = errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, 0), setBufferSize(int(descriptor), unix.SO_SNDBUFFORCE, unix.SO_SNDBUF),
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY, senderPriority),
		)
	})
	if err = errors.Join(err, controlErr); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return &Sender{server, socket}, nil
}

// SendSegment ignores errors, because they concern one client, and TCP tolerates loss.
func (s *Sender) SendSegment(client netip.Addr, segment []byte) {
	_, _ = s.socket.WriteToIP(segment, &net.IPAddr{IP: client.AsSlice()})
}

// ProbeConnections makes the clients of connections, which are to the Sender's address, state its sequence numbers. A kernel without the connection
// answers that with a valid reset.
func (s *Sender) ProbeConnections(ctx context.Context, connections iter.Seq[Connection]) {
	limiter := rate.NewLimiter(maxProbeRate, maxProbeBurst)
	for connection := range connections {
		if limiter.Wait(ctx) != nil {
			return
		}
		request := tcprepair.Segment{Server: s.server, Client: connection.Client, Sequence: connection.ClientSequence, Acknowledgment: connection.ServerSequence}
		s.SendSegment(connection.Client.Addr(), request.BuildProbe())
	}
}

// Close ends the calls in progress.
func (s *Sender) Close() error { return s.socket.Close() }
