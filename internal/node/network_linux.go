package node

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// setWriteStallTimeout makes the kernel close a connection whose peer has neither acknowledged data nor
// opened its receive window for StallTimeout. Accepted sockets inherit the option from their listener.
func setWriteStallTimeout(_, _ string, connection syscall.RawConn) error {
	var optionErr error
	controlErr := connection.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(StallTimeout.Milliseconds()))
	})
	return errors.Join(controlErr, optionErr)
}
