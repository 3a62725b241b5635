package httpsconn

import (
	"errors"
	"net"
	"net/http"
	"net/netip"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/transport/http1"
	"github.com/bolero-sports/spillway/internal/transport/overload"
)

// minRequestStartLength bytes end the idle state, as in net/http. An empty line after a request thus gets no answer.
const minRequestStartLength = 4

// loopConn is a connection of a Loop. Between two requests it has no goroutine and no buffer. It implements overload.Client.
type loopConn struct {
	*Conn
	loop    *Loop
	watch   overload.Watch
	rawConn syscall.RawConn
	// remoteText is Request.RemoteAddr.
	remoteAddress netip.AddrPort
	remoteText    string
	// mayHaveInput is set if the socket must be read without a further event, and mayHaveEnded once that holds for good.
	mayHaveInput, mayHaveEnded bool
	// isInHeader is set while the read deadline is that of a request's header, and not the idle timeout.
	isInHeader bool
	// isWatched publishes watch.
	isWatched atomic.Bool
	// watchedContext is that of the request in progress, once somebody waits for its end.
	watchedContext atomic.Pointer[requestContext]

	timer deadlineTimer
}

func newLoopConn(loop *Loop, conn *Conn) *loopConn {
	c := &loopConn{Conn: conn, loop: loop, remoteText: conn.RemoteAddr().String()}
	c.remoteAddress = parseRemoteAddress(c.remoteText)
	c.rawConn, _ = conn.Conn.(syscall.Conn).SyscallConn() // It fails only for a nil connection.
	return c
}

// begin performs the handshake, or sends the rest of a continued response.
func (c *loopConn) begin() {
	defer func() { c.handlePanic(recover(), c.close) }()
	growStack(0)
	deadline := time.Now().Add(c.loop.server.ReadTimeout)
	_ = c.SetReadDeadline(deadline) // The handshake reports a closed connection.
	if c.establish() != nil {
		c.close()
		return
	}
	if c.isInHeader = c.handshake.State.HandshakeComplete; !c.isInHeader {
		deadline = time.Now().Add(c.loop.server.IdleTimeout)
	}
	c.timer.transport, c.timer.wake = c.Conn.Conn, c.wake
	c.timer.setDeadline(deadline.Sub(processStartTime), false)
	_ = c.SetReadDeadline(time.Time{})
	if c.isInLoop = true; c.handshake.Fallback != nil || c.loop.dispatcher.AddWatch(&c.watch, c.rawConn, c) != nil {
		c.leaveLoop()
		return
	}
	// A call of wake between the first turn and this line has had no effect.
	if c.isWatched.Store(true); !c.isOpen() || c.timer.hasExpired() {
		c.wake()
	}
}

// growStack gives a new goroutine the 16 KiB of a handshake at once, while it has few frames to copy. index keeps the compiler from removing the array.
//
//go:noinline
func growStack(index int) byte {
	var frame [12 << 10]byte
	return frame[index]
}

func (c *loopConn) isOpen() bool { return c.rawConn.Control(func(uintptr) {}) == nil }

// handlePanic takes the result of recover, and calls abort unless that is nil.
func (c *loopConn) handlePanic(cause any, abort func()) {
	if cause == nil {
		return
	}
	if err, _ := cause.(error); !errors.Is(err, http.ErrAbortHandler) {
		c.loop.server.ErrorLog.Printf("http: panic serving %s: %v\n%s", c.remoteText, cause, debug.Stack())
	}
	abort()
}

func (c *loopConn) wake() {
	if c.isWatched.Load() {
		c.watch.Wake()
	}
}

func (c *loopConn) close() {
	_ = c.Close() // The client may have left.
	c.loop.removeConnection(c)
}

// leaveLoop passes the connection to net/http, which then reads the same input, and meets the same error or deadline.
func (c *loopConn) leaveLoop() {
	c.isInLoop, c.maxReadDeadline = false, processStartTime.Add(c.timer.stop())
	if c.loop.sendResult(acceptResult{connection: c.Conn}) { // Otherwise CloseConnections follows.
		c.loop.removeConnection(c)
	}
}

// NoteEvent implements overload.Client.
func (c *loopConn) NoteEvent() {
	if ctx := c.watchedContext.Load(); ctx != nil {
		go ctx.checkClient()
	}
}

// ServeTurn implements overload.Client. It serves at most one request.
func (c *loopConn) ServeTurn() overload.TurnResult {
	e := exchanges.Get().(*exchange)
	defer exchanges.Put(e)
	e.attach(c)
	result, needsServer := c.serveInput(e)
	if e.detach(); result != overload.TurnLast {
		return result
	}
	if c.watch.Remove(c.rawConn); needsServer {
		c.leaveLoop()
		return result
	}
	c.timer.stop()
	_ = c.CloseWrite() // The client may have left.
	c.discardUnread()
	c.close()
	return result
}

