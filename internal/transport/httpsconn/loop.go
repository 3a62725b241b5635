package httpsconn

import (
	"context"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"

	"github.com/bolero-sports/spillway/internal/transport/overload"
)

// LoopOptions configures NewLoop.
type LoopOptions struct {
	// Handler must not use the request, its URL or either header after it has returned. It may keep their strings, and the context.
	Handler http.Handler
	// Gate and GetPriority order the requests that wait for a processor. Both or neither are nil.
	Gate        *overload.Gate
	GetPriority func(*http.Request) overload.Priority
}

// WaitAtGate wraps the handler of the Loop's http.Server.
func (o LoopOptions) WaitAtGate(handler http.Handler) http.Handler {
	if o.Gate == nil {
		return handler
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		o.Gate.Wait(o.GetPriority(request))
		handler.ServeHTTP(writer, request)
	})
}

// Replaceable is a transport that its listener may close. An idle connection of a Loop would not notice that.
type Replaceable interface {
	// OnReplacement is called by the goroutine that has accepted the transport.
	OnReplacement(handle func())
}

// Draining is a transport whose last response can still be in transit at the idle timeout, which then starts again.
type Draining interface {
	IsDraining() bool
}

// Loop answers the requests that package http1 accepts, at a fraction of the CPU time and memory that net/http takes
// (journal/request-loop.md). It is the listener of an http.Server, which gets each connection for good at its first other request.
type Loop struct {
	net.Listener
	server     *http.Server
	options    LoopOptions
	dispatcher *overload.Dispatcher
	results    chan acceptResult
	// accepting ends with Close.
	accepting    context.Context
	endAccepting func()

	mutex sync.Mutex
	// connections is nil after CloseConnections.
	connections map[*loopConn]struct{}
}

type acceptResult struct {
	connection net.Conn
	err        error
}

// NewLoop serves the connections of listener, which are of type *Conn, with a syscall.Conn as their transport. server has been passed
// to ConfigureServer. Its ErrorLog, ReadTimeout, WriteTimeout and IdleTimeout are required, and apply to the Loop too.
func NewLoop(server *http.Server, listener net.Listener, options LoopOptions) (*Loop, error) {
	if options.Gate == nil {
		options.Gate, options.GetPriority = &overload.Gate{}, func(*http.Request) overload.Priority { return overload.Priority{} }
	}
	dispatcher, err := overload.NewDispatcher(options.Gate)
	if err != nil {
		return nil, err
	}
	l := &Loop{Listener: listener, server: server, options: options, dispatcher: dispatcher, results: make(chan acceptResult), connections: map[*loopConn]struct{}{}}
	l.accepting, l.endAccepting = context.WithCancel(context.Background())
	go l.acceptConnections()
	return l, nil
}

// acceptConnections leaves the wait after an error to the http.Server.
func (l *Loop) acceptConnections() {
	for l.accepting.Err() == nil {
		accepted, err := l.Listener.Accept()
		if err != nil {
			l.sendResult(acceptResult{err: err})
			continue
		}
		c := newLoopConn(l, accepted.(*Conn))
		if replaceable, isReplaceable := c.Conn.Conn.(Replaceable); isReplaceable {
			replaceable.OnReplacement(c.wake)
		}
		l.mutex.Lock()
		if l.connections != nil {
			l.connections[c] = struct{}{}
		} else {
			_ = c.Close() // The handshake fails.
		}
		l.mutex.Unlock()
		go c.begin()
	}
}

// sendResult reports whether a call of Accept has taken result.
func (l *Loop) sendResult(result acceptResult) bool {
	select {
	case l.results <- result:
		return true
	case <-l.accepting.Done():
		return false
	}
}

// Accept returns the next connection that the Loop gives up.
func (l *Loop) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.connection, result.err
	case <-l.accepting.Done():
		return nil, net.ErrClosed
	}
}

// Close closes the listener. The Loop still serves its connections.
func (l *Loop) Close() error {
	l.endAccepting()
	return l.Listener.Close()
}

// CloseConnections follows Close. It cancels the requests in progress, and does not wait for their handlers.
func (l *Loop) CloseConnections() {
	l.mutex.Lock()
	connections := slices.Collect(maps.Keys(l.connections))
	l.connections = nil
	l.mutex.Unlock()
	for _, c := range connections {
		_ = c.Close() // The client may have left.
		if ctx := c.watchedContext.Load(); ctx != nil {
			ctx.cancel()
		}
		c.wake()
	}
	l.dispatcher.Close()
}

func (l *Loop) removeConnection(c *loopConn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.connections, c)
}
