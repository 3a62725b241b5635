package httpsconn

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/transport/http1"
	"github.com/bolero-sports/spillway/internal/transport/overload"
)

// exchange is the memory of one turn of a loopConn. It is the handler's http.ResponseWriter, and the http1.Sink of that.
type exchange struct {
	http1.Response
	conn    *loopConn
	parser  http1.Parser
	request http.Request
	// input is lent to the connection's Checkpoint.Input.
	input []byte

	// receive is a closure for readSocket, which would otherwise be allocated for each request. The next fields are its argument and results.
	receive        func(descriptor uintptr)
	receiveBuffer  []byte
	receivedLength int
	receiveErr     error
}

var exchanges = sync.Pool{New: func() any {
	e := &exchange{input: make([]byte, 0, minReadLength)}
	e.receive = func(descriptor uintptr) {
		var flags uintptr
		if e.conn.socket != nil {
			flags = unix.MSG_PEEK
		}
		e.receivedLength, e.receiveErr = receiveFrom(descriptor, e.receiveBuffer, flags)
	}
	return e
}}

func (e *exchange) attach(c *loopConn) {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	if e.conn = c; len(c.state.Input) == 0 {
		c.state.Input = e.input
	}
}

func (e *exchange) detach() {
	c := e.conn
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	if e.conn = nil; len(c.state.Input) == 0 {
		c.state.Input = nil
	} else if &c.state.Input[0] == &e.input[:1][0] {
		e.input = make([]byte, 0, minReadLength)
	}
}

// readSocket is the argument of receiveInto.
func (e *exchange) readSocket(buffer []byte) (int, error) {
	e.receiveBuffer = buffer
	err := e.conn.rawConn.Control(e.receive)
	if e.receiveBuffer = nil; err != nil {
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: net.ErrClosed}
	}
	return e.receivedLength, e.receiveErr
}

// parseRequest reads the connection's input without stateMutex, because only the turn changes it.
func (e *exchange) parseRequest() (int, error) {
	e.request = http.Request{RemoteAddr: e.conn.remoteText}
	return e.parser.ParseRequest(&e.request, e.conn.state.Input)
}

func (e *exchange) beginContext() *requestContext {
	ctx := &requestContext{conn: e.conn, exchange: e}
	e.request = *e.request.WithContext(ctx)
	return ctx
}

func (e *exchange) getPriority() overload.Priority {
	return e.conn.loop.options.GetPriority(&e.request)
}

// SetWriteDeadline is for http.ResponseController.
func (e *exchange) SetWriteDeadline(deadline time.Time) error {
	return e.conn.timer.SetWriteDeadline(deadline)
}

// Collect implements http1.Sink.
func (e *exchange) Collect(data []byte) {
	e.conn.writeMutex.Lock()
	defer e.conn.writeMutex.Unlock()
	e.conn.appendPending(data)
}

// SendBody implements http1.Sink.
func (e *exchange) SendBody(data []byte, totalLength int) error {
	e.conn.writeMutex.Lock()
	defer e.conn.writeMutex.Unlock()
	return e.conn.sendBody(e.Header(), totalLength, data)
}

// requestContext ends with its request, or when the client has left. It looks at the socket only when it is asked.
type requestContext struct {
	conn *loopConn

	mutex sync.Mutex
	// exchange is nil once the context has ended.
	exchange *exchange
	// inner is nil before Done. Package context finds it through Value, so that a derived context needs no goroutine.
	inner       context.Context
	cancelInner context.CancelFunc
}

// Deadline implements context.Context.
func (*requestContext) Deadline() (time.Time, bool) { return time.Time{}, false }

// Value implements context.Context.
func (x *requestContext) Value(key any) any {
	switch key {
	case connectionKey{}:
		return x.conn.Conn
	case http.LocalAddrContextKey:
		return x.conn.LocalAddr()
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.inner == nil {
		return nil
	}
	return x.inner.Value(key)
}

// Done implements context.Context.
func (x *requestContext) Done() <-chan struct{} {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.inner == nil {
		if x.inner, x.cancelInner = context.WithCancel(context.Background()); x.exchange == nil {
			x.cancelInner()
		} else {
			x.conn.watchedContext.Store(x)
			x.detectDeparture()
		}
	}
	return x.inner.Done()
}

// Err implements context.Context.
func (x *requestContext) Err() error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.detectDeparture(); x.exchange == nil {
		return context.Canceled
	}
	return nil
}

func (x *requestContext) checkClient() { _ = x.Err() }

// detectDeparture reads what has arrived, up to the next request, as net/http does in the background. It requires x.mutex.
func (x *requestContext) detectDeparture() {
	for c := x.conn; x.exchange != nil; c.receiveInput(x.exchange) {
		c.stateMutex.Lock()
		hasRequest, hasEnded, isClosed := len(c.state.Input) > c.readOffset, c.readErr != nil, c.isClosed
		c.stateMutex.Unlock()
		if isClosed || hasEnded && !hasRequest {
			x.end()
		}
		if x.exchange == nil || hasRequest || !c.mayHaveInput && !c.watch.HasEvent() {
			return
		}
	}
}

func (x *requestContext) cancel() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.end()
}

// end requires x.mutex.
func (x *requestContext) end() {
	if x.exchange != nil && x.inner != nil {
		x.conn.watchedContext.Store(nil)
		x.cancelInner()
	}
	x.exchange = nil
}
