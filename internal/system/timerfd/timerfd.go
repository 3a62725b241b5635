// Package timerfd provides timers that the kernel keeps. A Go timer in an idle process also wakes the
// runtime's monitor thread, at least twice. These wake only the poller. See journal/idle-cost.md.
package timerfd

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Timer is a descriptor that is readable from its deadline until the next SetDeadline.
type Timer struct {
	descriptor int
	file       *os.File
	connection syscall.RawConn
	// clockOrigin is the time at which CLOCK_MONOTONIC was 0, or slightly earlier.
	clockOrigin time.Time
	// slack is the process's timer slack, which the kernel does not apply to a descriptor.
	slack time.Duration
	// applySetting passes setting to the kernel. It is created once, so that SetDeadline does not allocate.
	setting      unix.ItimerSpec
	applySetting func(descriptor uintptr)
}

// New returns a Timer without a deadline.
func New() (*Timer, error) {
	clockOrigin, clockErr := measureClockOrigin(unix.ClockGettime)
	slack, slackErr := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err := errors.Join(clockErr, slackErr); err != nil {
		return nil, err
	}
	t := &Timer{clockOrigin: clockOrigin, slack: max(time.Duration(slack), 1)}
	var err error
	if t.descriptor, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK); err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t.file = os.NewFile(uintptr(t.descriptor), "timerfd")
	if t.connection, err = t.file.SyscallConn(); err != nil {
		return nil, errors.Join(err, t.file.Close())
	}
	t.applySetting = func(descriptor uintptr) {
		_ = unix.TimerfdSettime(int(descriptor), unix.TFD_TIMER_ABSTIME, &t.setting, nil) // It fails only for an invalid argument.
	}
	return t, nil
}

// measureClockOrigin returns the latest of several estimates. If the thread is preempted
// within one, that estimate is too early, and would delay every deadline by as much.
func measureClockOrigin(readClock func(clockID int32, reading *unix.Timespec) error) (origin time.Time, err error) {
	const estimateCount = 8
	for range estimateCount {
		var reading unix.Timespec
		now := time.Now()
		if err := readClock(unix.CLOCK_MONOTONIC, &reading); err != nil {
			return origin, err
		}
		if estimate := now.Add(-time.Duration(reading.Nano())); estimate.After(origin) {
			origin = estimate
		}
	}
	return origin, nil
}

// GetDescriptor returns the descriptor, for an epoll instance. It is valid until Close.
func (t *Timer) GetDescriptor() int { return t.descriptor }

// roundDeadline returns when the timer expires for deadline. That is the next multiple
// of the timer slack, so that the timers of all processes with that slack share interrupts.
func (t *Timer) roundDeadline(deadline time.Time) time.Time {
	return t.clockOrigin.Add(max(deadline.Sub(t.clockOrigin), 0).Truncate(t.slack) + t.slack)
}

// SetDeadline replaces the deadline. The zero deadline never passes. It fails only after Close.
func (t *Timer) SetDeadline(deadline time.Time) error {
	t.setting = unix.ItimerSpec{}
	if !deadline.IsZero() {
		t.setting.Value = unix.NsecToTimespec(int64(t.roundDeadline(deadline).Sub(t.clockOrigin)))
	}
	return t.connection.Control(t.applySetting)
}

// SleepUntil parks the goroutine until deadline. Close ends it with an error.
func (t *Timer) SleepUntil(deadline time.Time) error {
	if err := t.SetDeadline(deadline); err != nil {
		return err
	}
	return t.connection.Read(func(uintptr) bool { return time.Until(deadline) <= 0 })
}

// Close releases the descriptor. It may be called concurrently with the other methods.
func (t *Timer) Close() error { return t.file.Close() }
