package tunnels

import (
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

// inboxLength is the number of datagrams that wait for a worker. The rest are dropped, as by a full socket.
const inboxLength = 4096

// Port is one worker's side of a Router. It is a delivery.Output that passes on
// the messages for UDP viewers to a Sender. Only the worker may call its methods.
type Port struct {
	router *Router
	socket *udp.Socket
	sender *udp.Sender
	inbox  chan *udp.Message
	// isWaiting is set while a datagram must wake the worker.
	isWaiting atomic.Bool
	received  []udp.Message
	// batch holds the messages for connections since Flush. current is the last, or nil while the sender builds a message.
	batch   []*message
	current *message
}

// NewPort returns the Port of the worker that has socket and sender. The ports with
// receivesDatagrams must be those of one udp.ListenGroup, in its order. All calls must precede Serve.
func (r *Router) NewPort(socket *udp.Socket, sender *udp.Sender, receivesDatagrams bool) *Port {
	port := &Port{router: r, socket: socket, sender: sender}
	if receivesDatagrams {
		port.inbox, r.ports = make(chan *udp.Message, inboxLength), append(r.ports, port)
	}
	return port
}

func (p *Port) postDatagram(datagram *udp.Message) {
	select {
	case p.inbox <- datagram:
	default:
	}
	if p.isWaiting.Load() {
		p.socket.Interrupt()
	}
}

// Poll returns up to maxCount datagrams from connections. The result is valid until the next call.
func (p *Port) Poll(maxCount int) []udp.Message {
	p.received = p.received[:0]
	for range min(len(p.inbox), maxCount) {
		p.received = append(p.received, *<-p.inbox)
	}
	return p.received
}

// Wait is udp.Socket.Wait, and also ends with a datagram from a connection.
func (p *Port) Wait(deadline time.Time) error {
	p.isWaiting.Store(true)
	defer p.isWaiting.Store(false)
	if len(p.inbox) > 0 {
		return nil
	}
	return p.socket.Wait(deadline)
}

// Add sends a copy of datagram.
func (p *Port) Add(destination netip.AddrPort, datagram []byte) {
	p.Begin(destination, len(datagram))
	copy(p.Reserve(len(datagram)), datagram)
}

// Begin starts a message that is cut into datagrams of segmentSize bytes.
func (p *Port) Begin(destination netip.AddrPort, segmentSize int) {
	zone := destination.Addr().Zone()
	if zone == "" {
		p.current = nil
		p.sender.Begin(destination, segmentSize)
		return
	}
	p.current = &message{segmentSize: segmentSize, sendTime: time.Now()}
	if queue, isOpen := p.router.queues.Load(zone); isOpen {
		p.current.queue, p.batch = queue.(*messageQueue), append(p.batch, p.current)
	}
}

// Reserve adds length bytes to the message, which the caller must overwrite.
func (p *Port) Reserve(length int) []byte {
	if p.current == nil {
		return p.sender.Reserve(length)
	}
	space := make([]byte, length)
	p.AppendShared(space, p.current.owner)
	return space
}

// AppendShared adds data that does not change while owner is reachable. A message has at most one owner.
func (p *Port) AppendShared(data []byte, owner any) {
	if p.current == nil {
		p.sender.AppendShared(data, owner)
		return
	}
	p.current.pieces, p.current.length, p.current.owner = append(p.current.pieces, data), p.current.length+len(data), owner
}

// SetECNCapable applies only to UDP.
func (p *Port) SetECNCapable() {
	if p.current == nil {
		p.sender.SetECNCapable()
	}
}

// DescribeClient implements delivery.ConnectionOutput.
func (p *Port) DescribeClient(address netip.AddrPort) (client audience.Client) {
	if queue, isOpen := p.router.queues.Load(address.Addr().Zone()); isOpen {
		client = queue.(*messageQueue).client
	}
	return client
}

// SetByteCounter implements delivery.ConnectionOutput. The WaitFunc of the message gets counter.
func (p *Port) SetByteCounter(counter *atomic.Int64) { p.current.sentBytes = counter }

// Flush sends the messages, and never blocks.
func (p *Port) Flush() {
	p.sender.Flush()
	for _, complete := range p.batch {
		complete.queue.pushMessage(complete)
	}
	if len(p.batch) > 0 && runtime.GOMAXPROCS(0) == 1 {
		// The connections do most of the work. A worker that kept the only thread would take their queues for congested links.
		runtime.Gosched()
	}
	clear(p.batch)
	p.batch, p.current = p.batch[:0], nil
}

// Close closes the sender.
func (p *Port) Close() error { return p.sender.Close() }
