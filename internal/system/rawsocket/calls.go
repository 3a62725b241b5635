package rawsocket

import (
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxBurstCount messages go to the kernel in one system call.
const maxBurstCount = 32

// call holds the arguments and results of one function of this file. A closure that is passed to a syscall.RawConn
// escapes with all that it captures, so these are bound once, and a call allocates nothing.
type call struct {
	readInfo, writeOption         func(descriptor uintptr)
	pollForWriting, sendRemainder func(descriptor uintptr) (isDone bool)

	level, name int
	value       []byte
	number      int32

	data                    []byte
	burstLength, openLength int
	errno                   unix.Errno

	info unix.TCPInfo
}

// burstMessage is struct mmsghdr.
type burstMessage struct {
	header     unix.Msghdr
	sentLength uint32
}

var calls = sync.Pool{New: func() any {
	c := &call{}
	c.readInfo = func(descriptor uintptr) {
		length := uint32(unix.SizeofTCPInfo)
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&c.info)), uintptr(unsafe.Pointer(&length)), 0)
	}
	c.writeOption = func(descriptor uintptr) {
		_, _, c.errno = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, uintptr(c.level), uintptr(c.name), uintptr(unsafe.Pointer(unsafe.SliceData(c.value))), uintptr(len(c.value)), 0)
	}
	c.pollForWriting = func(descriptor uintptr) bool {
		request, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLOUT}, unix.Timespec{}
		for {
			if readyCount, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0); errno != unix.EINTR {
				return readyCount != 0
			}
		}
	}
	c.sendRemainder = c.sendUntilBlocked
	return c
}}

// GetTCPInfo returns the zero value for a closed socket.
func GetTCPInfo(socket syscall.RawConn) unix.TCPInfo {
	c := calls.Get().(*call)
	defer calls.Put(c)
	if socket.Control(c.readInfo) != nil {
		return unix.TCPInfo{}
	}
	return c.info // An older kernel never writes the fields that it lacks.
}

// SetOption reports whether the kernel has accepted an option of type int.
func SetOption(socket syscall.RawConn, level, name, value int) (isSet bool) {
	c := calls.Get().(*call)
	defer calls.Put(c)
	c.number = int32(value)
	return c.setOption(socket, level, name, unsafe.Slice((*byte)(unsafe.Pointer(&c.number)), unsafe.Sizeof(c.number)))
}

// SetCongestionControl reports whether the kernel has accepted algorithm.
func SetCongestionControl(socket syscall.RawConn, algorithm string) (isSet bool) {
	c := calls.Get().(*call)
	defer calls.Put(c)
	return c.setOption(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, unsafe.Slice(unsafe.StringData(algorithm), len(algorithm)))
}

func (c *call) setOption(socket syscall.RawConn, level, name int, value []byte) bool {
	c.level, c.name, c.value = level, name, value
	return socket.Control(c.writeOption) == nil && c.errno == 0
}

// WaitUntilWritable is stricter than a blocking write, which the kernel accepts while the last 64 KiB buffer of the queue is not full.
func WaitUntilWritable(socket syscall.RawConn) error {
	c := calls.Get().(*call)
	defer calls.Put(c)
	return socket.Write(c.pollForWriting)
}

// WriteBursts writes data to a TCP socket. Unless burstLength is 0, it ends each burst with MSG_EOR, across
// which the kernel joins no buffers. The first burst already has openLength bytes, which must be under burstLength.
func WriteBursts(socket syscall.RawConn, data []byte, burstLength, openLength int) (writtenLength int, err error) {
	c := calls.Get().(*call)
	defer calls.Put(c)
	c.data, c.burstLength, c.openLength, c.errno = data, burstLength, openLength, 0
	if err = socket.Write(c.sendRemainder); err == nil && c.errno != 0 {
		err = os.NewSyscallError("write", c.errno)
	}
	writtenLength, c.data = len(data)-len(c.data), nil
	return writtenLength, err
}

func (c *call) sendUntilBlocked(descriptor uintptr) (isDone bool) {
	for c.errno = 0; len(c.data) > 0 && (c.errno == 0 || c.errno == unix.EINTR); {
		var length uintptr
		if c.burstLength > 0 {
			length, c.errno = c.sendMessages(descriptor)
			c.openLength = (c.openLength + int(length)) % c.burstLength
		} else if length, _, c.errno = unix.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(&c.data[0])), uintptr(len(c.data)), unix.MSG_NOSIGNAL, 0, 0); c.errno != 0 {
			length = 0
		}
		c.data = c.data[length:]
	}
	return c.errno != unix.EAGAIN
}

// messageBatch is not on the stack, where it would make that of each connection's goroutine grow.
type messageBatch struct {
	messages [maxBurstCount]burstMessage
	vectors  [maxBurstCount]unix.Iovec
}

var messageBatches = sync.Pool{New: func() any { return new(messageBatch) }}

// sendMessages relies on the kernel to stop after a message that it has taken only in part.
func (c *call) sendMessages(descriptor uintptr) (sentLength uintptr, errno unix.Errno) {
	batch := messageBatches.Get().(*messageBatch)
	defer messageBatches.Put(batch)
	count := 0
	for rest, missingLength := c.data, c.burstLength-c.openLength; len(rest) > 0 && count < maxBurstCount; count, missingLength = count+1, c.burstLength {
		length, header := min(missingLength, len(rest)), unix.Msghdr{Iov: &batch.vectors[count]}
		if length == missingLength {
			header.Flags = unix.MSG_EOR
		}
		header.SetIovlen(1)
		header.Iov.Base = &rest[0]
		header.Iov.SetLen(length)
		batch.messages[count].header, rest = header, rest[length:]
	}
	sentCount, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, descriptor, uintptr(unsafe.Pointer(&batch.messages)), uintptr(count), unix.MSG_NOSIGNAL, 0, 0)
	if clear(batch.vectors[:count]); errno != 0 {
		return 0, errno
	}
	for index := range sentCount {
		sentLength += uintptr(batch.messages[index].sentLength)
	}
	return sentLength, 0
}
