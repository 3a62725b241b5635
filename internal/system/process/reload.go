package process

import (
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
// The child does not inherit the ambient capabilities with which its parent moves service addresses.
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
	child, err = StartFromThread(command, func() error {
		for _, capability := range []uintptr{unix.CAP_NET_ADMIN, unix.CAP_NET_RAW} {
			_ = unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_LOWER, capability, 0, 0) // Lowering is always allowed.
		}
		return nil
	})
	return child, installed, err
}

// NotifyReload relays SIGHUP to signals, and tells a parent that has used StartReloadable.
func NotifyReload(signals chan<- os.Signal) {
	signal.Notify(signals, syscall.SIGHUP)
	if descriptor, err := strconv.Atoi(os.Getenv(reloadPipeVariable)); err == nil {
		_ = os.Unsetenv(reloadPipeVariable) // It cannot fail for a valid name.
		_ = syscall.Close(descriptor)       // After a failure, the parent's wait times out.
	}
}
