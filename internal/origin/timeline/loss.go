package timeline

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// A log that has lost entries is a correct earlier state, so only a shield or a spool can reveal the loss. See journal/origin-loss.md.

// lostRevision makes the gap of a lost entry replace that entry at the shields and edges that still list it.
const lostRevision = feed.LostRevision

// ShieldEnd is the newest entry of a channel that a shield has seen, and that a new leader did not know to be committed.
type ShieldEnd struct {
	Channel string `json:"channel"`
	// A TimelineID of 0 means the log that holds the command.
	upload.ChannelStatus
	// CommittedSequence is the last sequence number that the leader knew to be committed.
	CommittedSequence uint64 `json:"committed_sequence"`
}

// ListShieldEnds returns the statuses that are ahead of the State, in order of channel name.
func (s *State) ListShieldEnds(statuses map[string]upload.ChannelStatus) (ends []ShieldEnd) {
	for _, name := range slices.Sorted(maps.Keys(statuses)) {
		status, lastSequence := statuses[name], s.GetChannelStatus(name).LastSequence
		status.Outline = cmp.Or(s.Channels[name], &s.Retired).selectLostSequence(status.Outline)
		if status.LastSequence > lastSequence || s.Channels[name].holdsLostEntry(status) {
			if status.TimelineID == s.ID {
				status.TimelineID = 0
			}
			ends = append(ends, ShieldEnd{name, status, lastSequence})
		}
	}
	return ends
}

// selectLostSequence returns outline, which may be nil, with its FirstLostSequence. Gaps that c has too, or that have expired, show no restore.
func (c *Channel) selectLostSequence(outline *upload.Outline) *upload.Outline {
	if outline == nil {
		return nil
	}
	selected := *outline
	selected.LostSequences = nil
	for _, sequence := range slices.Backward(outline.LostSequences) {
		if entry := c.findEntry(sequence); sequence > c.LastSequence || entry != nil && entry.Revision != lostRevision {
			selected.FirstLostSequence = sequence
		}
	}
	return &selected
}

// ListLatestRevisions returns the present form of those entries that are retained.
func (s *State) ListLatestRevisions(entries []*media.Entry) (latest []*media.Entry) {
	for _, entry := range entries {
		if retained := cmp.Or(s.Channels[entry.Channel], &s.Retired).findEntry(entry.Sequence); retained != nil {
			latest = append(latest, retained)
		}
	}
	return latest
}

// applyShieldEnd changes nothing if the log holds the shield's entry. Otherwise the log has lost entries, and its
// own after end.CommittedSequence become gaps too: the lost ones may have given their numbers to another publisher.
func (s *State) applyShieldEnd(end ShieldEnd, command *Command, change *Change) {
	channel := s.getOrCreateChannel(end.Channel, command)
	end.TimelineID = cmp.Or(end.TimelineID, s.ID)
	if command.Version < outlineCommandVersion {
		end.Outline = nil
	}
	if channel.holdsLostEntry(end.ChannelStatus) && end.BelongsTo(s.ID) {
		channel.reviseRestoredEntries(end, change)
	}
	if channel == nil || !channel.lacksEntry(end.ChannelStatus) || command.Version >= lossCommandVersion && !s.acceptsEnd(channel, end.ChannelStatus) {
		return
	}
	for index, entry := range channel.Entries {
		if entry.Sequence > end.CommittedSequence && entry.Sequence <= end.LastSequence && entry.Revision != lostRevision {
			channel.Entries[index] = convertToGap(*entry)
			channel.Entries[index].IsEnd = entry.IsEnd || entry.Sequence == end.StreamEndSequence
			change.Removed = upload.AppendSegments(change.Removed, entry.Renditions, entry.Tracks...)
			change.Entries = append(change.Entries, channel.Entries[index])
			change.LostCount++
			change.lostChannels = append(change.lostChannels, end.Channel)
		}
	}
	// After a wipe, the shields drop their entries, so no gaps need to replace them.
	if len(channel.Entries) == 0 && !end.BelongsTo(s.ID) {
		end.Outline = nil
	}
	if end.LastSequence >= channel.LastSequence {
		channel.skipLostEntries(end.Channel, end.ChannelStatus, command, s.Clock+saveClockMargin, change)
		s.Channels[end.Channel] = channel
	}
}

// holdsLostEntry reports whether c, which may be nil, has an entry that an earlier restore has made a gap at the shields.
func (c *Channel) holdsLostEntry(known upload.ChannelStatus) bool {
	if c == nil || known.Outline == nil {
		return false
	}
	entry := c.findEntry(known.Outline.FirstLostSequence)
	return entry != nil && entry.Revision != lostRevision
}

// reviseRestoredEntries sends the shields their first gap and their newest entries again.
func (c *Channel) reviseRestoredEntries(end ShieldEnd, change *Change) {
	for index, entry := range c.Entries {
		isHeld := entry.Sequence == end.Outline.FirstLostSequence || entry.Sequence+feed.WindowLength > end.LastSequence
		if isHeld && entry.Sequence <= min(end.LastSequence, end.CommittedSequence) && entry.Revision != lostRevision {
			c.Entries[index] = new(*entry)
			c.Entries[index].Revision++
			change.Entries = append(change.Entries, c.Entries[index])
		}
	}
}

