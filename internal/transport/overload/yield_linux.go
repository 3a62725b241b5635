package overload

import (
	"os"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Yielder lets other goroutines run, also those whose sockets are ready. runtime.Gosched does not: the scheduler polls
// the network only when nothing is runnable, or after 10 ms. The zero value is ready for use by one goroutine at a time.
type Yielder struct {
	// event is an eventfd, which the garbage collector closes.
	event syscall.RawConn
}

// YieldProcessor returns after each goroutine that has work has had a turn.
func (y *Yielder) YieldProcessor() {
	y.waitForPoll()
	runtime.Gosched()
}

// WaitUntilIdle reports whether there is a moment before deadline at which no goroutine waits for a processor.
func (y *Yielder) WaitUntilIdle(deadline time.Time) bool { return y.waitForSpareTime(deadline, nil) }

// waitForSpareTime is WaitUntilIdle, which also succeeds if hasSpareTime returns true. That may be nil.
func (y *Yielder) waitForSpareTime(deadline time.Time, hasSpareTime func() bool) bool {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for time.Now().Before(deadline) {
		if hasSpareTime != nil && hasSpareTime() {
			return true
		}
		y.waitForPoll()
		if metrics.Read(sample); sample[0].Value.Uint64() == 0 {
			return true
		}
	}
	return false
}

// waitForPoll parks the goroutine until the scheduler next polls the network.
func (y *Yielder) waitForPoll() {
	if y.event == nil {
		descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
		if err != nil {
			return // The next call tries again.
		}
		y.event, _ = os.NewFile(uintptr(descriptor), "eventfd").SyscallConn() // It fails only for a nil file.
	}
	var increment uint64
	_ = y.event.Read(func(descriptor uintptr) (isDone bool) {
		if increment++; increment > 1 {
			return true
		}
		// unix.Write would wake the runtime's monitor thread, which is most of an idle node's cost.
		_, _, errno := unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
		return errno != 0
	})
}
