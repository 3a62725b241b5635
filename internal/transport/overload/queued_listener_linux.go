package overload

import (
	"net"
	"net/netip"
	"sync"
	"time"
)

// No connection is closed for lack of room while at most minWaitingCount wait.
const minWaitingCount = 64

// yieldInterval is the longest that a surplus connection waits after the last needed one.
const yieldInterval = 5 * time.Millisecond

// QueueOptions configures NewQueuedListener.
type QueueOptions struct {
	// SelectGate returns the gate for a connection that client needs. It must not block. isFirst is set for the first
	// two since client has had none, and not for one that replaces another. SurplusGate is another gate, for the rest.
	SelectGate  func(client, server netip.Addr, isFirst bool) *Gate
	SurplusGate *Gate
	// IsProxy, if not nil, reports whether client needs all its connections. It must not block.
	IsProxy func(client netip.Addr) bool
	// GetMaxCount returns the number of connections, open or waiting, from which further ones wait in the kernel's backlog.
	GetMaxCount func() int
}

// NewQueuedListener is NewListener with a queue for each gate, so that none delays another. A waiting connection costs only its descriptor.
func NewQueuedListener(listener net.Listener, options QueueOptions) net.Listener {
	l := &queuedListener{
		Listener: listener, getMaxCount: options.GetMaxCount, results: make(chan acceptResult), closed: make(chan struct{}), isServed: map[*Gate]bool{},
		queues: connectionQueues{
			selectGate: options.SelectGate, surplusGate: options.SurplusGate, isProxy: options.IsProxy,
			queues: map[*Gate][]*queuedConn{}, clients: map[endpoints]*clientConnections{},
		},
	}
	l.dequeued.L = &l.mutex
	go l.enqueueConnections()
	return l
}

type queuedListener struct {
	net.Listener
	getMaxCount func() int
	results     chan acceptResult
	closed      chan struct{}
	closeOnce   sync.Once

	mutex    sync.Mutex
	dequeued sync.Cond
	queues   connectionQueues
	// isServed holds the gates for which dequeueConnections runs.
	isServed map[*Gate]bool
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
	var yielder Yielder
	for acceptedCount := 1; !l.isClosed(); acceptedCount++ {
		accepted, err := l.Listener.Accept()
		if err != nil {
			l.sendResult(acceptResult{err: err})
			continue
		}
		client, _ := accepted.RemoteAddr().(*net.TCPAddr)
		server, _ := accepted.LocalAddr().(*net.TCPAddr)
		connection := &queuedConn{Conn: &Conn{Conn: accepted}, endpoints: endpoints{client.AddrPort().Addr().Unmap(), server.AddrPort().Addr().Unmap()}}
		connection.recordClose = sync.OnceFunc(func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.serveGate(l.queues.removeConnection(connection))
		})
		if excess := l.addConnection(connection, l.getMaxCount()); excess != nil {
			l.queues.surplusGate.RefusalCount.Add(1)
			_ = excess.Conn.Conn.Close() // It has left l.queues, and the refusal has no caller to report to.
		}
		if acceptedCount%refusalsPerRound == 0 {
			yielder.YieldProcessor()
		}
	}
}

// addConnection returns when there is room for another connection. It makes room
// by removing the oldest surplus one and returning it for closing, so that a flood from few addresses cannot block the others.
func (l *queuedListener) addConnection(connection *queuedConn, maxCount int) (excess *queuedConn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.serveGate(l.queues.addConnection(connection))
	for q := &l.queues; q.waitingCount > 0 && q.totalCount >= maxCount; l.dequeued.Wait() {
		if q.waitingCount > minWaitingCount {
			if excess = q.takeConnection(q.surplusGate); excess != nil {
				// Until its removal it counts as active, so a concurrent passage would raise its client's peakCount.
				l.serveGate(q.removeConnection(excess))
				break
			}
		}
	}
	return excess
}

// serveGate requires l.mutex. gate may be nil.
func (l *queuedListener) serveGate(gate *Gate) {
	if gate != nil && !l.isServed[gate] {
		l.isServed[gate] = true
		go l.dequeueConnections(gate)
	}
}

// dequeueConnections returns when no connection waits at gate.
func (l *queuedListener) dequeueConnections(gate *Gate) {
	for {
		if gate == l.queues.surplusGate {
			l.yieldToNeededConnections()
		}
		l.mutex.Lock()
		connection := l.queues.takeConnection(gate)
		l.isServed[gate] = connection != nil
		l.mutex.Unlock()
		if l.dequeued.Signal(); connection == nil {
			return
		}
		if l.isClosed() || connection.passGate(gate) && !l.sendConnection(connection) {
			_ = connection.Close() // Nobody accepts it any more.
		}
	}
}

// yieldToNeededConnections limits the surplus gate to its share while a connection waits at another. Both would otherwise divide the idle time equally.
func (l *queuedListener) yieldToNeededConnections() {
	for l.hasNeededConnections() && !l.isClosed() {
		remaining := time.Until(l.queues.surplusGate.Charge(0))
		if remaining <= 0 {
			return
		}
		time.Sleep(min(remaining, yieldInterval))
	}
}

func (l *queuedListener) hasNeededConnections() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for gate, isServed := range l.isServed {
		if isServed && gate != l.queues.surplusGate {
			return true
		}
	}
	return false
}

func (l *queuedListener) sendConnection(connection *queuedConn) bool {
	l.mutex.Lock()
	l.queues.recordPassage(connection)
	l.mutex.Unlock()
	return l.sendResult(acceptResult{connection: connection.Conn})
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
