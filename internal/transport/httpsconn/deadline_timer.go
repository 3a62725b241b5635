package httpsconn

import (
	"math"
	"net"
	"sync"
	"time"
)

const noDeadline = time.Duration(math.MaxInt64)

var processStartTime = time.Now()

// deadlineTimer has the one deadline of a loopConn: that of its writes during a request, and otherwise that of its input.
// It moves no timer when the deadline becomes later, as it usually does. Times are since processStartTime.
type deadlineTimer struct {
	transport net.Conn
	// wake is called when the deadline of the input has passed.
	wake func()

	mutex    sync.Mutex
	deadline time.Duration
	// fireTime is 0 while timer does not run.
	fireTime time.Duration
	timer    *time.Timer
	// hasFailedWrites is set while the transport has a write deadline in the past.
	isForWrites, hasFailedWrites bool
}

func (t *deadlineTimer) setTimeout(timeout time.Duration, isForWrites bool) {
	t.setDeadline(time.Since(processStartTime)+timeout, isForWrites)
}

// SetWriteDeadline has the effect of the transport's.
func (t *deadlineTimer) SetWriteDeadline(deadline time.Time) error {
	if deadline.IsZero() {
		t.setDeadline(noDeadline, true)
	} else {
		t.setDeadline(max(deadline.Sub(processStartTime), 1), true)
	}
	return nil
}

func (t *deadlineTimer) setDeadline(deadline time.Duration, isForWrites bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.deadline, t.isForWrites = deadline, isForWrites; t.hasFailedWrites {
		t.hasFailedWrites = false
		_ = t.transport.SetWriteDeadline(time.Time{}) // The write reports a closed connection.
	}
	if deadline < t.fireTime || t.fireTime == 0 {
		t.startTimer()
	}
}

// startTimer requires t.mutex.
func (t *deadlineTimer) startTimer() {
	if t.fireTime = t.deadline; t.timer == nil {
		t.timer = time.AfterFunc(t.deadline-time.Since(processStartTime), t.checkDeadline)
	} else {
		t.timer.Reset(t.deadline - time.Since(processStartTime))
	}
}

func (t *deadlineTimer) checkDeadline() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch t.fireTime = 0; {
	case t.deadline == noDeadline:
	case time.Since(processStartTime) < t.deadline:
		t.startTimer()
	case t.isForWrites:
		t.hasFailedWrites = true
		_ = t.transport.SetWriteDeadline(processStartTime) // A closed connection fails its writes too.
	default:
		t.wake()
	}
}

func (t *deadlineTimer) hasExpired() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !t.isForWrites && time.Since(processStartTime) >= t.deadline
}

// stop returns the deadline.
func (t *deadlineTimer) stop() (deadline time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.timer.Stop()
	deadline, t.deadline, t.fireTime = t.deadline, noDeadline, 0
	return deadline
}
