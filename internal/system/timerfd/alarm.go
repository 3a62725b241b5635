package timerfd

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm is a Timer for a select statement.
type Alarm struct {
	*Timer
	// Expirations gets a value when a deadline passes. One may remain from a deadline that has since been replaced.
	Expirations <-chan struct{}
}

// NewAlarm returns an Alarm with deadline. The caller must call Close.
func NewAlarm(deadline time.Time) (*Alarm, error) {
	timer, err := New()
	if err != nil {
		return nil, err
	}
	expirations := make(chan struct{}, 1)
	go func() {
		// The read ends with Close.
		_ = timer.connection.Read(func(descriptor uintptr) bool {
			var count uint64
			if _, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count)); errno == 0 {
				select {
				case expirations <- struct{}{}:
				default: // The pending value covers this expiration.
				}
			}
			return false
		})
	}()
	return &Alarm{timer, expirations}, timer.SetDeadline(deadline)
}
