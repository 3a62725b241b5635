package process

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// reloadPipeVariable names the inherited file descriptor that a child closes once it handles SIGHUP.
	reloadPipeVariable = "SPILLWAY_RELOAD_PIPE"
	// reloadHandlerTimeout ends the wait for an executable of an earlier version, which never closes it.
	reloadHandlerTimeout = 10 * time.Second
)

// StartReloadable is Start for a child that calls NotifyReload. SIGHUP would kill the child until handlerInstalled is closed.
// The child does not inherit the capabilities with which its parent moves service addresses.
func StartReloadable(command *exec.Cmd) (child *Process, handlerInstalled <-chan struct{}, err error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	defer writer.Close()
	command.ExtraFiles = append(command.ExtraFiles, writer)
	command.Env = append(command.Environ(), reloadPipeVariable+"="+strconv.Itoa(syscall.Stderr+len(command.ExtraFiles)))
	installed := make(chan struct{})
	go func() {
		defer close(installed)
		defer reader.Close()
		_ = reader.SetReadDeadline(time.Now().Add(reloadHandlerTimeout)) // Pipes support deadlines.
		_, _ = reader.Read(make([]byte, 1))                              // It ends with EOF or the deadline.
	}()
	child, err = StartFromThread(command, dropNetworkCapabilities)
	return child, installed, err
}

// dropNetworkCapabilities removes CAP_NET_ADMIN and CAP_NET_RAW from the calling thread and its children, unless the user is root.
func dropNetworkCapabilities() error {
	const mask = 1<<unix.CAP_NET_ADMIN | 1<<unix.CAP_NET_RAW
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var sets [2]unix.CapUserData
	_ = unix.Capget(&header, &sets[0]) // After a failure, the sets are empty.
	if os.Geteuid() == 0 || sets[0].Permitted&mask == 0 {
		return nil
	}
	// The kernel lowers the ambient set with these. Without PR_SET_NO_NEW_PRIVS, an executable's file capabilities would restore them.
	sets[0].Effective &^= mask
	sets[0].Permitted &^= mask
	sets[0].Inheritable &^= mask
	return errors.Join(os.NewSyscallError("capset", unix.Capset(&header, &sets[0])), os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)))
}

// NotifyReload relays SIGHUP to signals, and tells a parent that has used StartReloadable.
func NotifyReload(signals chan<- os.Signal) {
	signal.Notify(signals, syscall.SIGHUP)
	if descriptor, err := strconv.Atoi(os.Getenv(reloadPipeVariable)); err == nil {
		_ = os.Unsetenv(reloadPipeVariable) // It cannot fail for a valid name.
		RunOnOwnThread(func() {
			// The kernel clears the parent-death signal when it runs an executable with file capabilities. The setting ends with its thread.
			_ = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0) // It cannot fail for a valid signal.
			_ = syscall.Close(descriptor)                                         // After a failure, the parent's wait times out.
			select {}
		})
	}
}
