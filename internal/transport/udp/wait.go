package udp

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/timerfd"
)

// waiter parks a goroutine until a socket is readable, without occupying a
// thread. Go's poller watches a private epoll instance, which in turn watches
// the socket only for the duration of Wait.
type waiter struct {
	descriptor int
	file       *os.File
	connection syscall.RawConn
	// timer is nil unless UseKernelTimer was called.
	timer *timerfd.Timer
	// isRegistered is set from a Wait until a sleep. Each datagram sent or received costs a callback meanwhile.
	isRegistered bool
	// interruptFlag is 1 from an Interrupt until a wait ends.
	interruptFlag atomic.Uint32

	// These describe the current wait. checkWait is isWaitOver, bound once so that a wait does not allocate.
	deadline                  time.Time
	watchesSocket, isReadable bool
	checkWait                 func(descriptor uintptr) bool
}

// timerEventID tells the timer's epoll event from the socket's, which has 0.
const timerEventID = 1

func newWaiter() (*waiter, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// os.NewFile registers only non-blocking descriptors with the poller.
	nonblockError := unix.SetNonblock(descriptor, true)
	file := os.NewFile(uintptr(descriptor), "epoll")
	connection, connectionError := file.SyscallConn()
	if err := errors.Join(nonblockError, connectionError); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	w := &waiter{descriptor: descriptor, file: file, connection: connection}
	w.checkWait = w.isWaitOver
	return w, nil
}

func (w *waiter) close() error {
	if w.timer == nil {
		return w.file.Close()
	}
	return errors.Join(w.file.Close(), w.timer.Close())
}

// UseKernelTimer makes the deadlines of Wait and Sleep cheaper for a process that is often idle. The runtime's
// monitor thread then stays asleep, and preempts no goroutine until a Go timer or a system call wakes it.
// Call it once, before the first wait.
func (s *Socket) UseKernelTimer() (err error) {
	if s.waiter.timer, err = timerfd.New(); err != nil {
		return err
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: timerEventID}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.waiter.descriptor, unix.EPOLL_CTL_ADD, s.waiter.timer.GetDescriptor(), &event))
}

// Wait returns when a datagram is in either receive queue, when deadline passes, or when
// Interrupt is called. The zero deadline never passes. Without UseKernelTimer, a
// deadline may be up to 1 ms late in an idle process. The only error is net.ErrClosed.
func (s *Socket) Wait(deadline time.Time) error {
	s.watchEvents(unix.EPOLLIN | unix.EPOLLONESHOT)
	isReadable, err := s.waiter.parkUntil(deadline, true)
	if !isReadable {
		s.watchEvents(0)
	}
	return err
}

// Sleep is like Wait, but arriving datagrams neither end it nor wake a thread.
func (s *Socket) Sleep(deadline time.Time) error {
	s.unregisterSocket()
	_, err := s.waiter.parkUntil(deadline, false)
	return err
}

// Interrupt ends the current call to Wait or Sleep, or else the next one.
func (s *Socket) Interrupt() {
	if s.waiter.interruptFlag.Swap(1) == 0 {
		_ = s.waiter.file.SetReadDeadline(time.Unix(0, 1)) // fails only after Close
	}
}

func (s *Socket) watchEvents(events uint32) {
	operation := unix.EPOLL_CTL_MOD
	if !s.waiter.isRegistered {
		operation = unix.EPOLL_CTL_ADD
	}
	// Adding fails only without kernel memory. The wait then lasts until its deadline, and the next one adds again.
	s.waiter.isRegistered = s.controlEpoll(s.waiter, operation, events) == nil
}

func (s *Socket) unregisterSocket() {
	if s.waiter.isRegistered {
		s.waiter.isRegistered = s.controlEpoll(s.waiter, unix.EPOLL_CTL_DEL, 0) != nil
	}
}

func (s *Socket) controlEpoll(w *waiter, operation int, events uint32) error {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.descriptor < 0 {
		return net.ErrClosed
	}
	err := unix.EpollCtl(w.descriptor, operation, s.descriptor, &unix.EpollEvent{Events: events})
	if err == nil && s.secondary != nil {
		// After a failure, its datagrams wait for the deadline until the socket is next added.
		_ = s.secondary.controlEpoll(w, operation, events)
	}
	return err
}

// parkUntil blocks until deadline or an interrupt. With watchesSocket it also ends, and returns true, once the socket is readable.
func (w *waiter) parkUntil(deadline time.Time, watchesSocket bool) (bool, error) {
	w.deadline, w.watchesSocket, w.isReadable = deadline, watchesSocket, false
	if w.timer != nil {
		if w.timer.SetDeadline(deadline) != nil {
			return false, net.ErrClosed
		}
		deadline = time.Time{}
	}
	// The deadline is set before the flag is read, so a concurrent Interrupt is never overwritten unseen.
	if w.file.SetReadDeadline(deadline) != nil {
		return false, net.ErrClosed
	}
	if w.interruptFlag.Swap(0) != 0 {
		return false, nil
	}
	err := w.connection.Read(w.checkWait)
	w.interruptFlag.Store(0)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		return false, net.ErrClosed
	}
	return w.isReadable, nil
}

// isWaitOver consumes the socket's event if there is one, which disarms the one-shot registration.
func (w *waiter) isWaitOver(descriptor uintptr) bool {
	if !w.deadline.IsZero() && time.Until(w.deadline) <= 0 {
		return true
	}
	if !w.watchesSocket {
		return false
	}
	var event unix.EpollEvent
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
	hasEvent := errno == 0 && count > 0
	w.isReadable = hasEvent && event.Fd != timerEventID
	return hasEvent
}
