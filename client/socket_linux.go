package client

import (
	"cmp"
	"log/slog"
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/udp"
	"github.com/bolero-sports/spillway/internal/wire"
)

const (
	receiveBatchSize = 64
	// batchDelay is how long symbols collect in the socket before the next read.
	// Waking for each one costs more than processing it (journal/client-cpu.md).
	// Kernel timestamps keep their arrival times exact for the rate controller.
	batchDelay = 4 * time.Millisecond
	// maxDatagramAge limits the error that a step of the wall clock causes.
	maxDatagramAge = 100 * time.Millisecond
	// joinDuration is the time after opening in which every datagram is read at once.
	joinDuration = time.Second
)

// batchSocket reads several datagrams per wakeup.
type batchSocket struct {
	socket *udp.Socket
	logger *slog.Logger
}

func openSocket(address netip.Addr, logger *slog.Logger) (socket, error) {
	options := udp.Options{ReceiveBufferSize: receiveBufferSize, Timestamps: true, Logger: logger}
	opened, err := udp.Listen(netip.AddrPortFrom(cmp.Or(address, netip.IPv6Unspecified()), 0), options)
	if err != nil && !address.IsValid() { // The kernel may have no IPv6.
		opened, err = udp.Listen(netip.AddrPortFrom(netip.IPv4Unspecified(), 0), options)
	}
	return batchSocket{opened, logger}, err
}

func (s batchSocket) send(to netip.AddrPort, datagram []byte) { s.socket.Send(to, datagram) }

func (s batchSocket) receive(handle datagramHandler) {
	receiver := s.socket.NewReceiver(receiveBatchSize, wire.MaxDatagramSize)
	joinEnd := time.Now().Add(joinDuration)
	for {
		messages, err := receiver.Receive(time.Time{})
		if err != nil {
			return
		}
		now := time.Now()
		for _, message := range messages {
			// ReceivedAt has no monotonic reading, so only its age is used.
			handle(now.Add(-min(max(0, now.Sub(message.ReceivedAt)), maxDatagramAge)), message.From, message.Data)
		}
		if len(messages) < receiveBatchSize && now.After(joinEnd) && s.socket.Sleep(now.Add(batchDelay)) != nil {
			return
		}
	}
}

func (s batchSocket) close() {
	if dropCount := s.socket.GetStats().ReceiveDrops; dropCount > 0 {
		s.logger.Warn("UDP receive buffer overflowed", "dropped_datagram_count", dropCount)
	}
	_ = s.socket.Close()
}
