package httpsconn

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// A connection's buffer starts with room for a request, and doubles whenever a read fills it.
const minReadLength, maxReadLength = 2 << 10, 32 << 10

func (c *Conn) Read(buffer []byte) (int, error) {
	if err := c.establish(); err != nil || len(buffer) == 0 {
		return 0, err
	}
	if c.handshake.Fallback != nil {
		return c.handshake.Fallback.Read(buffer)
	}
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	for {
		if length, err := c.takeInput(buffer); length > 0 || err != nil {
			return length, err
		}
		if err := c.receiveRecords(); err != nil {
			return 0, err
		}
	}
}

func (c *Conn) takeInput(buffer []byte) (int, error) {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	length := copy(buffer, c.state.Input[c.readOffset:])
	if c.readOffset += length; len(c.logs) == 0 && c.readOffset == len(c.state.Input) {
		c.state.Input, c.readOffset = c.state.Input[:0], 0
	}
	if length > 0 {
		return length, nil
	}
	return 0, c.readErr
}

// receiveRecords reads once. With a socket, the bytes leave the kernel only after a checkpoint has them.
func (c *Conn) receiveRecords() error {
	spare := c.readBuffer[len(c.readBuffer):cap(c.readBuffer)]
	read := c.Conn.Read
	if c.socket != nil {
		read = c.peekSocket
	}
	length, err := read(spare)
	if length == 0 {
		if errors.Is(err, io.EOF) && len(c.readBuffer) > 0 {
			return io.ErrUnexpectedEOF
		}
		return err
	}
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	c.state.Offsets.Received += uint64(length)
	if err = c.openRecords(c.readBuffer[:len(c.readBuffer)+length]); err == nil && c.socket != nil {
		err = c.discardReceived(spare[:length])
	}
	if err != nil {
		c.readErr = err
	}
	return err
}

// openRecords requires stateMutex. stream starts with the receiver's PartialRecord.
func (c *Conn) openRecords(stream []byte) error {
	c.state.Input, c.readErr = c.receiver.OpenRecords(c.state.Input, stream)
	capacity := max(cap(c.readBuffer), minReadLength, len(c.receiver.PartialRecord)+1)
	if len(stream) == capacity {
		capacity = max(capacity, min(2*capacity, maxReadLength))
	}
	c.readBuffer = append(slices.Grow(c.readBuffer[:0], capacity), c.receiver.PartialRecord...)
	c.receiver.PartialRecord = c.readBuffer
	// After an error, the socket is ahead of the checkpoint, which prevents a continuation.
	if len(c.logs) == 0 || c.isStreaming || c.readErr != nil {
		return nil
	}
	return c.saveCheckpoint(false)
}

func (c *Conn) peekSocket(buffer []byte) (length int, err error) {
	var receiveErr error
	err = c.socket.Read(func(descriptor uintptr) bool {
		length, _, receiveErr = unix.Recvfrom(int(descriptor), buffer, unix.MSG_PEEK)
		return !errors.Is(receiveErr, unix.EAGAIN)
	})
	switch {
	case err != nil:
		err = errors.Unwrap(err) // net/http expects the operation "read".
	case receiveErr != nil:
		err = os.NewSyscallError("recvfrom", receiveErr)
	case length == 0:
		return 0, io.EOF
	default:
		return length, nil
	}
	return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

// discardReceived removes len(buffer) bytes that the socket has already received. It does not write to buffer.
func (c *Conn) discardReceived(buffer []byte) error {
	length := 0
	if err := c.socket.Control(func(descriptor uintptr) { length, _, _ = unix.Recvfrom(int(descriptor), buffer, unix.MSG_TRUNC) }); err != nil {
		return err
	}
	if length != len(buffer) {
		return io.ErrUnexpectedEOF
	}
	return nil
}

// removeRequest removes the first request, which has no body, from the checkpoint. It requires stateMutex.
func (c *Conn) removeRequest() {
	requests := bytes.TrimLeft(c.state.Input[:c.readOffset], "\r\n") // net/http skips these after a POST.
	length := c.readOffset - len(requests)
	for line := range bytes.Lines(requests) {
		if length += len(line); string(line) == "\r\n" || string(line) == "\n" {
			break
		}
	}
	c.state.Input, c.readOffset = slices.Delete(c.state.Input, 0, length), c.readOffset-length
}
