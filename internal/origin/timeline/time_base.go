package timeline

import (
	"cmp"
	"time"
)

// The origin's time orders the candidates of all publishers. Unlike State.Clock it includes the time without a leader.
// It is the clock of one replica plus an offset, and each leader bases it on its own clock, so the replicas' clocks need not agree.

// TimeReading relates the origin's time to the clock of a replica.
type TimeReading struct {
	ReplicaID uint64 `json:"replica_id"`
	// UnixNanos is that replica's clock, and Offset is the origin's time minus it.
	UnixNanos int64         `json:"unix_nanos,string"`
	Offset    time.Duration `json:"offset,omitempty"`
}

func (r TimeReading) getOriginTime() time.Duration { return time.Duration(r.UnixNanos) + r.Offset }

// ReadTime returns the origin's time at the replica replicaID, which is never before that of an applied Command.
// getTime estimates the clock of any replica.
func (s *State) ReadTime(replicaID uint64, getTime func(replicaID uint64) time.Time) TimeReading {
	reading := TimeReading{replicaID, getTime(replicaID).UnixNano(), s.TimeBase.Offset}
	if baseID := cmp.Or(s.TimeBase.ReplicaID, 1); baseID != replicaID {
		reading.Offset += time.Duration(getTime(baseID).UnixNano() - reading.UnixNanos)
	}
	reading.Offset += max(0, s.LatestTime-reading.getOriginTime())
	return reading
}

func (c *Command) getTime() TimeReading {
	return cmp.Or(c.Time, TimeReading{UnixNanos: c.SavedAt.UnixNano()})
}
