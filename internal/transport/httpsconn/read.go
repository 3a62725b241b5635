package httpsconn

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"unsafe"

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

// receiveRecords waits for one read.
func (c *Conn) receiveRecords() error {
	read := c.Conn.Read
	if c.socket != nil {
		read = c.peekSocket
	}
	c.readBuffer = slices.Grow(c.readBuffer, max(minReadLength, len(c.receiver.PartialRecord)+1))
	isFull, err := c.receiveInto(c.readBuffer[:cap(c.readBuffer)], read)
	if isFull && cap(c.readBuffer) < maxReadLength {
		c.readBuffer = make([]byte, 0, min(2*cap(c.readBuffer), maxReadLength))
	}
	return err
}

// receiveInto calls read once, with what buffer has beyond the receiver's PartialRecord. With a socket, read must only peek.
// The bytes leave the kernel once a checkpoint has them, which is usually that of their response.
func (c *Conn) receiveInto(buffer []byte, read func([]byte) (int, error)) (isFull bool, err error) {
	c.stateMutex.Lock()
	if c.peekedLength > 0 {
		err = c.saveInput()
	}
	if c.stateMutex.Unlock(); err != nil {
		return false, err
	}
	partialLength := copy(buffer, c.receiver.PartialRecord)
	length, err := read(buffer[partialLength:])
	if length == 0 {
		if errors.Is(err, io.EOF) && partialLength > 0 {
			return false, io.ErrUnexpectedEOF
		}
		return false, err
	}
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	if c.state.Offsets.Received += uint64(length); c.socket != nil {
		c.peekedLength = length
	}
	if c.openRecords(buffer[:partialLength+length]); c.savesEachRead || !c.needsInputSaved() {
		err = c.saveInput()
	}
	return partialLength+length == len(buffer), err
}

// openRecords requires stateMutex. stream starts with the receiver's PartialRecord, and is not retained.
func (c *Conn) openRecords(stream []byte) {
	partialRecord := c.receiver.PartialRecord[:0]
	c.state.Input, c.readErr = c.receiver.OpenRecords(c.state.Input, stream)
	if len(c.receiver.PartialRecord) == 0 || c.readErr != nil {
		c.receiver.PartialRecord = nil
	} else {
		c.receiver.PartialRecord = append(partialRecord, c.receiver.PartialRecord...)
	}
}

// needsInputSaved requires stateMutex. After an error, the socket gets ahead of the checkpoint, which prevents a continuation.
func (c *Conn) needsInputSaved() bool { return len(c.logs) > 0 && !c.isStreaming && c.readErr == nil }

// saveInput requires stateMutex. Its error is final.
func (c *Conn) saveInput() (err error) {
	if c.needsInputSaved() {
		err = c.saveCheckpoint(false)
	} else {
		err = c.discardPeeked()
	}
	if err != nil {
		c.readErr = err
	}
	return err
}

func (c *Conn) peekSocket(buffer []byte) (length int, err error) {
	var receiveErr error
	if err = c.socket.Read(func(descriptor uintptr) bool {
		length, receiveErr = receiveFrom(descriptor, buffer, unix.MSG_PEEK)
		return !errors.Is(receiveErr, unix.EAGAIN)
	}); err != nil {
		receiveErr = errors.Unwrap(err) // net/http expects the operation "read".
	}
	if receiveErr != nil && !errors.Is(receiveErr, io.EOF) {
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: receiveErr}
	}
	return length, receiveErr
}

// receiveFrom does not wait. Its error is io.EOF or a unix.Errno.
func receiveFrom(descriptor uintptr, buffer []byte, flags uintptr) (int, error) {
	length, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags|unix.MSG_DONTWAIT, 0, 0)
	switch {
	case errno != 0:
		return 0, errno
	case length == 0:
		return 0, io.EOF
	}
	return int(length), nil
}

// discardBuffer is only a length: with MSG_TRUNC, TCP writes nothing.
var discardBuffer [2 * maxReadLength]byte

// discardPeeked removes peekedLength bytes from the socket. It requires stateMutex.
func (c *Conn) discardPeeked() error {
	if c.peekedLength == 0 {
		return nil
	}
	if c.discardBytes == nil {
		c.discardBytes = func(descriptor uintptr) {
			length, _ := receiveFrom(descriptor, discardBuffer[:c.peekedLength], unix.MSG_TRUNC)
			c.peekedLength -= length
		}
	}
	if err := c.socket.Control(c.discardBytes); err != nil || c.peekedLength == 0 {
		return err
	}
	return io.ErrUnexpectedEOF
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
