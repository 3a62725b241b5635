package webtransport

import (
	"errors"
	"hash/maphash"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/apernet/quic-go"

	"github.com/bolero-sports/spillway/internal/transport/udp"
)

const (
	receiveBatchSize, receiveBufferSize = 64, 1500
	// While packets are frequent they collect for readInterval, so that one wake-up serves many. A handshake alone has fewer than frequentCount at once.
	readInterval, frequentCount = 4 * time.Millisecond, 4
)

// packetSocket is the net.PacketConn of the QUIC library. On a socket of its own, the library makes a system call
// for each packet that is not full, which no packet with a symbol is, and wakes two goroutines for each acknowledgement.
type packetSocket struct {
	socket  *udp.Socket
	senders sync.Pool
	// isStopping is set when the library interrupts ReadFrom.
	isStopping atomic.Bool

	// The other fields belong to ReadFrom.
	receiver *udp.Receiver
	unread   []udp.Message
	// recentCount is the number of packets since the socket was last empty.
	recentCount int
	readTime    time.Time
	filter      acknowledgementFilter
}

func newPacketSocket(socket *udp.Socket) *packetSocket {
	return &packetSocket{
		socket: socket, receiver: socket.NewReceiver(receiveBatchSize, receiveBufferSize),
		filter:  acknowledgementFilter{seed: maphash.MakeSeed()},
		senders: sync.Pool{New: func() any { return socket.NewSender() }},
	}
}

// path is the net.Addr of a received packet. A connection keeps that of the packet
// that opened or moved it, and passes it to each WriteTo, so it also holds the connection's burst.
type path struct {
	remote netip.AddrPort
	local  netip.Addr

	// movedConnection is set until String has restored the congestion controller of a connection that is new on this path.
	movedConnection atomic.Pointer[quic.Conn]

	mutex sync.Mutex
	// expectedCount is the number of packets that will complete the burst in sender, which is nil between bursts.
	expectedCount int
	sender        *udp.Sender
	waker         *sendWaker
}

func (*path) Network() string { return "udp" }

// String is how the library compares each packet's address with its connection's, on the connection's goroutine. When the address changes,
// that goroutine installs Reno without taking the lock of SetCongestionControl, so a call from any other would be a data race.
func (p *path) String() string {
	if connection := p.movedConnection.Swap(nil); connection != nil {
		connection.SetCongestionControl(fixedWindow{})
	}
	return p.remote.String()
}

// expectPackets holds back the connection's packets until it has written count more. An acknowledgement
// among them ends the burst one packet early, and the probes of a blocked connection end it too.
func (p *path) expectPackets(count int, waker *sendWaker) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.expectedCount, p.waker = p.expectedCount+count, waker
}

func (s *packetSocket) WriteTo(packet []byte, address net.Addr) (int, error) {
	p := address.(*path)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sender == nil {
		p.sender = s.senders.Get().(*udp.Sender)
	}
	p.sender.AddSegment(p.remote, packet)
	p.sender.SetSource(p.local)
	if p.expectedCount = max(p.expectedCount-1, 0); p.expectedCount == 0 {
		p.sender.Flush()
		s.senders.Put(p.sender)
		p.sender = nil
	} else if p.expectedCount%sendQueueLength == 0 {
		p.waker.wakeConnection()
	}
	return len(packet), nil
}

func (s *packetSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for len(s.unread) == 0 {
		if err := s.receiveBatch(); err != nil {
			return 0, nil, err
		}
	}
	message := &s.unread[0]
	s.unread = s.unread[1:]
	return copy(buffer, message.Data), &path{remote: message.From, local: message.To}, nil
}

func (s *packetSocket) receiveBatch() (err error) {
	time.Sleep(time.Until(s.readTime))
	if s.isStopping.Load() {
		return os.ErrDeadlineExceeded
	}
	s.unread, err = s.receiver.Receive(time.Time{})
	now := time.Now()
	s.recentCount += len(s.unread)
	if len(s.unread) < receiveBatchSize {
		if s.recentCount >= frequentCount {
			s.readTime = now.Add(readInterval)
		}
		s.recentCount = 0
	}
	s.unread = slices.DeleteFunc(s.unread, func(message udp.Message) bool {
		return s.filter.shouldDrop(now, message.From, len(message.Data))
	})
	return err
}

// SetReadDeadline supports what the library needs to stop: a deadline that has passed, and none.
func (s *packetSocket) SetReadDeadline(deadline time.Time) error {
	s.isStopping.Store(!deadline.IsZero())
	s.socket.Interrupt()
	return nil
}

func (*packetSocket) SetDeadline(time.Time) error      { return errors.ErrUnsupported }
func (*packetSocket) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }
func (s *packetSocket) Close() error                   { return s.socket.Close() }
func (s *packetSocket) LocalAddr() net.Addr {
	return net.UDPAddrFromAddrPort(s.socket.GetLocalAddress())
}
