package node

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawConnection reads and writes without announcing a system call to the Go scheduler. In an idle process
// each announcement wakes the runtime's monitor thread, which costs more than a heartbeat or a load report
// does. The socket is non-blocking, so the scheduler has nothing to do about it. See journal/idle-cost.md.
type rawConnection struct {
	net.Conn
	raw syscall.RawConn
}

// SyscallConn implements syscall.Conn.
func (c *rawConnection) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

func (c *rawConnection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	var length int
	var errno syscall.Errno
	err := c.raw.Read(func(descriptor uintptr) bool {
		length, errno = transferBytes(unix.SYS_READ, descriptor, buffer)
		return errno != unix.EAGAIN
	})
	if err = c.describeError("read", err, errno); err == nil && length == 0 {
		return 0, io.EOF
	}
	return length, err
}

func (c *rawConnection) Write(data []byte) (int, error) {
	var writtenLength int
	var errno syscall.Errno
	err := c.raw.Write(func(descriptor uintptr) bool {
		for errno = 0; errno == 0 && writtenLength < len(data); {
			var length int
			length, errno = transferBytes(unix.SYS_WRITE, descriptor, data[writtenLength:])
			writtenLength += length
		}
		return errno != unix.EAGAIN
	})
	return writtenLength, c.describeError("write", err, errno)
}

// describeError returns pollErr, or else errno in the form of package net.
func (c *rawConnection) describeError(operation string, pollErr error, errno syscall.Errno) error {
	if pollErr != nil || errno == 0 {
		return pollErr
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(operation, errno)}
}

func transferBytes(systemCall, descriptor uintptr, data []byte) (int, syscall.Errno) {
	for {
		length, _, errno := unix.RawSyscall(systemCall, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
		if errno != unix.EINTR {
			return max(int(length), 0), errno
		}
	}
}
