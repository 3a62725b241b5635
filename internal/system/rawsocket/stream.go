package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// stream is a TCP connection whose reads and writes do not notify the scheduler.
type stream struct {
	net.Conn
	socket syscall.RawConn
	// readCount is guarded by the socket's read lock.
	readCount int
}

func (s *stream) Read(buffer []byte) (int, error) {
	var length uintptr
	var errno unix.Errno
	err := s.socket.Read(func(descriptor uintptr) bool {
		if s.readCount++; s.readCount <= maxRawReadCount {
			length, _, errno = unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		} else {
			length, _, errno = unix.Syscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		}
		if errno == unix.EAGAIN {
			s.readCount = 0
		}
		return errno != unix.EAGAIN
	})
	if err = s.convertError("read", err, errno); err != nil {
		return 0, err
	} else if length == 0 && len(buffer) > 0 {
		return 0, io.EOF
	}
	return int(length), nil
}

func (s *stream) Write(data []byte) (int, error) {
	writtenLength, err := WriteBursts(s.socket, data, 0, 0)
	if errno, isFailed := errors.AsType[unix.Errno](err); isFailed {
		return writtenLength, s.convertError("write", nil, errno)
	}
	return writtenLength, s.convertError("write", err, 0)
}

// convertError returns the error that a net.TCPConn would have.
func (s *stream) convertError(operation string, pollErr error, errno unix.Errno) error {
	if rawErr, isFailed := errors.AsType[*net.OpError](pollErr); isFailed {
		rawErr.Op = operation
		return rawErr
	} else if errno != 0 {
		return &net.OpError{Op: operation, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError(operation, errno)}
	}
	return pollErr
}

// SyscallConn implements syscall.Conn.
func (s *stream) SyscallConn() (syscall.RawConn, error) { return s.socket, nil }

// NewListener returns a listener whose TCP connections read and write without notifying the scheduler.
func NewListener(listener net.Listener) net.Listener { return streamListener{listener} }

type streamListener struct{ net.Listener }

func (l streamListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return NewStream(connection), err
}

// DuplicateConnection is net.FileConn, but fails for a connection that its peer has reset. The RemoteAddr of that would be nil.
func DuplicateConnection(file *os.File) (net.Conn, error) {
	connection, err := net.FileConn(file)
	if err == nil && connection.RemoteAddr() == nil {
		return nil, errors.Join(unix.ENOTCONN, connection.Close())
	}
	return connection, err
}

// NewStream makes a TCP connection read and write without notifying the scheduler. It returns any other connection unchanged.
func NewStream(connection net.Conn) net.Conn {
	if tcp, isSocket := connection.(*net.TCPConn); isSocket {
		socket, _ := tcp.SyscallConn() // It fails only for a nil connection.
		return &stream{Conn: connection, socket: socket}
	}
	return connection
}
