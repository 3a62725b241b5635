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
	descriptor    int
	file          *os.File
	connection    syscall.RawConn
	isInterrupted atomic.Bool
}

func newWaiter(socketDescriptor int) (*waiter, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// os.NewFile registers only non-blocking descriptors with the poller.
	nonblockError := unix.SetNonblock(descriptor, true)
	file := os.NewFile(uintptr(descriptor), "epoll")
	connection, connectionError := file.SyscallConn()
	addError := unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, socketDescriptor, &unix.EpollEvent{})
	if err := errors.Join(nonblockError, connectionError, addError); err != nil {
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
	_, err := s.waiter.parkUntil(deadline, func(uintptr) bool { return false })
	return err
}

// Interrupt ends the current call to Wait or Sleep, or else the next one.
func (s *Socket) Interrupt() {
	if !s.waiter.isInterrupted.Swap(true) {
		_ = s.waiter.file.SetReadDeadline(time.Unix(0, 1)) // fails only after Close
	}
}

func (s *Socket) watchEvents(events uint32) {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.descriptor >= 0 {
		// Modifying an existing registration cannot fail.
		_ = unix.EpollCtl(s.waiter.descriptor, unix.EPOLL_CTL_MOD, s.descriptor, &unix.EpollEvent{Events: events})
	}
}

// parkUntil blocks until isReady returns true, which it reports, or until deadline or an interrupt.
func (w *waiter) parkUntil(deadline time.Time, isReady func(descriptor uintptr) bool) (bool, error) {
	// The deadline is set before the flag is read, so a concurrent Interrupt is never overwritten unseen.
	if w.file.SetReadDeadline(deadline) != nil {
		return false, net.ErrClosed
	}
	if w.isInterrupted.Swap(false) {
		return false, nil
	}
	err := w.connection.Read(isReady)
	w.isInterrupted.Store(false)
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
