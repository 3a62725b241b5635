package overload

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// NewListener passes each TCP connection through gate, and closes a refused one before
// its TLS handshake. Until then they wait in the kernel's backlog, at no cost.
func NewListener(listener net.Listener, gate *Gate) net.Listener {
	return gatedListener{listener, gate}
}

type gatedListener struct {
	net.Listener
	gate *Gate
}

func (l gatedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil || l.gate.Admit(time.Now().Add(-measureQueueDelay(connection))) {
			return connection, err
		}
		_ = connection.Close() // The refusal has no caller to report to.
	}
}

// measureQueueDelay returns the time since the client's last bytes arrived, which excludes its round trip, or 0 if that is unknown.
func measureQueueDelay(connection net.Conn) (delay time.Duration) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				delay = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return delay
}
