package pacing

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// TLSOverheadFactor covers the TLS, TCP and IP headers of 1500-byte packets.
const TLSOverheadFactor = 1.04

// LimitUnsentLength makes a TCP socket writable only while under half of length is unsent. The kernel sends those bytes unpaced.
func LimitUnsentLength(socket syscall.RawConn, length int) {
	_ = socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, length) // viewerhttp.Listen logs a lack of support.
	})
}

// WaitUntilWritable is stricter than a blocking write, which the kernel accepts while the last 64 KiB buffer of the queue is not full.
func WaitUntilWritable(socket syscall.RawConn) error {
	return socket.Write(func(descriptor uintptr) bool {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0)
		return readyCount != 0
	})
}
