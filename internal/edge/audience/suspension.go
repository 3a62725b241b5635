package audience

import (
	"sync/atomic"
	"time"
)

const (
	// A gap of minSuspension between two heartbeats is long enough for viewers to fail over.
	minSuspension = 2 * time.Second
	// queueDrainTime is how long a resumed edge reads input that has waited in its sockets.
	queueDrainTime = 500 * time.Millisecond
	// recountDuration is the time after that in which each remaining viewer of 2 s segments makes contact.
	recountDuration = 2500 * time.Millisecond
)

// suspensionDetector notices that the process has not run. The sessions that it then holds, and the input
// that it reads first, are mostly of viewers that have moved, and whose new edges count them and their stalls.
type suspensionDetector struct {
	// Both are a time.Duration, and 0 until the first heartbeat and the first suspension respectively.
	heartbeatTime, drainEndTime atomic.Int64
}

// RecordHeartbeat must be called by one goroutine, several times in minSuspension.
func (d *suspensionDetector) RecordHeartbeat(now time.Duration) {
	d.drainEndTime.Store(int64(d.getDrainEndTime(now)))
	d.heartbeatTime.Store(int64(now))
}

// getDrainEndTime returns the time from which input shows that a viewer is present. It does not depend on which goroutine resumes first.
func (d *suspensionDetector) getDrainEndTime(now time.Duration) time.Duration {
	if heartbeatTime := time.Duration(d.heartbeatTime.Load()); heartbeatTime > 0 && now-heartbeatTime > minSuspension {
		return now + queueDrainTime
	}
	return time.Duration(d.drainEndTime.Load())
}

// IsComplete reports false after a suspension, until the remaining viewers have had time to make contact.
func (d *suspensionDetector) IsComplete(now time.Duration) bool {
	drainEndTime := d.getDrainEndTime(now)
	return drainEndTime == 0 || now >= drainEndTime+recountDuration
}

// RecordContact notes a message or request of the viewer.
func (s *Session) RecordContact(now time.Duration) {
	s.contactTime = now
	s.setPresence(now, !s.isStale(now))
}

// ExcludeIfStale removes the viewer from the audience if it has made no contact since the edge's last suspension.
func (s *Session) ExcludeIfStale(now time.Duration) {
	if s.isStale(now) {
		s.setPresence(now, false)
	}
}

func (s *Session) isStale(now time.Duration) bool {
	return s.contactTime < s.collector.getDrainEndTime(now)
}
