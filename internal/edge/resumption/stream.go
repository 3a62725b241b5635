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
	// streamProtocol is the Upgrade header of a connection that carries frames to a replica.
	streamProtocol = "spillway-responses/1"
	// maxPendingLength bounds the frames that wait for a slow replica. Later ones are dropped.
	maxPendingLength = 1 << 20
	// streamTimeout without progress ends a stream.
	streamTimeout     = 5 * time.Second
	reconnectInterval = 250 * time.Millisecond
)

// stream sends frames to one replica. Its methods are safe for concurrent use.
type stream struct {
	cancel context.CancelFunc
	// batches has the channel that the writer closes once the pending frames are in the kernel.
	batches chan chan struct{}

	mutex                  sync.Mutex
	pending                []byte
	isConnected, isWriting bool
}

// startStream connects with dial until ctx ends or stream.cancel is called.
func startStream(ctx context.Context, dial func(context.Context) (net.Conn, error), reportError func(error)) *stream {
	ctx, cancel := context.WithCancel(ctx)
	s := &stream{cancel: cancel, batches: make(chan chan struct{}, 1)}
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

// addFrame never blocks. written, unless it is nil, is closed once frame is in the kernel.
// It is nil while an earlier write is in progress, so that a replica that stops reading delays only one response.
func (s *stream) addFrame(frame []byte) (written <-chan struct{}, isAccepted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isConnected || len(s.pending)+len(frame) > maxPendingLength {
		return nil, false
	}
	if s.pending = append(s.pending, frame...); s.isWriting {
		return nil, true
	}
	batch := make(chan struct{})
	s.isWriting = true
	s.batches <- batch
	return batch, true
}

// takePending exchanges the pending frames for the empty buffer.
func (s *stream) takePending(buffer []byte) (frames []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	frames, s.pending, s.isWriting = s.pending, buffer[:0], len(s.pending) > 0
	return frames
}

func (s *stream) setConnected(isConnected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isConnected, s.isWriting, s.pending = isConnected, false, nil
	if len(s.batches) > 0 {
		close(<-s.batches)
	}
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
	for buffer := []byte(nil); ; {
		select {
		case batch := <-s.batches:
			if buffer, err = s.writePending(connection, buffer, batch); err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// writePending closes batch after its first write, and continues until nothing is pending. It returns a buffer for the next call.
func (s *stream) writePending(connection net.Conn, buffer []byte, batch chan struct{}) (_ []byte, err error) {
	for buffer = s.takePending(buffer); len(buffer) > 0 && err == nil; buffer = s.takePending(buffer) {
		_ = connection.SetWriteDeadline(time.Now().Add(streamTimeout)) // After Close, the write fails too.
		if _, err = connection.Write(buffer); batch != nil {
			close(batch)
			batch = nil
		}
	}
	return buffer, err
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
