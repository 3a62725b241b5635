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

func (s *stream) Write(data []byte) (writtenLength int, err error) {
	var errno unix.Errno
	err = s.socket.Write(func(descriptor uintptr) bool {
		for errno = 0; writtenLength < len(data) && errno == 0; {
			var length uintptr
			rest := data[writtenLength:]
			if length, _, errno = unix.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)), unix.MSG_NOSIGNAL, 0, 0); errno == 0 {
				writtenLength += int(length)
			}
		}
		return errno != unix.EAGAIN
	})
	return writtenLength, s.convertError("write", err, errno)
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

// GetTCPInfo returns the zero value for a closed socket.
func GetTCPInfo(socket syscall.RawConn) (info unix.TCPInfo) {
	_ = socket.Control(func(descriptor uintptr) {
		length := uint32(unix.SizeofTCPInfo)
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&length)), 0)
	})
	return info
}

// NewListener returns a listener whose TCP connections read and write without notifying the scheduler.
func NewListener(listener net.Listener) net.Listener { return streamListener{listener} }

type streamListener struct{ net.Listener }

func (l streamListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if tcp, isSocket := connection.(*net.TCPConn); isSocket {
		socket, _ := tcp.SyscallConn() // It fails only for a nil connection.
		return &stream{Conn: connection, socket: socket}, nil
	}
	return connection, err
}
