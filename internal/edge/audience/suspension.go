package audience

import "time"

const (
	// queueDrainTime is how long a resumed edge reads input that has waited in its sockets.
	queueDrainTime = 500 * time.Millisecond
	// recountDuration is the time after that in which each remaining viewer of 2 s segments makes contact.
	recountDuration = 2500 * time.Millisecond
)

// getDrainEndTime returns the time from which input shows that a viewer is present. The sessions that a resumed edge
// holds, and the input that it reads first, are mostly of viewers that have moved, and whose new edges count them and their stalls.
func (c *Collector) getDrainEndTime(now time.Duration) time.Duration {
	if resumeTime := c.Clock.GetResumeTime(now); resumeTime > 0 {
		return resumeTime + queueDrainTime
	}
	return 0
}

// IsComplete reports false after a suspension, until the remaining viewers have had time to make contact.
func (c *Collector) IsComplete(now time.Duration) bool {
	drainEndTime := c.getDrainEndTime(now)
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
