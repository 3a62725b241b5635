package client

import (
	"cmp"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

const (
	socketReadsMarks = true
	receiveBatchSize = 64
	// maxBatchDelay is how long symbols collect in the socket before the next read.
	// Waking for each one costs more than processing it (journal/client-cpu.md).
	// Kernel timestamps keep their arrival times exact for the rate controller.
	maxBatchDelay = 20 * time.Millisecond
	// maxDatagramAge limits the error that a step of the wall clock causes.
	maxDatagramAge = 100 * time.Millisecond
	// joinDuration is the time after opening in which every datagram is read at once.
	joinDuration = time.Second
)

// batchSocket reads several datagrams per wakeup.
type batchSocket struct {
	socket *udp.Socket
	logger *slog.Logger
	// mutex serializes the use of receiver.
	mutex    sync.Mutex
	receiver *udp.Receiver
}

func openSocket(address netip.Addr, logger *slog.Logger) (socket, error) {
	options := udp.Options{ReceiveBufferSize: receiveBufferSize, Timestamps: true, CongestionMarks: true, Logger: logger}
	opened, err := udp.Listen(netip.AddrPortFrom(cmp.Or(address, netip.IPv6Unspecified()), 0), options)
	if err != nil && !address.IsValid() { // The kernel may have no IPv6.
		opened, err = udp.Listen(netip.AddrPortFrom(netip.IPv4Unspecified(), 0), options)
	}
	if err != nil {
		return nil, err
	}
	return &batchSocket{socket: opened, logger: logger, receiver: opened.NewReceiver(receiveBatchSize, wire.MaxDatagramSize)}, nil
}

func (s *batchSocket) sendDatagram(to netip.AddrPort, datagram []byte) { s.socket.Send(to, datagram) }

func (s *batchSocket) receiveDatagrams(handle datagramHandler) {
	// One delay may fill half of the buffer that the kernel granted: at the highest
	// sending rate for the first delay, and at the observed rate afterwards.
	batchBytes := float64(s.socket.GetStats().ReceiveBufferSize) / 2
	joinEnd := time.Now().Add(joinDuration)
	var delay time.Duration
	for err := error(nil); err == nil; {
		count := s.drainDatagrams(handle)
		if count == 0 || time.Now().Before(joinEnd) {
			delay, err = 0, s.socket.Wait(time.Time{})
			continue
		}
		byteRate := linkmeter.MaxRate / 8
		if delay > 0 {
			byteRate = float64(count*wire.MaxDatagramSize) / delay.Seconds()
		}
		delay = min(maxBatchDelay, time.Duration(batchBytes/byteRate*float64(time.Second)))
		err = s.socket.Sleep(time.Now().Add(delay))
	}
}

func (s *batchSocket) drainDatagrams(handle datagramHandler) (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		messages, _ := s.receiver.Poll() // A closed socket also ends Wait and Sleep.
		now := time.Now()
		for _, message := range messages {
			// ReceivedAt has no monotonic reading, so only its age is used.
			handle(now.Add(-min(max(0, now.Sub(message.ReceivedAt)), maxDatagramAge)), message.From, message.Data, message.IsMarked)
		}
		count += len(messages)
		if len(messages) < receiveBatchSize {
			return count
		}
	}
}

func (s *batchSocket) close() {
	if dropCount := s.socket.GetStats().ReceiveDrops; dropCount > 0 {
		s.logger.Warn("UDP receive buffer overflowed", "dropped_datagram_count", dropCount)
	}
	_ = s.socket.Close()
}
