// Package httpsconn is the TLS connection below an http.Server or a [Loop]. It sends many records with one system call, and can
// save checkpoints from which another process continues the connection (journal/connection-checkpoints.md).
package httpsconn

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
	"github.com/bolero-sports/spillway/internal/transport/tlsrecord"
	"github.com/bolero-sports/spillway/internal/transport/tlsserver"
)

// closeTimeout is that of crypto/tls for its close_notify.
const closeTimeout = 5 * time.Second

var errDetached = errors.New("the server has left the connection to its next process")

// Options configures a Server.
type Options struct {
	TLSConfig *tls.Config
	// ReportFailure, if not nil, receives each connection whose handshake has failed.
	ReportFailure func(client net.Addr, err error)
	// Stores receive the checkpoints. With any, each transport must be a checkpoint.Socket without a buffer, and the protocol HTTP/1.
	Stores []checkpoint.Store
	// Lifetime is required with Stores. After its end, no checkpoint changes and Close sends nothing.
	Lifetime context.Context
}

// Server creates connections for an http.Server that has been passed to ConfigureServer.
type Server struct {
	options    Options
	handshakes *tlsrecord.Server
	// keyUpdateSequence records end the use of a TLS 1.3 key.
	keyUpdateSequence uint64
	handshakeCount    atomic.Int64
}

// NewServer returns a Server.
func NewServer(options Options) *Server {
	return &Server{options: options, handshakes: tlsrecord.NewServer(options.TLSConfig), keyUpdateSequence: defaultKeyUpdateSequence}
}

// NewConn returns a connection whose first Read or Write performs the handshake.
func (s *Server) NewConn(transport net.Conn) *Conn {
	c := &Conn{Conn: transport, server: s}
	s.handshakeCount.Add(1)
	c.establish = sync.OnceValue(c.performHandshake)
	return c
}

// HasHandshakes reports whether a result of NewConn has yet to finish its handshake. No other process could continue it.
func (s *Server) HasHandshakes() bool { return s.handshakeCount.Load() > 0 }

// Conn is a server's TLS connection. It embeds its transport.
type Conn struct {
	net.Conn
	server    *Server
	establish func() error
	// isEstablished publishes handshake, socket, receiver and sender.
	isEstablished atomic.Bool
	// handshake is zero for a continued connection.
	handshake tlsrecord.Handshake
	// socket is nil without Options.Stores.
	socket syscall.RawConn

	readMutex sync.Mutex
	receiver  *tlsrecord.Receiver
	// readBuffer is that of Read.
	readBuffer []byte
	// isInLoop is set while a Loop serves the connection.
	isInLoop bool
	// maxReadDeadline, unless it is zero, limits SetReadDeadline until net/http has the header whose start a Loop has read.
	maxReadDeadline time.Time

	// writeMutex precedes stateMutex.
	writeMutex sync.Mutex
	sender     *checkpoint.Sender
	writeErr   error
	mode       writeMode
	// pending is the collected plaintext, and sending what the sender has of it. Both may be nil. skippedLength counts the bytes of modeSkip.
	pending, sending *outputBuffer
	skippedLength    int
	response         responseState

	stateMutex sync.Mutex
	state      checkpoint.Checkpoint
	// readOffset is the part of state.Input that Read has returned, and readErr follows the rest.
	readOffset int
	readErr    error
	// peekedLength bytes of state are still in the socket, because no checkpoint has them yet.
	peekedLength int
	// savesEachRead is set from a continuation until the next response, so that ContinuationCount covers a request that crashes its handler.
	savesEachRead bool
	// discardBytes is a closure of discardPeeked, which would otherwise be allocated for each request.
	discardBytes func(descriptor uintptr)
	// logs is empty if the connection cannot be continued any more. While isStreaming, they hold no checkpoint.
	logs                  []checkpoint.Log
	isStreaming, isClosed bool
}

func (c *Conn) performHandshake() error {
	defer c.server.handshakeCount.Add(-1)
	handshake, err := c.server.handshakes.PerformHandshake(c.Conn)
	if err != nil {
		if c.server.options.ReportFailure != nil {
			c.server.options.ReportFailure(c.RemoteAddr(), err)
		}
		tlsserver.AnswerPlainHTTP(err)
		return err
	}
	c.handshake = tlsrecord.Handshake{State: handshake.State, Fallback: handshake.Fallback}
	defer c.isEstablished.Store(true)
	if handshake.Fallback != nil {
		return nil
	}
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	c.state.Offsets = checkpoint.Offsets{Sent: handshake.SentLength, Received: handshake.ReceivedLength}
	c.state.SendKeys, c.state.Receiver.Keys = handshake.SendKeys, handshake.ReceiveKeys
	c.sender, c.receiver = checkpoint.NewSender(handshake.SendKeys, handshake.SentLength), tlsrecord.NewReceiver(&c.state.Receiver)
	c.openLogs(c.state.Offsets)
	c.openRecords(handshake.Unread)
	return c.saveInput()
}

