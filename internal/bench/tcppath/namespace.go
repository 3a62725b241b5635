package tcppath

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const threadNamespacePath = "/proc/thread-self/ns/net"

// IsolateCommand makes command start in a new network namespace, where it must call StartLoopback.
// Unless this process may create one, command also gets a user namespace in which it may.
func IsolateCommand(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if !isAdministrator() {
		command.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
}

func isAdministrator() bool {
	const required = 1<<unix.CAP_SYS_ADMIN | 1<<unix.CAP_NET_ADMIN
	var sets [2]unix.CapUserData
	return unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]) == nil && sets[0].Effective&required == required
}

// StartLoopback brings up the loopback device of a new network namespace.
func StartLoopback() error {
	return netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}})
}

// namespace is the viewers' network namespace, in which every address of one prefix is local and every other is behind device.
type namespace struct {
	file, outerFile *os.File
	device          *device
}

func openNamespace(prefix netip.Prefix) (*namespace, error) {
	n := &namespace{}
	result := make(chan error)
	go func() {
		// The thread stays locked after a failure, so it ends with the goroutine.
		runtime.LockOSThread()
		err := n.configure(prefix)
		if err == nil {
			n.exitThread()
		}
		result <- err
	}()
	if err := <-result; err != nil {
		return nil, errors.Join(fmt.Errorf("create the viewers' network namespace: %w", err), n.close())
	}
	return n, nil
}

func (n *namespace) configure(prefix netip.Prefix) (err error) {
	if n.outerFile, err = os.Open(threadNamespacePath); err != nil {
		return err
	}
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	if n.file, err = os.Open(threadNamespacePath); err != nil {
		return err
	}
	if n.device, err = openDevice(netip.MustParsePrefix("0.0.0.0/0")); err != nil {
		return err
	}
	// A socket that is not bound belongs to the first viewer.
	if err := netlink.AddrAdd(n.device.link, &netlink.Addr{IPNet: convertPrefix(netip.PrefixFrom(prefix.Addr().Next(), 32))}); err != nil {
		return err
	}
	// The loopback device stays down, so that a node's loopback address is behind the device too.
	return netlink.RouteAdd(&netlink.Route{
		LinkIndex: n.device.link.Attrs().Index, Dst: convertPrefix(prefix), Type: unix.RTN_LOCAL, Table: unix.RT_TABLE_LOCAL, Scope: netlink.SCOPE_HOST,
	})
}

// enterThread moves the goroutine into the namespace until it calls exitThread.
func (n *namespace) enterThread() error {
	runtime.LockOSThread()
	if err := unix.Setns(int(n.file.Fd()), unix.CLONE_NEWNET); err != nil {
		runtime.UnlockOSThread()
		return os.NewSyscallError("setns", err)
	}
	return nil
}

func (n *namespace) exitThread() {
	if unix.Setns(int(n.outerFile.Fd()), unix.CLONE_NEWNET) == nil {
		runtime.UnlockOSThread()
	}
}

// dial holds its thread only until the socket exists.
func (n *namespace) dial(ctx context.Context, source netip.Addr, server netip.AddrPort) (net.Conn, error) {
	if err := n.enterThread(); err != nil {
		return nil, err
	}
	exitThread := sync.OnceFunc(n.exitThread)
	defer exitThread()
	dialer := net.Dialer{KeepAlive: -1, Control: func(string, string, syscall.RawConn) error {
		exitThread()
		return nil
	}}
	return dialer.DialTCP(ctx, "tcp4", netip.AddrPortFrom(source, 0), server)
}

func (n *namespace) callInside(function func() error) error {
	if err := n.enterThread(); err != nil {
		return err
	}
	defer n.exitThread()
	return function()
}

func (n *namespace) close() (err error) {
	if n.device != nil {
		err = n.device.close()
	}
	// Neither file was written, and one that was never opened is nil.
	_, _ = n.file.Close(), n.outerFile.Close()
	return err
}
