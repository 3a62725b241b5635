package httpsconn

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
	"github.com/bolero-sports/spillway/internal/transport/tlsrecord"
)

// maxContinuationCount keeps a request that crashes the server from crashing every later process too.
const maxContinuationCount = 3

// Continuer is what a continued connection needs from its server. The calls are made in this order, on the connection's goroutine.
type Continuer interface {
	// RestoreSession receives Checkpoint.Session, and an empty request for GetConnection.
	RestoreSession(request *http.Request, state []byte)
	// OpenFile returns the bytes that DeclareBody has received with name.
	OpenFile(name string) ([]byte, error)
	// WaitToWrite returns how many of unsentLength bytes may be sent now.
	WaitToWrite(unsentLength int) (int, error)
	// HandleResult is called once the outputs have been sent, or with the reason for a reset. It sets the deadline of the next read.
	HandleResult(err error)
}

// ContinueConn returns a connection whose first Read sends the rest of saved, after offsets. The unanswered requests follow.
// If saved is the result of Checkpoint.GetResponse, the connection then ends without a further record.
func (s *Server) ContinueConn(transport net.Conn, saved *checkpoint.Checkpoint, offsets checkpoint.Offsets, continuer Continuer) *Conn {
	c := &Conn{Conn: transport, server: s, state: *saved, savesEachRead: true}
	c.establish = sync.OnceValue(func() error {
		isLast := !saved.Receiver.Keys.IsValid() || slices.ContainsFunc(saved.Outputs, func(output checkpoint.Output) bool { return output.Type == tlsrecord.TypeAlert })
		err := c.restoreState(offsets)
		if err == nil {
			request := &http.Request{URL: &url.URL{}, RemoteAddr: c.RemoteAddr().String()}
			continuer.RestoreSession(request.WithContext(context.WithValue(context.Background(), connectionKey{}, c)), saved.Session)
			err = c.sendRest(saved, offsets.Sent, continuer)
		}
		if continuer.HandleResult(err); err == nil && !isLast {
			c.isEstablished.Store(true)
			return nil
		}
		c.endContinuation(err)
		return io.EOF
	})
	return c
}

// restoreState prepares the receiver, and takes over the logs.
func (c *Conn) restoreState(offsets checkpoint.Offsets) error {
	if !c.state.Receiver.Keys.IsValid() {
		return nil
	}
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	c.openLogs(offsets)
	if c.state.ContinuationCount++; c.state.ContinuationCount > maxContinuationCount {
		return fmt.Errorf("%d processes have ended without an answer to the request", c.state.ContinuationCount)
	}
	peekedLength := c.state.Offsets.Received - offsets.Received
	if c.socket == nil || offsets.Received > c.state.Offsets.Received || peekedLength > 2*maxReadLength {
		return fmt.Errorf("the socket has been read up to byte %d, but its checkpoint to %d", offsets.Received, c.state.Offsets.Received)
	}
	c.peekedLength = int(peekedLength)
	if err := c.discardPeeked(); err != nil {
		return err
	}
	if len(c.state.Input) == 0 {
		c.state.ContinuationCount = 0 // Only a request can have caused a crash.
	}
	c.receiver = tlsrecord.NewReceiver(&c.state.Receiver)
	return c.saveCheckpoint(true)
}

func (c *Conn) sendRest(saved *checkpoint.Checkpoint, sentOffset uint64, continuer Continuer) (err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.sender, err = checkpoint.ContinueSender(saved, sentOffset, continuer.OpenFile); err != nil {
		return err
	}
	_ = c.SetWriteDeadline(time.Now().Add(finishTimeout)) // The write reports a closed connection.
	for heldLength := c.sender.GetUnsentLength(); heldLength > 0; {
		length, err := continuer.WaitToWrite(heldLength)
		if heldLength -= length; err == nil {
			err = c.sendRecords(heldLength)
		}
		if err != nil {
			return err
		}
	}
	_ = c.SetWriteDeadline(time.Time{})
	return c.sendRecords(0) // It updates the state if nothing was unsent.
}

// endContinuation prepares a reset after err. Otherwise it waits for the client's FIN, because unread bytes would turn the close into a reset.
func (c *Conn) endContinuation(err error) {
	c.stateMutex.Lock()
	isDetached := c.isDetached()
	c.stateMutex.Unlock()
	switch {
	case isDetached:
	case err != nil:
		c.resetOnClose()
	default:
		c.sendFIN()
		_, _ = io.Copy(io.Discard, c.Conn)
	}
}
