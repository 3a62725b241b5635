package relay

import (
	"context"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// GetDueTime returns the local monotonic time at which entry was due by the encoder's cadence. It is
// never after GetSavedTime, and equals it for an entry that ListRecent no longer returns.
func (r *Relay) GetDueTime(entry *media.Entry) time.Time {
	if record, ok := r.window.FindRecord(entry.Channel, entry.Sequence); ok {
		return record.DueTime
	}
	return entry.SavedAt
}

// FindEntryAt returns the newest entry of channel that contains programTime. If none does, it returns the one that begins
// soonest after that time, or else the newest. The error is media.ErrExpired if an expired entry may have contained the time.
// It never returns the end of an earlier stream. An entry begins at the whole millisecond that viewers are told.
//
// Program times step back when an encoder with a slower clock takes over, so the search is linear.
func (r *Relay) FindEntryAt(ctx context.Context, channel string, programTime time.Time) (*media.Entry, error) {
	nearest, err := r.FindEntry(ctx, channel, 0)
	if err != nil {
		return nil, err
	}
	beginsLater := func(entry *media.Entry) bool {
		return entry.GetProgramTime().Truncate(time.Millisecond).After(programTime)
	}
	last, isFound, err := r.searchBackward(ctx, nearest, func(entry *media.Entry) bool {
		if entry.IsEnd {
			return false
		}
		if !beginsLater(entry) {
			return entry.GetProgramTime().Add(entry.Duration).After(programTime)
		}
		if entry.GetProgramTime().Before(nearest.GetProgramTime()) || !beginsLater(nearest) {
			nearest = entry
		}
		return false
	})
	switch {
	case isFound || err != nil:
		return last, err
	case last.Sequence > 1 && beginsLater(last):
		return nil, media.ErrExpired
	}
	return nearest, nil
}
