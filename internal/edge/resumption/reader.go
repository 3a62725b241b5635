package resumption

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/transport/connlimit"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
)

const (
	// maxUnreadLength bytes of frames collect in the kernel, where they are as safe, before they wake the replica.
	maxUnreadLength = 64 << 10
	// A drain tests each drainPollInterval whether it is complete, and a lookup waits drainTimeout for that.
	drainPollInterval, drainTimeout = time.Millisecond, 100 * time.Millisecond
)

// linkReader is the replica's end of a link. It has no deadline between drains, because TCP's keep-alive detects a dead sender.
type linkReader struct {
	net.Conn
	// socket is nil if Conn is not above one.
	socket syscall.RawConn

	mutex sync.Mutex
	// drained is nil unless a drain is in progress.
	drained chan struct{}
}

func (t table) serveLink(writer http.ResponseWriter, request *http.Request) {
	httpcall.ServeUpgrade(writer, request, linkProtocol, func(connection net.Conn, input *bufio.Reader) {
		t.readLink(request, connection, input)
	})
}

func (t table) readLink(request *http.Request, connection net.Conn, input *bufio.Reader) {
	reader := &linkReader{Conn: connection}
	if transport, isLimited := httpsconn.GetConnection(request).(*connlimit.Conn); isLimited {
		reader.socket = transport.GetSocket()
	}
	reader.controlSocket(func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, maxUnreadLength)
	})
	reader.endDrain()
	t.readers.Store(reader, nil)
	defer t.readers.Delete(reader)
	defer reader.endDrain()
	buffered, _ := input.Peek(input.Buffered())                        // It cannot fail for that length.
	_ = t.addFrames(io.MultiReader(bytes.NewReader(buffered), reader)) // The sender connects again after any error.
}

// drainLinks adds the frames that have arrived to the table.
func (t table) drainLinks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	var drains []<-chan struct{}
	for reader := range t.readers.Range {
		drains = append(drains, reader.(*linkReader).beginDrain())
	}
	for _, drained := range drains {
		select {
		case <-drained:
		case <-ctx.Done():
		}
	}
}

// The remaining methods ignore the errors of a closed connection, which Read reports.

func (r *linkReader) controlSocket(control func(descriptor int)) {
	if r.socket != nil {
		_ = r.socket.Control(func(descriptor uintptr) { control(int(descriptor)) })
	}
}

func (r *linkReader) beginDrain() <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.drained == nil {
		r.drained = make(chan struct{})
		_ = r.SetReadDeadline(time.Now())
	}
	return r.drained
}

func (r *linkReader) endDrain() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _ = r.SetReadDeadline(time.Time{}); r.drained != nil {
		close(r.drained)
		r.drained = nil
	}
}

// Read takes a timeout as a request to read below the low-water mark. TLS returns what it has buffered before it times out.
func (r *linkReader) Read(buffer []byte) (int, error) {
	for {
		length, err := r.Conn.Read(buffer)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return length, err
		}
		unreadLength := 0
		r.controlSocket(func(descriptor int) { unreadLength, _ = unix.IoctlGetInt(descriptor, unix.SIOCINQ) })
		if unreadLength == 0 {
			r.endDrain()
		} else {
			_ = r.SetReadDeadline(time.Now().Add(drainPollInterval))
		}
	}
}
