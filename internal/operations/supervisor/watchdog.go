package supervisor

import (
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/bolero-sports/spillway/internal/system/supervision"
)

const (
	checkInterval = supervision.HeartbeatInterval
	// busyTimeout is the least timeout of a process that is saturated or starved, which a restart would not cure.
	busyTimeout = 30 * time.Second
	// A thread in busyStates runs, or waits for a core or a disk. SIGSTOP and debuggers cause stoppedStates.
	busyStates, stoppedStates = "RD", "Tt"
)

// watchdog decides whether a process hangs. It counts checks instead of time, so that a pause of the whole machine is no hang.
type watchdog struct {
	timeout time.Duration
	// allowsStop exempts a process that somebody has stopped on purpose.
	allowsStop     bool
	heartbeatCount int
	// silentTime has passed without a heartbeat, and in its last idleTime the process was never busy.
	silentTime, idleTime time.Duration
}

// checkProcess takes the process's heartbeatCount once per checkInterval. A process without any heartbeat is an earlier version.
func (w *watchdog) checkProcess(heartbeatCount int, readStates func() string) (isHung bool) {
	if heartbeatCount != w.heartbeatCount || heartbeatCount == 0 || w.timeout == 0 {
		w.heartbeatCount, w.silentTime, w.idleTime = heartbeatCount, 0, 0
		return false
	}
	w.silentTime, w.idleTime = w.silentTime+checkInterval, w.idleTime+checkInterval
	if states := readStates(); w.allowsStop && strings.ContainsAny(states, stoppedStates) {
		w.silentTime, w.idleTime = 0, 0
	} else if strings.ContainsAny(states, busyStates) {
		w.idleTime = 0
	}
	return w.idleTime >= w.timeout || w.silentTime >= max(busyTimeout, w.timeout)
}

// progressDetector tells a saturated process from a starved or hung one. The addresses of the former stay, because its load would saturate its successors too.
type progressDetector struct {
	heartbeatCount int
	// processorTime is from the previous check, or 0 if a heartbeat preceded that.
	processorTime time.Duration
}

// checkProcess reports whether a process has used CPU time between two checks without a heartbeat.
func (d *progressDetector) checkProcess(heartbeatCount int, readTime func() time.Duration) (hasProgress bool) {
	previous := *d
	if *d = (progressDetector{heartbeatCount: heartbeatCount}); heartbeatCount == previous.heartbeatCount {
		d.processorTime = readTime()
	}
	return previous.processorTime > 0 && d.processorTime > previous.processorTime
}

// readProcessorTime has a resolution of 10 ms. It returns 0 for a process that has exited.
func readProcessorTime(processID int) time.Duration {
	found, err := procfs.NewProc(processID)
	if err != nil {
		return 0
	}
	status, _ := found.Stat()
	return time.Duration(status.CPUTime() * float64(time.Second))
}

// readThreadStates returns the state letter of each thread of a process.
func readThreadStates(processID int) string {
	threads, _ := procfs.AllThreads(processID) // A process that has exited has none.
	var states strings.Builder
	for _, thread := range threads {
		status, _ := thread.Stat()
		states.WriteString(status.State)
	}
	return states.String()
}
