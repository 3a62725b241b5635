package relay

import (
	"context"
	"errors"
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

// FindEntryAt returns the entry of channel that contains programTime. For a time between two entries it returns the later
// one, and for a time after the newest entry that one. The error is media.ErrExpired if the time precedes the oldest entry.
func (r *Relay) FindEntryAt(ctx context.Context, channel string, programTime time.Time) (*media.Entry, error) {
	later, err := r.FindEntry(ctx, channel, 0)
	if err != nil {
		return nil, err
	}
	// The result is above earlierSequence and at most later. Without outages, the first estimate is correct.
	var earlierSequence uint64
	isEarlierRetained := false
	for step := 0; later.Sequence > earlierSequence+1 && later.GetProgramTime().After(programTime); step++ {
		distance := (later.Sequence - earlierSequence) / 2
		if step%2 == 0 {
			distance = min(uint64(later.GetProgramTime().Sub(programTime)/later.TargetDuration)+1, later.Sequence-earlierSequence-1)
		}
		switch probe, err := r.GetEntry(ctx, channel, later.Sequence-distance); {
		case err != nil && !errors.Is(err, media.ErrExpired):
			return nil, err
		case err == nil && probe.GetProgramTime().Add(probe.Duration).After(programTime):
			later = probe
		default:
			earlierSequence, isEarlierRetained = later.Sequence-distance, err == nil
		}
	}
	// A time before the channel's first entry selects that entry, since nothing has expired.
	if earlierSequence > 0 && !isEarlierRetained && later.GetProgramTime().After(programTime) {
		return nil, media.ErrExpired
	}
	return later, nil
}
