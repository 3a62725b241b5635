package supervisor

import (
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/bolero-sports/spillway/internal/system/supervision"
)

const (
	checkInterval = supervision.HeartbeatInterval
	// busyTimeoutFactor extends the timeout of a process that is saturated or starved, which a restart would not cure.
	busyTimeoutFactor = 30
)

// watchdog decides whether a process hangs. It counts checks instead of time, so that a pause of the whole machine is no hang.
type watchdog struct {
	timeout        time.Duration
	heartbeatCount int
	// silentTime has passed without a heartbeat, and in its last idleTime the process was never busy.
	silentTime, idleTime time.Duration
}

// checkProcess takes the process's heartbeatCount once per checkInterval. A process without any heartbeat is an earlier version.
func (w *watchdog) checkProcess(heartbeatCount int, isBusy func() bool) (isHung bool) {
	if heartbeatCount != w.heartbeatCount || heartbeatCount == 0 || w.timeout == 0 {
		w.heartbeatCount, w.silentTime, w.idleTime = heartbeatCount, 0, 0
		return false
	}
	w.silentTime, w.idleTime = w.silentTime+checkInterval, w.idleTime+checkInterval
	if isBusy() {
		w.idleTime = 0
	}
	return w.idleTime >= w.timeout || w.silentTime >= busyTimeoutFactor*w.timeout
}

// hasBusyThread reports whether a thread of the process runs, or waits for a core or a disk.
func hasBusyThread(processID int) bool {
	threads, _ := procfs.AllThreads(processID) // A process that has exited has none.
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		status, _ := thread.Stat()
		return status.State == "R" || status.State == "D"
	})
}
