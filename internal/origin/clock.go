package origin

import "time"

// Each replica estimates its peers' clocks, so that it can measure the time since any of them has proposed an entry.

// offsetLifetime is how long the message with the least delay determines a clockOffset.
const offsetLifetime = 5 * time.Second

// clockOffset is a peer's clock minus this replica's.
type clockOffset struct {
	offset      time.Duration
	receiveTime time.Time
}

// recordMessage takes the time that the peer's message states. An older version states 0.
func (c *clockOffset) recordMessage(sentUnixNanos int64, receiveTime time.Time) {
	sample := time.Unix(0, sentUnixNanos).Sub(receiveTime)
	if sentUnixNanos != 0 && (sample > c.offset || receiveTime.Sub(c.receiveTime) > offsetLifetime) {
		*c = clockOffset{sample, receiveTime}
	}
}

// getLocalTime returns this replica's clock, which does not jump while it runs.
func (s *server) getLocalTime() time.Time { return s.startTime.Add(time.Since(s.startTime)) }

// getReplicaTime returns the clock of replicaID, or the local one if that is no peer. The caller holds the mutex.
func (s *server) getReplicaTime(replicaID uint64) time.Time {
	if peer := s.peers[replicaID]; peer != nil {
		return s.getLocalTime().Add(peer.clock.offset)
	}
	return s.getLocalTime()
}
