package timeline

import (
	"cmp"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// LastUpload describes the newest entry that a publisher has appended.
type LastUpload struct {
	Source         upload.Source
	SavedUnixNanos int64
	IsEnd          bool
	// OriginTime is that of the proposal of a numbered entry, or 0.
	OriginTime time.Duration
}

func newLastUpload(entry *media.Entry, source upload.Source) LastUpload {
	return LastUpload{Source: source, SavedUnixNanos: cmp.Or(source.ProposedUnixNanos, entry.SavedAt.UnixNano()), IsEnd: entry.IsEnd}
}

// GetLease returns the lease of the channel name, or nil if no upload is recorded. getTime reads the clock of a replica.
func (s *State) GetLease(name string, getTime func(replicaID uint64) time.Time) *upload.Lease {
	channel := s.Channels[name]
	if channel == nil {
		return nil
	}
	last := channel.LastUpload
	// An older snapshot has no LastUpload.
	if last == (LastUpload{}) {
		entry := channel.findEntry(channel.LastSequence)
		if entry == nil {
			return nil
		}
		last = newLastUpload(entry, upload.Source{})
	}
	saveAge := max(0, getTime(last.Source.ReplicaID).Sub(time.Unix(0, last.SavedUnixNanos)))
	// That replica may have restarted with another time. The log's clock omits the time without a leader, so it is only a lower bound.
	if count := len(channel.SaveClocks); count > 0 {
		saveAge = max(saveAge, s.Clock-channel.SaveClocks[count-1])
	}
	lease := &upload.Lease{
		PublisherID: channel.PublisherID, Remaining: max(0, channel.LeaseEnd-s.Clock), HasEnded: last.IsEnd,
		SourceUnixNanos: last.Source.UnixNanos, SourceAge: last.Source.Age + saveAge,
	}
	for _, entry := range channel.ListEntries(channel.LastSequence-1, 2) {
		if !entry.IsEnd {
			lease.Duration = entry.Duration
		}
	}
	return lease
}
