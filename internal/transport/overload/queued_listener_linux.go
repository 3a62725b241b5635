package overload

import (
	"net"
	"net/netip"
	"sync"
)

// maxQueueLength is four times the kernel's default backlog.
const maxQueueLength = 1 << 14

// QueueOptions configures NewQueuedListener.
type QueueOptions struct {
	// SelectGate returns the gate for a connection from client, which has otherCount further connections, open or waiting.
	SelectGate func(client netip.Addr, otherCount int) *Gate
	// GetMaxCount returns the number of connections, open or waiting, from which no further one waits in the process.
	GetMaxCount func() int
}

// NewQueuedListener is NewListener with a queue for each gate, so that none delays another. A waiting connection costs
// only its descriptor. While a queue is full, further connections wait in the kernel's backlog.
func NewQueuedListener(listener net.Listener, options QueueOptions) net.Listener {
	l := &queuedListener{
		Listener: listener, options: options, counts: map[netip.Addr]int{},
		results: make(chan acceptResult), dequeued: make(chan struct{}, 1), closed: make(chan struct{}),
	}
	go l.enqueueConnections()
	return l
}

type queuedListener struct {
	net.Listener
	options QueueOptions
	results chan acceptResult
	// dequeued has an element after a connection has left its queue.
	dequeued, closed chan struct{}
	closeOnce        sync.Once

	mutex sync.Mutex
	// counts holds the connections of each address. totalCount is their sum, of which waitingCount are in a queue.
	counts                   map[netip.Addr]int
	totalCount, waitingCount int
}

type acceptResult struct {
	connection net.Conn
	err        error
}

func (l *queuedListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.connection, result.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *queuedListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.Listener.Close()
}

func (l *queuedListener) enqueueConnections() {
	queues := map[*Gate]chan *Conn{}
	var yielder Yielder
	for acceptedCount := 1; l.waitForRoom(); acceptedCount++ {
		accepted, err := l.Listener.Accept()
		if err != nil {
			l.sendResult(acceptResult{err: err})
			continue
		}
		address, _ := accepted.RemoteAddr().(*net.TCPAddr)
		client := address.AddrPort().Addr().Unmap()
		gate := l.options.SelectGate(client, l.addCounts(client, 1, 1)-1)
		if queues[gate] == nil {
			queues[gate] = make(chan *Conn, maxQueueLength)
			defer close(queues[gate])
			go l.dequeueConnections(queues[gate], gate)
		}
		queues[gate] <- &Conn{Conn: accepted, recordClose: sync.OnceFunc(func() { l.addCounts(client, -1, 0) })}
		if acceptedCount%refusalsPerRound == 0 {
			yielder.YieldProcessor()
		}
	}
}

// waitForRoom returns false once the listener is closed.
func (l *queuedListener) waitForRoom() bool {
	for !l.isClosed() {
		maxCount := l.options.GetMaxCount()
		l.mutex.Lock()
		hasRoom := l.waitingCount == 0 || l.totalCount < maxCount
		l.mutex.Unlock()
		if hasRoom {
			return true
		}
		<-l.dequeued
	}
	return false
}

func (l *queuedListener) dequeueConnections(queue <-chan *Conn, gate *Gate) {
	for connection := range queue {
		if l.isClosed() || connection.passGate(gate) && !l.sendResult(acceptResult{connection: connection}) {
			_ = connection.Close() // Nobody accepts it any more.
		}
		l.addCounts(netip.Addr{}, 0, -1)
		select {
		case l.dequeued <- struct{}{}:
		default:
		}
	}
}

// sendResult returns false if the listener closes before a call of Accept takes result.
func (l *queuedListener) sendResult(result acceptResult) bool {
	select {
	case l.results <- result:
		return true
	case <-l.closed:
		return false
	}
}

func (l *queuedListener) isClosed() bool {
	select {
	case <-l.closed:
		return true
	default:
		return false
	}
}

// addCounts returns the new number of the connections from client.
func (l *queuedListener) addCounts(client netip.Addr, connectionCount, waitingCount int) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.totalCount, l.waitingCount = l.totalCount+connectionCount, l.waitingCount+waitingCount
	count := l.counts[client] + connectionCount
	if l.counts[client] = count; count == 0 {
		delete(l.counts, client)
	}
	return count
}