// openLogs requires stateMutex.
func (c *Conn) openLogs(offsets checkpoint.Offsets) {
	if stores := c.server.options.Stores; len(stores) > 0 && !c.isClosed {
		socket := c.Conn.(checkpoint.Socket)
		c.socket, _ = socket.SyscallConn() // It fails only for a nil connection.
		for _, store := range stores {
			c.logs = append(c.logs, store.OpenLog(socket, offsets))
		}
	}
}

// isDetached requires stateMutex.
func (c *Conn) isDetached() bool { return len(c.logs) > 0 && c.server.options.Lifetime.Err() != nil }

// saveCheckpoint requires stateMutex.
func (c *Conn) saveCheckpoint(isBarrier bool) error {
	if c.isClosed {
		return net.ErrClosed // The logs are closed, but may still hold a checkpoint.
	}
	if c.isDetached() {
		return errDetached
	}
	saved := &c.state
	if c.isStreaming {
		saved = nil
	}
	for _, log := range c.logs {
		if err := log.Save(saved, isBarrier); err != nil {
			c.resetOnClose()
			return err
		}
	}
	return c.discardPeeked()
}

// abandonLogs ends the checkpoints for good.
func (c *Conn) abandonLogs() {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	if len(c.logs) == 0 {
		return
	}
	if c.isStreaming = true; c.saveCheckpoint(true) == nil {
		c.closeLogs()
	} else {
		c.isClosed = true  // The logs may still hold a checkpoint, so beginOutputs must fail.
		_ = c.Conn.Close() // net/http then fails to read or write, and calls Close.
	}
}

// closeLogs requires stateMutex.
func (c *Conn) closeLogs() {
	for _, log := range c.logs {
		log.Close()
	}
	c.logs = nil
}

// RemoteAddr never returns nil, as that of a socket does that was reset before this process got its descriptor.
func (c *Conn) RemoteAddr() net.Addr {
	if address := c.Conn.RemoteAddr(); address != nil {
		return address
	}
	return &net.TCPAddr{}
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	if !c.maxReadDeadline.IsZero() && deadline.After(c.maxReadDeadline) {
		deadline = c.maxReadDeadline
	}
	return c.Conn.SetReadDeadline(deadline)
}

func (c *Conn) resetOnClose() {
	if socket, isSocket := c.Conn.(syscall.Conn); isSocket {
		checkpoint.ResetOnClose(socket)
	}
}

// sendFIN does nothing after resetOnClose.
func (c *Conn) sendFIN() {
	if socket, isSocket := c.Conn.(syscall.Conn); isSocket {
		raw, _ := socket.SyscallConn() // It fails only for a nil connection.
		_ = raw.Control(func(descriptor uintptr) {
			if linger, err := unix.GetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER); err == nil && linger.Onoff == 0 {
				_ = unix.Shutdown(int(descriptor), unix.SHUT_WR) // It fails if the client has reset the connection.
			}
		})
	}
}

// CloseWrite sends what has been collected, and close_notify.
func (c *Conn) CloseWrite() error {
	// A Write in progress must be interrupted instead.
	if !c.isEstablished.Load() || !c.writeMutex.TryLock() {
		return nil
	}
	defer c.writeMutex.Unlock()
	if c.handshake.Fallback != nil {
		return c.handshake.Fallback.CloseWrite()
	}
	c.stateMutex.Lock()
	alert, _ := errors.AsType[tlsrecord.Alert](c.readErr) // The zero value is close_notify.
	c.stateMutex.Unlock()
	_ = c.SetWriteDeadline(time.Now().Add(closeTimeout)) // The write reports a closed connection.
	outputs := append(c.takePending(nil), newOutput(tlsrecord.TypeAlert, alert.FormatContent()))
	err := c.sendOutputs(outputs, nil, c.mode == modeFinish && len(outputs) > 1)
	c.writeErr = net.ErrClosed
	return err
}

// Close sends close_notify, unless a response is unfinished or the connection is left to another process.
func (c *Conn) Close() error {
	if c.isEstablished.Load() && c.handshake.Fallback != nil {
		return c.handshake.Fallback.Close()
	}
	_ = c.CloseWrite() // The client may have left.
	c.stateMutex.Lock()
	if len(c.logs) > 0 && !c.isDetached() {
		_ = c.discardPeeked() // Unread bytes would turn the close into a reset.
		c.sendFIN()           // A store's copy of the socket would delay it.
		c.closeLogs()
	}
	c.isClosed = true
	c.stateMutex.Unlock()
	return c.Conn.Close()
}
