package resumption

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// linkProtocol is the Upgrade header of a connection that carries frames to a replica.
	linkProtocol = "spillway-responses/1"
	// maxPendingLength bounds the frames that wait for a write. Later ones are dropped.
	maxPendingLength = 1 << 20
	// maxFrameDelay is how long a frame that is not urgent waits for others.
	maxFrameDelay = 100 * time.Millisecond
	// writeTimeout ends the link to a replica that has let its buffers fill. It is the longest that one response can wait.
	writeTimeout = 100 * time.Millisecond
	// maxWriteCount lets a response also write the frames that have arrived during its first write.
	maxWriteCount                     = 2
	upgradeTimeout, reconnectInterval = 5 * time.Second, 250 * time.Millisecond
)

// replicaLink sends frames to one replica. Its callers write them, because to wake another goroutine costs more than the write.
// It is safe for concurrent use.
type replicaLink struct {
	cancel func()

	mutex sync.Mutex
	// connection is nil until the replica has accepted the link. disconnect closes it without blocking.
	connection             net.Conn
	disconnect             context.CancelCauseFunc
	pending, spare         []byte
	isWriting, isScheduled bool
}

// startLink connects with dial until ctx ends or link.cancel is called.
func startLink(ctx context.Context, dial func(context.Context) (net.Conn, error), reportError func(error)) *replicaLink {
	ctx, cancel := context.WithCancel(ctx)
	s := &replicaLink{cancel: cancel}
	go func() {
		for {
			err := s.runConnection(ctx, dial)
			if wait.Sleep(ctx, reconnectInterval) != nil {
				return
			}
			reportError(err)
		}
	}()
	return s
}

// addFrame returns false if it drops frame. With isUrgent it writes frame before it returns, unless another call is writing.
func (s *replicaLink) addFrame(frame []byte, isUrgent bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection == nil || len(s.pending)+len(frame) > maxPendingLength {
		return false
	}
	if s.pending = append(s.pending, frame...); isUrgent {
		s.writePending()
	} else {
		s.scheduleWrite()
	}
	return s.connection != nil
}

// scheduleWrite requires s.mutex.
func (s *replicaLink) scheduleWrite() {
	if s.isScheduled {
		return
	}
	s.isScheduled = true
	time.AfterFunc(maxFrameDelay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isScheduled = false
		s.writePending()
	})
}

// writePending requires s.mutex, and releases it during each write.
func (s *replicaLink) writePending() {
	for writeCount := 0; !s.isWriting && s.connection != nil && len(s.pending) > 0; writeCount++ {
		if writeCount == maxWriteCount {
			s.scheduleWrite()
			return
		}
		connection, frames := s.connection, s.pending
		s.pending, s.isWriting = s.spare[:0], true
		s.mutex.Unlock()
		_ = connection.SetWriteDeadline(time.Now().Add(writeTimeout)) // After Close, the write fails too.
		_, err := connection.Write(frames)
		s.mutex.Lock()
		if s.spare, s.isWriting = frames, false; err != nil && s.connection == connection {
			s.connection = nil
			s.disconnect(err)
		}
	}
}

func (s *replicaLink) setConnection(connection net.Conn, disconnect context.CancelCauseFunc) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connection, s.disconnect, s.pending = connection, disconnect, nil
}

func (s *replicaLink) runConnection(ctx context.Context, dial func(context.Context) (net.Conn, error)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	connection, err := dial(ctx)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	if err := upgradeConnection(connection); err != nil {
		return err
	}
	s.setConnection(connection, cancel)
	defer s.setConnection(nil, nil)
	go func() {
		_, err := connection.Read(make([]byte, 1)) // The replica sends nothing.
		cancel(err)
	}()
	<-ctx.Done()
	return context.Cause(ctx)
}

func upgradeConnection(connection net.Conn) error {
	_ = connection.SetDeadline(time.Now().Add(upgradeTimeout)) // After Close, the write fails too.
	if _, err := io.WriteString(connection, "GET "+Path+" HTTP/1.1\r\nHost: edge\r\nConnection: Upgrade\r\nUpgrade: "+linkProtocol+"\r\n\r\n"); err != nil {
		return err
	}
	reply, err := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // The caller closes the connection.
	if err != nil {
		return err
	}
	if reply.StatusCode != http.StatusSwitchingProtocols {
		return fmt.Errorf("GET %s: status %s", Path, reply.Status)
	}
	return connection.SetDeadline(time.Time{})
}
