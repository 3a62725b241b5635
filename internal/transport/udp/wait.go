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
)

// waiter parks a goroutine until a socket is readable, without occupying a
// thread. Go's poller watches a private epoll instance, which in turn watches
// the socket only for the duration of Wait.
type waiter struct {
	descriptor int
	file       *os.File
	connection syscall.RawConn
	// isRegistered is set from a Wait until a sleep. Each datagram sent or received costs a callback meanwhile.
	isRegistered bool
	// interruptFlag is 1 from an Interrupt until a wait ends. It is also the futex word of SleepOnProcessor.
	interruptFlag atomic.Uint32
}

// The futex operations on a word that is private to the process.
const (
	futexWait = 128
	futexWake = 129
)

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
	return &waiter{descriptor: descriptor, file: file, connection: connection}, nil
}

// Wait returns when a datagram can be received, when deadline passes, or when
// Interrupt is called. The zero deadline never passes. Like all Go timers, a
// deadline may be up to 1 ms late in an idle process. The only error is net.ErrClosed.
func (s *Socket) Wait(deadline time.Time) error {
	s.watchEvents(unix.EPOLLIN | unix.EPOLLONESHOT)
	isReadable, err := s.waiter.parkUntil(deadline, consumeEvent)
	if !isReadable {
		s.watchEvents(0)
	}
	return err
}

// Sleep is like Wait, but arriving datagrams neither end it nor wake a thread.
func (s *Socket) Sleep(deadline time.Time) error {
	s.unregisterSocket()
	_, err := s.waiter.parkUntil(deadline, func(uintptr) bool { return false })
	return err
}

// SleepOnProcessor is like Sleep, but keeps the goroutine's thread and processor, so that the
// wake-up involves no other thread. Other goroutines need a processor of their own meanwhile.
func (s *Socket) SleepOnProcessor(deadline time.Time) {
	s.unregisterSocket()
	flag := &s.waiter.interruptFlag
	// The runtime's preemption signal ends the system call, so a garbage collection does not wait for deadline.
	for remaining := time.Until(deadline); flag.Swap(0) == 0 && remaining > 0; remaining = time.Until(deadline) {
		timeout := unix.NsecToTimespec(remaining.Nanoseconds())
		_, _, _ = unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(flag)), futexWait, 0, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
}

// Interrupt ends the current call to Wait, Sleep or SleepOnProcessor, or else the next one.
func (s *Socket) Interrupt() {
	if flag := &s.waiter.interruptFlag; flag.Swap(1) == 0 {
		_ = s.waiter.file.SetReadDeadline(time.Unix(0, 1)) // fails only after Close
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(flag)), futexWake, 1)
	}
}

func (s *Socket) watchEvents(events uint32) {
	operation := unix.EPOLL_CTL_MOD
	if !s.waiter.isRegistered {
		operation = unix.EPOLL_CTL_ADD
	}
	// Adding fails only without kernel memory. The wait then lasts until its deadline, and the next one adds again.
	s.waiter.isRegistered = s.controlEpoll(operation, events) == nil
}

func (s *Socket) unregisterSocket() {
	if s.waiter.isRegistered {
		s.waiter.isRegistered = s.controlEpoll(unix.EPOLL_CTL_DEL, 0) != nil
	}
}

func (s *Socket) controlEpoll(operation int, events uint32) error {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.descriptor < 0 {
		return net.ErrClosed
	}
	return unix.EpollCtl(s.waiter.descriptor, operation, s.descriptor, &unix.EpollEvent{Events: events})
}

// parkUntil blocks until isReady returns true, which it reports, or until deadline or an interrupt.
func (w *waiter) parkUntil(deadline time.Time, isReady func(descriptor uintptr) bool) (bool, error) {
	// The deadline is set before the flag is read, so a concurrent Interrupt is never overwritten unseen.
	if w.file.SetReadDeadline(deadline) != nil {
		return false, net.ErrClosed
	}
	if w.interruptFlag.Swap(0) != 0 {
		return false, nil
	}
	err := w.connection.Read(isReady)
	w.interruptFlag.Store(0)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		return false, net.ErrClosed
	}
	return err == nil, nil
}

// consumeEvent reports whether the epoll instance had an event, which disarms the one-shot registration.
func consumeEvent(descriptor uintptr) bool {
	var event unix.EpollEvent
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
	return errno == 0 && count > 0
}
