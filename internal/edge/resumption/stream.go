package resumption

import (
	"bufio"
	"cmp"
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
	// streamProtocol is the Upgrade header of a connection that carries frames to a replica.
	streamProtocol = "spillway-responses/1"
	// maxPendingLength bounds the frames that wait for a slow replica. Later ones are dropped.
	maxPendingLength = 1 << 20
	// minWriteInterval lets the responses of a burst share a write. A frame for which no response waits is written within maxFrameDelay.
	minWriteInterval, maxFrameDelay = 2 * time.Millisecond, 100 * time.Millisecond
	// streamTimeout without progress ends a stream.
	streamTimeout     = 5 * time.Second
	reconnectInterval = 250 * time.Millisecond
)

// stream sends frames to one replica. Its methods are safe for concurrent use.
type stream struct {
	cancel func()
	// changes has an element if pending or batch may have been set.
	changes chan struct{}

	mutex       sync.Mutex
	isConnected bool
	pending     []byte
	// batch is nil unless a response waits for pending.
	batch chan struct{}
	// writeTime is the start of the write in progress, or zero.
	writeTime time.Time
}

// startStream connects with dial until ctx ends or stream.cancel is called.
func startStream(ctx context.Context, dial func(context.Context) (net.Conn, error), reportError func(error)) *stream {
	ctx, cancel := context.WithCancel(ctx)
	s := &stream{cancel: cancel, changes: make(chan struct{}, 1)}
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

// addFrame never blocks. With isUrgent, written is closed once frame is in the kernel. It is nil if the replica has stopped reading.
func (s *stream) addFrame(frame []byte, isUrgent bool) (written <-chan struct{}, isAccepted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isConnected || len(s.pending)+len(frame) > maxPendingLength {
		return nil, false
	}
	isUrgent = isUrgent && (s.writeTime.IsZero() || time.Since(s.writeTime) < maxCopyDelay)
	if len(s.pending) == 0 || isUrgent && s.batch == nil {
		select {
		case s.changes <- struct{}{}:
		default:
		}
	}
	if s.pending = append(s.pending, frame...); !isUrgent {
		return nil, true
	}
	if s.batch == nil {
		s.batch = make(chan struct{})
	}
	return s.batch, true
}

func (s *stream) setConnected(isConnected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch != nil {
		close(s.batch)
	}
	s.isConnected, s.pending, s.batch = isConnected, nil, nil
}

func (s *stream) runConnection(ctx context.Context, dial func(context.Context) (net.Conn, error)) error {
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
	go func() {
		_, err := connection.Read(make([]byte, 1)) // The replica sends nothing.
		cancel(err)
	}()
	s.setConnected(true)
	defer s.setConnected(false)
	for buffer := []byte(nil); err == nil && s.waitForFrames(ctx); {
		startTime := time.Now()
		buffer, err = s.writePending(connection, buffer)
		_ = wait.Sleep(ctx, minWriteInterval-time.Since(startTime)) // The next write fails after the end of ctx.
	}
	return cmp.Or(err, context.Cause(ctx))
}

// waitForFrames returns once a frame is urgent or has waited for maxFrameDelay, and false at the end of ctx.
func (s *stream) waitForFrames(ctx context.Context) bool {
	var timeout <-chan time.Time
	for {
		s.mutex.Lock()
		isUrgent, isPending := s.batch != nil, len(s.pending) > 0
		if s.mutex.Unlock(); isUrgent {
			return true
		}
		if isPending && timeout == nil {
			timeout = time.After(maxFrameDelay)
		}
		select {
		case <-s.changes:
		case <-timeout:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

// writePending exchanges the pending frames for buffer, and returns them.
func (s *stream) writePending(connection net.Conn, buffer []byte) ([]byte, error) {
	s.mutex.Lock()
	frames, batch := s.pending, s.batch
	s.pending, s.batch, s.writeTime = buffer[:0], nil, time.Now()
	s.mutex.Unlock()
	_ = connection.SetWriteDeadline(time.Now().Add(streamTimeout)) // After Close, the write fails too.
	_, err := connection.Write(frames)
	s.mutex.Lock()
	s.writeTime = time.Time{}
	if s.mutex.Unlock(); batch != nil {
		close(batch)
	}
	return frames, err
}

func upgradeConnection(connection net.Conn) error {
	_ = connection.SetDeadline(time.Now().Add(streamTimeout)) // After Close, the write fails too.
	if _, err := io.WriteString(connection, "GET "+Path+" HTTP/1.1\r\nHost: edge\r\nConnection: Upgrade\r\nUpgrade: "+streamProtocol+"\r\n\r\n"); err != nil {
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
