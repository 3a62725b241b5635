// Package tunnels connects an edge's workers to the viewers whose datagrams travel
// in a connection: an HTTPS tunnel or a WebTransport session.
//
// A worker knows such a viewer by its IP address, with an IPv6 zone that names its connection. No UDP socket reports a zone.
package tunnels

import (
	"context"
	"net/netip"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

// A connection that is slower than its worker drops the messages beyond these limits, as a congested link would.
const maxQueuedLength, maxQueuedCount = 256 << 10, 64

var messageBuffers = sync.Pool{New: func() any { return new([udp.MaxMessageLength]byte) }}

// Connection carries one viewer's datagrams. Close must unblock Send and Receive.
type Connection interface {
	Send(datagrams ...[]byte) error
	Receive(buffer []byte) ([]byte, error)
	Close() error
}

// WaitFunc precedes each Send, with the datagrams that a worker charged to the pacer at sendTime.
// wireLength includes their IP and UDP headers. sentBytes is the counter of their session, or nil. An error ends the connection.
type WaitFunc func(datagramCount, wireLength int, sendTime time.Time, sentBytes *atomic.Int64) error

// Router holds the connections of an edge. The zero value is ready for use.
type Router struct {
	ports []*Port
	// queues maps each connection's zone to its *messageQueue.
	queues sync.Map
	lastID atomic.Uint64
}

// message is datagrams of segmentSize bytes, of which the last may be shorter.
type message struct {
	pieces              [][]byte
	length, segmentSize int
	// owner keeps the pieces valid.
	owner     any
	sendTime  time.Time
	queue     *messageQueue
	sentBytes *atomic.Int64
}

type messageQueue struct {
	messages chan *message
	length   atomic.Int64
	setOwner func(subject string)
	client   audience.Client
}

// Serve forwards datagrams between connection and the workers until it fails. Its handshake must have proven address.
// setOwner, if not nil, receives the subject of each SetOwner for this connection.
func (r *Router) Serve(connection Connection, address netip.Addr, client audience.Client, waitToSend WaitFunc, setOwner func(subject string)) error {
	zone, queue := strconv.FormatUint(r.lastID.Add(1), 10), &messageQueue{messages: make(chan *message, maxQueuedCount), setOwner: setOwner, client: client}
	r.queues.Store(zone, queue)
	defer r.queues.Delete(zone)
	group, ctx := errgroup.WithContext(context.Background())
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	group.Go(func() error {
		return r.forwardToWorkers(connection, netip.AddrPortFrom(netip.AddrFrom16(address.As16()).WithZone(zone), 0))
	})
	group.Go(func() error { return queue.forwardToViewer(ctx, connection, waitToSend) })
	return group.Wait()
}

// SetOwner tells the connection of viewer, if it has one, that it has authenticated as subject.
func (r *Router) SetOwner(viewer netip.AddrPort, subject string) {
	if queue, isOpen := r.queues.Load(viewer.Addr().Zone()); isOpen && queue.(*messageQueue).setOwner != nil {
		queue.(*messageQueue).setOwner(subject)
	}
}

// forwardToWorkers chooses the worker as the kernel does, so that a session survives a change of transport.
func (r *Router) forwardToWorkers(connection Connection, from netip.AddrPort) error {
	for buffer := make([]byte, wire.MaxDatagramSize); ; {
		datagram, err := connection.Receive(buffer)
		if err != nil {
			return err
		}
		r.ports[udp.SelectSocket(datagram, len(r.ports))].postDatagram(&udp.Message{From: from, Data: slices.Clone(datagram)})
	}
}

func (q *messageQueue) pushMessage(added *message) {
	if q.length.Add(int64(added.length)) <= maxQueuedLength {
		select {
		case q.messages <- added:
			return
		default:
		}
	}
	q.length.Add(-int64(added.length))
}

func (q *messageQueue) forwardToViewer(ctx context.Context, connection Connection, waitToSend WaitFunc) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case next := <-q.messages:
			q.length.Add(-int64(next.length))
			if err := next.sendDatagrams(connection, waitToSend); err != nil {
				return err
			}
		}
	}
}

func (m *message) sendDatagrams(connection Connection, waitToSend WaitFunc) error {
	datagramCount := (m.length + m.segmentSize - 1) / m.segmentSize
	if err := waitToSend(datagramCount, m.length+datagramCount*wire.IPOverhead, m.sendTime, m.sentBytes); err != nil {
		return err
	}
	buffer := messageBuffers.Get().(*[udp.MaxMessageLength]byte)
	defer messageBuffers.Put(buffer)
	data := buffer[:0]
	for _, piece := range m.pieces {
		data = append(data, piece...)
	}
	runtime.KeepAlive(m.owner)
	return connection.Send(slices.AppendSeq(make([][]byte, 0, datagramCount), slices.Chunk(data, m.segmentSize))...)
}
