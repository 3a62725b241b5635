package relay

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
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
//
// Program times step back when an encoder with a slower clock takes over, so the search is linear. It goes from
// the live point through aligned pages of growing length, which viewers share and which make a recent time cheap.
func (r *Relay) FindEntryAt(ctx context.Context, channel string, programTime time.Time) (*media.Entry, error) {
	nearest, err := r.FindEntry(ctx, channel, 0)
	if err != nil {
		return nil, err
	}
	page := []*media.Entry{nearest}
	for length := uint64(pageLength); ; length = min(4*length, feed.MaxListCount) {
		for _, entry := range slices.Backward(page) {
			switch start := entry.GetProgramTime(); {
			case !start.After(programTime):
				if start.Add(entry.Duration).After(programTime) {
					return entry, nil
				}
			case start.Before(nearest.GetProgramTime()) || !nearest.GetProgramTime().After(programTime):
				nearest = entry
			}
		}
		oldest := page[0]
		if oldest.Sequence == 1 {
			return nearest, nil
		}
		count := (oldest.Sequence-2)%length + 1
		switch page, err = r.ListEntries(ctx, channel, oldest.Sequence-count, int(count)); {
		case len(page) > 0:
		case err != nil && !errors.Is(err, media.ErrExpired):
			return nil, err
		case programTime.Before(oldest.GetProgramTime()):
			return nil, media.ErrExpired
		default:
			return nearest, nil
		}
	}
}
