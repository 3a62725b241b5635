package timeline

import (
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// LastUpload describes the newest entry that a publisher has appended. It decides no outcome.
type LastUpload struct {
	Source         upload.Source
	SavedUnixNanos int64
	IsEnd          bool
}

func newLastUpload(entry *media.Entry, source upload.Source) LastUpload {
	return LastUpload{source, entry.SavedAt.UnixNano(), entry.IsEnd}
}

// GetLease returns the lease of the channel name at the wall-clock time now, or nil if no upload is recorded.
func (s *State) GetLease(name string, now time.Time) *upload.Lease {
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
	return &upload.Lease{
		PublisherID: channel.PublisherID, Remaining: max(0, channel.LeaseEnd-s.Clock), HasEnded: last.IsEnd,
		SourceUnixNanos: last.Source.UnixNanos, SourceAge: last.Source.Age, SaveAge: now.Sub(time.Unix(0, last.SavedUnixNanos)),
	}
}
