package testbed

import (
	"context"
	"fmt"
	"net"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Enter calls function on a thread inside the namespace. Sockets that function
// opens stay in the namespace; goroutines that it starts are outside.
func (n *Namespace) Enter(function func() error) error {
	file, err := os.Open("/run/netns/" + n.Name)
	if err != nil {
		return err
	}
	defer file.Close()
	result := make(chan error)
	go func() {
		// The thread is never unlocked, so it ends with the goroutine instead of running other ones.
		runtime.LockOSThread()
		if err := unix.Setns(int(file.Fd()), unix.CLONE_NEWNET); err != nil {
			result <- fmt.Errorf("enter network namespace %s: %w", n.Name, err)
			return
		}
		result <- function()
	}()
	return <-result
}

// DialTCP connects to an IPv4 address from inside the namespace.
func (n *Namespace) DialTCP(ctx context.Context, dialer *net.Dialer, address string) (connection net.Conn, err error) {
	err = n.Enter(func() (err error) {
		connection, err = dialer.DialContext(ctx, "tcp4", address)
		return err
	})
	return connection, err
}
