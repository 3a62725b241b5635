// Package process runs child processes that do not outlive their parent.
package process

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Process is a started child.
type Process struct {
	command *exec.Cmd
	done    chan struct{}
	waitErr error
}

// Start starts command in its own process group, so that a terminal's Ctrl-C reaches only the parent.
// The kernel kills the child when the parent exits for any reason. The caller must not call command.Wait.
func Start(command *exec.Cmd) (*Process, error) {
	return StartFromThread(command, func() error { return nil })
}

// StartFromThread is Start, but first calls prepareThread on the thread whose attributes the child inherits. That thread runs nothing else afterwards.
func StartFromThread(command *exec.Cmd, prepareThread func() error) (*Process, error) {
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.SysProcAttr.Setpgid = true
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	child := &Process{command: command, done: make(chan struct{})}
	startResult := make(chan error)
	// The parent-death signal fires when the creating thread exits, so hold that thread until the child has ended.
	RunOnOwnThread(func() {
		err := prepareThread()
		if err == nil {
			err = command.Start()
		}
		startResult <- err
		if err == nil {
			child.waitErr = command.Wait()
			close(child.done)
		}
	})
	if err := <-startResult; err != nil {
		return nil, fmt.Errorf("start %s: %w", command.Path, err)
	}
	return child, nil
}

// GetID returns the process ID.
func (p *Process) GetID() int { return p.command.Process.Pid }

// Done returns a channel that is closed when the process has exited.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait waits for the process to exit, and returns the result of exec.Cmd.Wait.
func (p *Process) Wait() error {
	<-p.done
	return p.waitErr
}

// PollUntilSuccess calls check, with interval between calls, until it returns nil.
// If the process exits or ctx ends first, it returns that cause with check's last error.
func (p *Process) PollUntilSuccess(ctx context.Context, interval time.Duration, check func() error) error {
	for {
		err := check()
		if err == nil {
			return nil
		}
		select {
		case <-time.After(interval):
		case <-p.done:
			return fmt.Errorf("%s ended with %v: %w", p.command.Path, p.command.ProcessState, err)
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		}
	}
}

// GetFinalCPUTime waits for the process to exit, and returns its user and system time.
func (p *Process) GetFinalCPUTime() time.Duration {
	<-p.done
	return p.command.ProcessState.UserTime() + p.command.ProcessState.SystemTime()
}

// Signal sends signal to the process. It is not an error if the process has exited.
func (p *Process) Signal(signal os.Signal) error {
	if err := p.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// Kill sends SIGKILL and waits for the process to exit.
func (p *Process) Kill() {
	_ = p.Signal(syscall.SIGKILL) // A parent may always signal its child.
	<-p.done
}

// Stop sends SIGTERM, and SIGKILL after timeout. It returns the result of Wait.
func (p *Process) Stop(timeout time.Duration) error {
	// SIGCONT lets a paused process handle SIGTERM.
	if err := errors.Join(p.Signal(syscall.SIGTERM), p.Signal(syscall.SIGCONT)); err != nil {
		return err
	}
	select {
	case <-p.done:
	case <-time.After(timeout):
		p.Kill()
	}
	return p.waitErr
}

// RunOnOwnThread starts function on a thread that ends with it, so that function may change the thread's attributes.
func RunOnOwnThread(function func()) {
	isLocked := make(chan struct{})
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != os.Getpid() {
			close(isLocked)
			function()
			return
		}
		// The main thread cannot end, and its attributes are those of /proc/self.
		RunOnOwnThread(function)
		runtime.UnlockOSThread()
		close(isLocked)
	}()
	<-isLocked
}