// discardUnread precedes a close. Unread bytes, such as a pipelined request, would turn that into a reset, which discards the last response.
func (c *loopConn) discardUnread() {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	if !c.isDetached() {
		_ = c.rawConn.Control(func(descriptor uintptr) { _, _ = receiveFrom(descriptor, discardBuffer[:], unix.MSG_TRUNC) }) // A closed socket has none.
	}
}

func (c *loopConn) serveInput(e *exchange) (result overload.TurnResult, needsServer bool) {
	defer func() { c.handlePanic(recover(), func() { result = overload.TurnLast; c.dropPending() }) }()
	length, err := e.parseRequest()
	if initialLength := len(c.state.Input); errors.Is(err, http1.ErrIncomplete) || initialLength < minRequestStartLength {
		if c.receiveInput(e); len(c.state.Input) > initialLength {
			length, err = e.parseRequest()
		}
	}
	if err == nil {
		return c.serveRequest(e, length), false
	}
	hasInput := len(c.state.Input) >= minRequestStartLength || len(c.state.Input) > 0 && c.isInHeader
	if hasInput && !c.isInHeader {
		c.isInHeader = true
		c.timer.setTimeout(c.loop.server.ReadTimeout, false)
	}
	switch {
	case hasInput && errors.Is(err, http1.ErrUnsupported):
		return overload.TurnLast, true
	case c.readErr != nil || c.timer.hasExpired() && !c.extendIdleTimeout():
		return overload.TurnLast, hasInput
	default:
		return c.getNextTurn(false), false
	}
}

func (c *loopConn) extendIdleTimeout() (isExtended bool) {
	transport, isKnown := c.Conn.Conn.(Draining)
	if isExtended = isKnown && !c.isInHeader && transport.IsDraining(); isExtended {
		c.timer.setTimeout(c.loop.server.IdleTimeout, false)
	}
	return isExtended
}

func (c *loopConn) getNextTurn(hasInput bool) overload.TurnResult {
	if hasInput || c.mayHaveInput {
		return overload.TurnReady
	}
	return overload.TurnIdle
}

// receiveInput reads once if the socket may have input. It does not wait. An error sets readErr.
func (c *loopConn) receiveInput(e *exchange) {
	hasEvent, mayHaveEnded := c.watch.TakeEvent()
	if c.mayHaveEnded = c.mayHaveEnded || mayHaveEnded; !hasEvent && !c.mayHaveInput || c.readErr != nil {
		return
	}
	buffer := readBuffers.Get().(*[maxReadLength]byte)
	defer readBuffers.Put(buffer)
	isFull, err := c.receiveInto(buffer[:], e.readSocket)
	if c.mayHaveInput = err == nil && (isFull || c.mayHaveEnded); err != nil && !errors.Is(err, unix.EAGAIN) {
		if errno, isErrno := errors.AsType[unix.Errno](err); isErrno {
			err = &net.OpError{Op: "read", Net: "tcp", Err: errno}
		}
		c.stateMutex.Lock()
		defer c.stateMutex.Unlock()
		c.readErr = err
	}
}

var readBuffers = sync.Pool{New: func() any { return new([maxReadLength]byte) }}

// serveRequest answers the request of e, which is the first length bytes of the input, unless others precede it.
func (c *loopConn) serveRequest(e *exchange, length int) overload.TurnResult {
	ctx := e.beginContext()
	defer ctx.cancel()
	if !c.watch.Admit(e.getPriority) {
		return overload.TurnDeferred
	}
	c.stateMutex.Lock()
	c.readOffset = length
	c.stateMutex.Unlock()
	c.timer.setTimeout(c.loop.server.WriteTimeout, true)
	e.Begin(&e.request, e)
	c.loop.options.Handler.ServeHTTP(e, &e.request)
	ctx.cancel()
	isReusable := e.Finish()
	if c.endHandler(true); !isReusable || !c.finishResponse(&c.timer) {
		return overload.TurnLast
	}
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	if c.readOffset > 0 { // No checkpoint has removed the request.
		c.removeRequest()
	}
	c.isInHeader = false
	c.timer.setTimeout(c.loop.server.IdleTimeout, false)
	return c.getNextTurn(len(c.state.Input) > 0 || c.readErr != nil)
}

// dropPending keeps the start of an aborted response from being sent with close_notify.
func (c *loopConn) dropPending() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.pending = nil
}
