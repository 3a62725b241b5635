package timeline

import (
	"cmp"
	"slices"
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

// maxEqualClockOffset covers the error with which a replica estimates the clock of a peer.
const maxEqualClockOffset = time.Second

// SelectSavedAt returns the SavedAt with which to propose the upload command. clockOffsets has each replica's clock minus the proposer's.
// The first candidates after a loss are compared with the SavedAt of the last lost entry, so they need the clock that has given that.
// No clock that is still before it can have, and of the others the earliest is the likeliest.
func (s *State) SelectSavedAt(command *Command, clockOffsets []time.Duration) time.Time {
	first := &command.Entries[0]
	channel := cmp.Or(s.Channels[first.Channel], &s.Retired)
	endSavedAt := channel.LostEndSavedAt
	if first.Known.LastSequence > channel.LastSequence {
		endSavedAt = first.Known.EndSavedAt
	}
	if endSavedAt.IsZero() || !first.IsCandidate() {
		return command.SavedAt
	}
	for _, offset := range slices.Sorted(slices.Values(clockOffsets)) {
		if offset.Abs() <= maxEqualClockOffset {
			offset = 0
		}
		if savedAt := command.SavedAt.Add(offset); !savedAt.Before(endSavedAt) {
			return savedAt
		}
	}
	return command.SavedAt
}
