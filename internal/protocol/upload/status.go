package upload

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// ChannelStatus is the end of a channel's timeline.
type ChannelStatus struct {
	// LastSequence is 0 if the channel has never had a saved entry.
	LastSequence uint64 `json:"last_sequence"`
	// End and Discontinuity are the media time and the count of discontinuities after that entry.
	End           time.Duration `json:"end,omitempty"`
	Discontinuity uint32        `json:"discontinuity,omitempty"`
	// StreamEndSequence, unless 0, is the latest entry that ends a stream.
	StreamEndSequence uint64 `json:"stream_end_sequence,omitempty"`
	// EndTimestamp, unless 0, is the result of FindEndTimestamp for the entry LastSequence.
	EndTimestamp time.Duration `json:"end_timestamp,omitempty"`
	// EndSavedAt dates EndTimestamp in a status without SavedAt. It does not identify the entry.
	EndSavedAt time.Time `json:"end_saved_at,omitzero"`
	// TrackOffsets numbers the files of the next entry's tracks.
	TrackOffsets TrackOffsets `json:"track_offsets,omitzero"`
	// TimelineID identifies the log in which the numbering began. From a shield it is the log that the shield follows.
	TimelineID uint64 `json:"timeline_id,omitempty,string"`
	// LogID identifies the log that has reported the status. It is 0 if that is TimelineID.
	LogID uint64 `json:"log_id,omitempty,string"`
	// SavedAt tells that entry from another upload of its sequence number. Only a shield sets it.
	SavedAt time.Time `json:"saved_at,omitzero"`
	// Outline is optional. Only a shield sets it.
	Outline *Outline `json:"outline,omitempty"`
}

// NewChannelStatus returns the status of a channel of the log timelineID whose newest entries are recent.
func NewChannelStatus(timelineID uint64, recent []*media.Entry, streamEndSequence uint64) ChannelStatus {
	if len(recent) == 0 {
		return ChannelStatus{}
	}
	newest := recent[len(recent)-1]
	endTimestamp, _ := FindEndTimestamp(newest.Renditions, newest.Duration)
	return ChannelStatus{
		LastSequence: newest.Sequence, End: newest.GetEnd(), EndTimestamp: endTimestamp, Discontinuity: newest.Discontinuity, StreamEndSequence: streamEndSequence,
		TrackOffsets: NewTrackOffsets(newest.Tracks), TimelineID: timelineID, SavedAt: newest.SavedAt,
	}
}

// Validate reports the first field that no timeline can have.
func (s ChannelStatus) Validate() error {
	switch {
	case s.LastSequence > MaxSequence:
		return fmt.Errorf("last_sequence must be at most %d, got %d", uint64(MaxSequence), s.LastSequence)
	case s.End < 0 || s.End > MaxMediaTime:
		return fmt.Errorf("end must be in [0s, %s], got %s", MaxMediaTime, s.End)
	case uint64(s.Discontinuity) > s.LastSequence:
		return fmt.Errorf("discontinuity must be at most last_sequence, %d, got %d", s.LastSequence, s.Discontinuity)
	case s.StreamEndSequence > s.LastSequence:
		return fmt.Errorf("stream_end_sequence must be at most last_sequence, %d, got %d", s.LastSequence, s.StreamEndSequence)
	}
	return cmp.Or(nameField("track_offsets", s.TrackOffsets.validate(s.LastSequence)), nameField("saved_at", validateTime(s.SavedAt)),
		nameField("end_saved_at", validateTime(s.EndSavedAt)))
}

// BelongsTo reports whether the log logID has begun the numbering or has reported the status.
func (s ChannelStatus) BelongsTo(logID uint64) bool {
	return logID != 0 && (s.TimelineID == logID || s.LogID == logID)
}

// SelectLater returns the status with the higher LastSequence.
func (s ChannelStatus) SelectLater(other ChannelStatus) ChannelStatus {
	if other.LastSequence > s.LastSequence {
		return other
	}
	return s
}

// ShieldStatus is how far a shield has seen the timelines. It is immutable.
type ShieldStatus struct {
	// Position is that of the shield's feed.
	Position uint64                   `json:"position"`
	Channels map[string]ChannelStatus `json:"channels"`
	// EarlierTimelineIDs holds the logs that the shield has followed before. Its channels continue their sequence numbers.
	EarlierTimelineIDs []uint64 `json:"earlier_timeline_ids,omitempty"`
}

// Merge returns the later Position, and for each channel the later status, or the only one that belongs to the log logID.
// A shield of an earlier release names no log, and counts as one that follows logID. So does one that has followed it before a wipe.
func (s ShieldStatus) Merge(other ShieldStatus, logID uint64) ShieldStatus {
	merged := ShieldStatus{Position: max(s.Position, other.Position), Channels: make(map[string]ChannelStatus)}
	maps.Copy(merged.Channels, s.Channels)
	for name, status := range other.Channels {
		if status.TimelineID == 0 || slices.Contains(other.EarlierTimelineIDs, logID) {
			status.TimelineID = logID
		}
		if previous := merged.Channels[name]; previous.BelongsTo(logID) == status.BelongsTo(logID) {
			// A shield that has restarted knows fewer discontinuities.
			if status.LastSequence == previous.LastSequence && status.Outline.CountDiscontinuitiesAfter(0) > previous.Outline.CountDiscontinuitiesAfter(0) {
				previous = status
			}
			merged.Channels[name] = previous.SelectLater(status)
		} else if status.BelongsTo(logID) {
			merged.Channels[name] = status
		}
	}
	return merged
}
