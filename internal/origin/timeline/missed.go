package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/selection"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

const (
	// missedEndDelay is the time without further missed media after which its stream ends, so that players finish it.
	missedEndDelay = 10 * time.Second
	// copyEndDelay keeps a stream that has only copies open after a takeover, so that it gets all copies of that takeover.
	copyEndDelay = 30 * time.Second
)

// saveMissedMedia appends request to the missed media of its channel. The first entry of each run that is no copy marks the hole.
func (s *State) saveMissedMedia(request upload.Entry, decision *selection.Decision, command *Command, change *Change) {
	name := request.Channel
	request.Channel += media.MissedSuffix
	missed := s.Channels[request.Channel]
	previous, followsCopy := missed.findPlacement(decision.Predecessor)
	beginsRun := previous == nil || previous.Sequence != missed.LastSequence
	request.Discontinuity, request.Omissions = request.Discontinuity || beginsRun, nil
	s.placeCandidate(&request, command.getTime().getOriginTime(), command, change)
	s.Selections[name].MissedEndClock = s.Clock + missedEndDelay
	if decision.NeedsCopy {
		placements := s.Channels[request.Channel].Placements
		placements[len(placements)-1].IsCopy = true
		return
	}
	if channel := s.Channels[name]; (beginsRun || followsCopy) && channel != nil {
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
	selected, missed := s.Selections[name], s.Channels[name+media.MissedSuffix]
	if selected.MissedEndClock = 0; missed == nil || len(missed.Entries) == 0 || missed.StreamEndSequence == missed.LastSequence {
		return
	}
	isAlarmed := func(entry *media.Entry) bool {
		return entry.Sequence > missed.StreamEndSequence && !missed.IsCopy(entry.Sequence)
	}
	if endClock := selected.ChangeClock + copyEndDelay; s.Clock < endClock && !slices.ContainsFunc(missed.Entries, isAlarmed) {
		selected.MissedEndClock = endClock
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

// DescribeMissedMedia returns the missed media of the channel name, without the copies. It has no Streams if none is retained.
func (s *State) DescribeMissedMedia(name string) MissedMedia {
	return s.describeMissedEntries(name, false)
}

// DescribeCopies is DescribeMissedMedia for the copies: media that the channel has by an estimate, but not provably.
func (s *State) DescribeCopies(name string) MissedMedia { return s.describeMissedEntries(name, true) }

// IsCopy reports whether the entry sequence of c, which is a channel's missed media, is a copy.
func (c *Channel) IsCopy(sequence uint64) bool {
	index, isFound := slices.BinarySearchFunc(c.Placements, sequence, func(placement Placement, target uint64) int { return cmp.Compare(placement.Sequence, target) })
	return isFound && c.Placements[index].IsCopy
}

func (s *State) describeMissedEntries(name string, isCopy bool) MissedMedia {
	described := MissedMedia{Channel: name + media.MissedSuffix}
	missed, isOpen := cmp.Or(s.Channels[described.Channel], &s.Retired), false
	for _, entry := range missed.Entries {
		if entry.IsEnd || entry.Revision == lostRevision {
			isOpen = false
			continue
		}
		if missed.IsCopy(entry.Sequence) != isCopy {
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
