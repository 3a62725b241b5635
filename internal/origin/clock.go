package origin

import "time"

// Each replica estimates its peers' clocks, so that it can measure the time since any of them has proposed an entry.

const (
	// offsetLifetime is the time for which messages must arrive before they can lower a clockOffset.
	offsetLifetime = 5 * time.Second
	// maxMessageInterval is the most that a silence counts for, because the messages after it may have waited in a buffer.
	maxMessageInterval = 200 * time.Millisecond
)

// clockOffset is a peer's clock minus this replica's, by the recent message with the least delay.
type clockOffset struct {
	offset time.Duration
	// nextOffset replaces offset when age reaches offsetLifetime.
	nextOffset, age time.Duration
	// These are the times of the last message.
	sentUnixNanos int64
	receiveTime   time.Time
}

// recordMessage takes the time that the peer's message states.
func (c *clockOffset) recordMessage(sentUnixNanos int64, receiveTime time.Time) {
	sample := time.Unix(0, sentUnixNanos).Sub(receiveTime)
	if c.sentUnixNanos == 0 || sentUnixNanos < c.sentUnixNanos-int64(offsetLifetime) {
		*c = clockOffset{offset: sample}
	}
	if c.age == 0 {
		c.nextOffset = sample
	}
	c.offset, c.nextOffset = max(c.offset, sample), max(c.nextOffset, sample)
	if c.age += min(receiveTime.Sub(c.receiveTime), maxMessageInterval); c.age >= offsetLifetime {
		c.offset, c.age = c.nextOffset, 0
	}
	c.sentUnixNanos, c.receiveTime = sentUnixNanos, receiveTime
}

// getLocalTime returns this replica's clock, which does not jump while it runs.
func (s *server) getLocalTime() time.Time { return s.startTime.Add(time.Since(s.startTime)) }

// GetWallTime implements replica.Host.
func (s *server) GetWallTime() time.Time { return time.Now().UTC() }

// GetReplicaTime implements replica.Host. It returns the local clock if replicaID is no peer. The caller holds the mutex.
func (s *server) GetReplicaTime(replicaID uint64) time.Time {
	if peer := s.peers[replicaID]; peer != nil {
		return s.getLocalTime().Add(peer.clock.offset)
	}
	return s.getLocalTime()
}
