package tunnel

import (
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

// WaitFunc delays datagrams that had wireLength bytes with their IP and UDP headers. An error ends the tunnel.
type WaitFunc func(wireLength int, sendTime time.Time) error

// Bridge forwards datagrams between c and a UDP server on this machine until c
// fails. The server sees a new source address. When the viewer reads too
// slowly, the bridge's socket drops datagrams as a congested link would.
// Each write to c follows a call of waitToSend, with the time at which the server sent its datagrams.
func Bridge(c Channel, server netip.AddrPort, waitToSend WaitFunc) error {
	if server.Addr().IsUnspecified() {
		server = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), server.Port())
	}
	socket, err := udp.Listen(netip.AddrPortFrom(server.Addr(), 0), udp.Options{GRO: true, Timestamps: true})
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error {
		defer socket.Close()
		return forwardToServer(c, socket, server)
	})
	group.Go(func() error {
		defer c.Close()
		return forwardToViewer(c, socket, server, waitToSend)
	})
	return group.Wait()
}

func forwardToServer(c Channel, socket *udp.Socket, server netip.AddrPort) error {
	buffer := make([]byte, MaxDatagramLength)
	for {
		datagram, err := c.Receive(buffer)
		if err != nil {
			return err
		}
		socket.Send(server, datagram)
	}
}

func forwardToViewer(c Channel, socket *udp.Socket, server netip.AddrPort, waitToSend WaitFunc) error {
	receiver := socket.NewReceiver(1, udp.MaxMessageLength)
	var datagrams [][]byte
	for {
		messages, err := receiver.Receive(time.Time{})
		if err != nil {
			return err
		}
		if len(messages) == 0 || messages[0].From != server {
			continue
		}
		datagrams = slices.AppendSeq(datagrams[:0], messages[0].SplitDatagrams())
		if err := waitToSend(len(messages[0].Data)+len(datagrams)*wire.IPOverhead, messages[0].ReceivedAt); err != nil {
			return err
		}
		if err := c.Send(datagrams...); err != nil {
			return err
		}
	}
}
