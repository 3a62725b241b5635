// Package rawsocket transfers the messages of a non-blocking socket without notifying the Go scheduler. In a process that
// is mostly idle, each ordinary system call wakes the runtime's monitor thread several times. See journal/idle-cost.md.
package rawsocket

import (
	"cmp"
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"strconv"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRawReadCount consecutive reads without a wait bypass the scheduler. The next one wakes the
// monitor thread, because nothing else would preempt the reader in a flood, or poll other sockets.
const maxRawReadCount = 16

// Message describes the data that Reader.ReadMessage has received.
type Message struct {
	Length, ControlLength int
	// Source is invalid unless the socket is an IP socket. Its zone is an interface index.
	Source netip.AddrPort
}

// Reader is not safe for concurrent use.
type Reader struct {
	socket    syscall.RawConn
	readCount int
}

// NewReader returns a Reader of socket, which must not be nil.
func NewReader(socket syscall.Conn) *Reader {
	raw, _ := socket.SyscallConn() // It fails only for a nil socket.
	return &Reader{socket: raw}
}

// ReadMessage waits for one message. control may be nil. The error is net.ErrClosed once the socket is closed.
func (r *Reader) ReadMessage(data, control []byte) (Message, error) {
	var source unix.RawSockaddrInet6
	header := newHeader(data, unsafe.Pointer(&source), unix.SizeofSockaddrInet6)
	header.Control = unsafe.SliceData(control)
	header.SetControllen(len(control))
	var length, flags uintptr
	if control != nil {
		flags = unix.MSG_CMSG_CLOEXEC // A packet socket refuses it.
	}
	var errno unix.Errno
	if r.socket.Read(func(descriptor uintptr) bool {
		if r.readCount++; r.readCount <= maxRawReadCount {
			length, _, errno = unix.RawSyscall(unix.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(header)), flags)
		} else {
			length, _, errno = unix.Syscall(unix.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(header)), flags)
		}
		if errno == unix.EAGAIN {
			r.readCount = 0
		}
		return errno != unix.EAGAIN
	}) != nil {
		return Message{}, net.ErrClosed
	}
	if errno != 0 {
		return Message{}, os.NewSyscallError("recvmsg", errno)
	}
	message := Message{Length: int(length), ControlLength: int(header.Controllen)}
	switch port := binary.BigEndian.Uint16(getPortBytes(&source)); source.Family {
	case unix.AF_INET:
		message.Source = netip.AddrPortFrom(netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(&source)).Addr), port)
	case unix.AF_INET6:
		address := netip.AddrFrom16(source.Addr).Unmap()
		if source.Scope_id != 0 {
			address = address.WithZone(strconv.Itoa(int(source.Scope_id)))
		}
		message.Source = netip.AddrPortFrom(address, port)
	}
	return message, nil
}

// TrySend sends data unless the socket's buffer is full. destination is the zero value for a connected socket.
func TrySend(socket syscall.Conn, data []byte, destination netip.AddrPort) (isSent bool) {
	name := unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: destination.Addr().As16(), Scope_id: findScopeID(destination.Addr().Zone())}
	binary.BigEndian.PutUint16(getPortBytes(&name), destination.Port())
	if address := destination.Addr().Unmap(); address.Is4() {
		// An IPv6 socket that serves both families accepts this form too.
		name.Family, (*unix.RawSockaddrInet4)(unsafe.Pointer(&name)).Addr = unix.AF_INET, address.As4()
	}
	header := newHeader(data, nil, 0)
	if destination.IsValid() {
		header = newHeader(data, unsafe.Pointer(&name), unix.SizeofSockaddrInet6)
	}
	raw, _ := socket.SyscallConn()             // It fails only for a nil socket.
	_ = raw.Control(func(descriptor uintptr) { // A closed socket gives false.
		_, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(header)), unix.MSG_NOSIGNAL)
		isSent = errno == 0
	})
	return isSent
}

// findScopeID returns the index of the interface that zone names or numbers, or 0.
func findScopeID(zone string) uint32 {
	index, err := strconv.Atoi(cmp.Or(zone, "0"))
	if err != nil {
		if device, err := net.InterfaceByName(zone); err == nil {
			index = device.Index
		}
	}
	return uint32(index)
}

func newHeader(data []byte, name unsafe.Pointer, nameLength uint32) *unix.Msghdr {
	header := &unix.Msghdr{Name: (*byte)(name), Namelen: nameLength, Iov: &unix.Iovec{Base: unsafe.SliceData(data)}}
	header.Iov.SetLen(len(data))
	header.SetIovlen(1)
	return header
}

// getPortBytes returns the port, which has the same offset in both families.
func getPortBytes(name *unix.RawSockaddrInet6) []byte {
	return (*[2]byte)(unsafe.Pointer(&name.Port))[:]
}