// applySpoolEnd skips the sequence numbers up to request.Known.
func (s *State) applySpoolEnd(channel *Channel, request *upload.Entry, command *Command, change *Change) {
	known, isCurrentVersion := request.Known, command.Version >= lossCommandVersion
	known.Outline = nil
	if isCurrentVersion && !s.acceptsEnd(channel, known) {
		return
	}
	if len(channel.Entries) == 0 && known.LastSequence >= channel.LastSequence {
		channel.TimelineID = known.TimelineID
	}
	if known.LastSequence > channel.LastSequence && (isCurrentVersion || known.TimelineID == cmp.Or(channel.TimelineID, s.ID)) {
		channel.skipLostEntries(request.Channel, known, command, s.Clock+saveClockMargin, change)
		s.Channels[request.Channel] = channel
	}
}

// acceptsEnd reports whether known may extend channel. The end of another log, as after a wipe of all
// replicas or a rehearsal, applies only to a channel without entries. It must also leave half of
// each counter's range to later entries, including those of the channels that continue State.Retired.
func (s *State) acceptsEnd(channel *Channel, known upload.ChannelStatus) bool {
	return (len(channel.Entries) == 0 || known.BelongsTo(s.ID)) && known.Validate() == nil &&
		known.LastSequence <= upload.MaxSequence/2 && known.End <= upload.MaxMediaTime/2 && known.Discontinuity <= math.MaxUint32/2
}

// lacksEntry reports whether the channel ends before known, or holds another upload under its sequence number.
func (c *Channel) lacksEntry(known upload.ChannelStatus) bool {
	entry := c.findEntry(known.LastSequence)
	return known.LastSequence > c.LastSequence || entry != nil && !entry.SavedAt.Equal(known.SavedAt)
}

// skipLostEntries extends the channel to known with gaps, so that no sequence number names a second segment.
// It removes no entry, because known may be false or from a rehearsal.
func (c *Channel) skipLostEntries(name string, known upload.ChannelStatus, command *Command, saveClock time.Duration, change *Change) {
	change.LostCount += known.LastSequence - c.LastSequence
	change.lostChannels = append(change.lostChannels, name)
	endTimestamp, endSavedAt := known.EndTimestamp, cmp.Or(known.SavedAt, known.EndSavedAt)
	// A replica of version 7 cannot decode those fields.
	known.EndTimestamp, known.EndSavedAt = 0, time.Time{}
	// The lease was for an entry before the lost ones.
	c.LeaseEnd, known.SavedAt = 0, cmp.Or(known.SavedAt, command.SavedAt).UTC()
	last := c.findEntry(c.LastSequence)
	if last == nil && known.Outline != nil && command.Version >= reservationCommandVersion {
		last = c.newOutlineEntry(name, known)
	}
	switch {
	case command.Version < lossCommandVersion:
		c.replayLostEntries(known, command.Retention, saveClock, change)
		return
	case last == nil || known.LastSequence == c.LastSequence:
		// No entry precedes the lost ones within the retention, so they count as expired.
		if last == nil {
			c.LastSequence, c.End = known.LastSequence, max(c.End, known.End)
		}
		c.Discontinuity = max(c.Discontinuity, known.Discontinuity)
	default:
		c.storeLoss(&Loss{Previous: last, Known: known}, saveClock, change)
	}
	if known.TrackOffsets != (upload.TrackOffsets{}) {
		c.LostTrackOffsets = &known.TrackOffsets
	}
	if command.CommonVersion >= lostTimestampCommandVersion && !endSavedAt.IsZero() {
		c.LostEndTimestamp, c.LostEndSavedAt = endTimestamp, endSavedAt.UTC()
	}
}

// newOutlineEntry stands in for the entry before the lost ones up to known, if the channel has none.
func (c *Channel) newOutlineEntry(name string, known upload.ChannelStatus) *media.Entry {
	outline := known.Outline
	return &media.Entry{
		Channel: name, Sequence: c.LastSequence, Start: c.End, Discontinuity: c.Discontinuity,
		TargetDuration: outline.TargetDuration, Container: outline.Container, Renditions: outline.Renditions,
		Program: media.Program{Tracks: upload.TrackOffsets{}.NumberFiles(outline.Tracks), ProgramTime: known.SavedAt.Add(min(0, c.End-known.End))},
	}
}

// replayLostEntries is skipLostEntries for the commands of earlier versions, whose effect must not change.
func (c *Channel) replayLostEntries(known upload.ChannelStatus, retention, saveClock time.Duration, change *Change) {
	if last := c.findEntry(c.LastSequence); last == nil || known.LastSequence-c.LastSequence > uint64(retention/max(last.TargetDuration, ClockStep)) {
		c.expireEntries(math.MaxInt64, change)
		c.LastSequence, c.End = known.LastSequence, max(c.End, known.End)
	}
	c.Discontinuity = max(c.Discontinuity, known.Discontinuity)
	for c.LastSequence < known.LastSequence {
		gap := newGapEntry(c.findEntry(c.LastSequence))
		gap.Start, gap.Duration = c.End, max((known.End-c.End)/time.Duration(known.LastSequence-c.LastSequence), minGapDuration)
		gap.Discontinuity, gap.SavedAt = c.Discontinuity, known.SavedAt
		c.storeEntry(gap, saveClock, change)
	}
}
