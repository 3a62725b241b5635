package timeline

import (
	"cmp"
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/selection"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// missedEndDelay is the time without further missed media after which its stream ends, so that players finish it.
const missedEndDelay = 10 * time.Second

// saveMissedMedia appends request to the missed media of its channel. The first entry of each run marks the hole.
func (s *State) saveMissedMedia(request upload.Entry, decision *selection.Decision, command *Command, change *Change) {
	name := request.Channel
	request.Channel += media.MissedSuffix
	missed := s.Channels[request.Channel]
	previous := missed.findPlacedEntry(decision.Predecessor)
	beginsRun := previous == nil || previous.Sequence != missed.LastSequence
	request.Discontinuity, request.Omissions = request.Discontinuity || beginsRun, nil
	s.placeCandidate(&request, command.getTime().getOriginTime(), command, change)
	s.Selections[name].MissedEndClock = s.Clock + missedEndDelay
	if channel := s.Channels[name]; beginsRun && channel != nil {
		channel.markHole(decision.SkippedBy, &request, change)
	}
}

// markHole adds a tag that names missed to the entry that key has become, if that is retained and has room for it.
func (c *Channel) markHole(key upload.CandidateKey, missed *upload.Entry, change *Change) {
	entry := c.findPlacedEntry(key)
	if key.Session == selection.NumberedSession {
		entry = c.findEntry(key.Index)
	}
	if entry != nil && entry.IsEnd {
		// No playlist lists an end.
		entry = c.findEntry(entry.Sequence - 1)
	}
	tag := fmt.Sprintf("%sCHANNEL=%q,SEQUENCE=%d\n", media.MissedTag, missed.Channel, missed.Sequence)
	if entry != nil && entry.Revision != lostRevision && len(entry.Tags)+len(tag) <= media.MaxTagsLength {
		revised := new(*entry)
		revised.Tags += tag
		c.storeRevision(revised, nil, change)
	}
}

// endMissedStream ends the open stream of the missed media of the channel name.
func (s *State) endMissedStream(name string, command *Command, change *Change) {
	s.Selections[name].MissedEndClock = 0
	missed := s.Channels[name+media.MissedSuffix]
	if missed == nil || len(missed.Entries) == 0 || missed.StreamEndSequence == missed.LastSequence {
		return
	}
	previous := missed.findEntry(missed.LastSequence)
	end := newGapEntry(previous)
	end.Revision, end.Duration, end.SavedAt = 0, minGapDuration, command.SavedAt
	end.Discontinuity, end.IsEncrypted, end.IsEnd = previous.Discontinuity, previous.IsEncrypted, true
	missed.storeEntry(end, s.Clock+saveClockMargin, change)
}

// MissedMedia describes the retained missed media of a channel to an operator.
type MissedMedia struct {
	// Channel is the name by which viewers play it.
	Channel  string        `json:"channel"`
	Duration time.Duration `json:"duration"`
	// Streams holds the newest streams of Channel, oldest first.
	Streams []MissedStream `json:"streams"`
}

// MissedStream is missed media that was saved without a pause of missedEndDelay.
type MissedStream struct {
	FirstSequence uint64        `json:"first_sequence"`
	Duration      time.Duration `json:"duration"`
	// ReplayOffset is the media time from its start to the channel's end.
	ReplayOffset time.Duration `json:"replay_offset"`
}

// DescribeMissedMedia returns the missed media of the channel name. It has no Streams if none is retained.
func (s *State) DescribeMissedMedia(name string) MissedMedia {
	described := MissedMedia{Channel: name + media.MissedSuffix}
	missed, isOpen := cmp.Or(s.Channels[described.Channel], &s.Retired), false
	for _, entry := range missed.Entries {
		if entry.IsEnd || entry.Revision == lostRevision {
			isOpen = false
			continue
		}
		if !isOpen {
			described.Streams, isOpen = append(described.Streams, MissedStream{FirstSequence: entry.Sequence, ReplayOffset: missed.End - entry.Start}), true
		}
		described.Duration += entry.Duration
		described.Streams[len(described.Streams)-1].Duration += entry.Duration
	}
	described.Streams = described.Streams[max(0, len(described.Streams)-feed.MaxStreamEndCount):]
	return described
}
