package timeline

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// A log that has lost entries is a correct earlier state, so only a shield or a spool can reveal the loss. See journal/origin-loss.md.

// lostRevision makes the gap of a lost entry replace that entry at the shields and edges that still list it.
const lostRevision = math.MaxUint32

// ShieldEnd is the newest entry of a channel that a shield has seen, and that a new leader did not know to be committed.
type ShieldEnd struct {
	Channel string `json:"channel"`
	upload.ChannelStatus
	// CommittedSequence is the last sequence number that the leader knew to be committed.
	CommittedSequence uint64 `json:"committed_sequence"`
}

// ListShieldEnds returns the statuses that are ahead of the State, in order of channel name.
func (s *State) ListShieldEnds(statuses map[string]upload.ChannelStatus) (ends []ShieldEnd) {
	for _, name := range slices.Sorted(maps.Keys(statuses)) {
		if lastSequence := s.GetChannelStatus(name).LastSequence; statuses[name].LastSequence > lastSequence {
			ends = append(ends, ShieldEnd{name, statuses[name], lastSequence})
		}
	}
	return ends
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
	if channel == nil || !channel.lacksEntry(end.ChannelStatus) {
		return
	}
	for index, entry := range channel.Entries {
		if entry.Sequence > end.CommittedSequence && entry.Sequence <= end.LastSequence && entry.Revision != lostRevision {
			channel.Entries[index] = convertToGap(*entry)
			change.Removed = upload.AppendSegments(change.Removed, entry.Renditions, entry.Tracks...)
			change.Entries = append(change.Entries, channel.Entries[index])
			change.LostCount++
		}
	}
	if end.LastSequence >= channel.LastSequence {
		channel.skipLostEntries(end.ChannelStatus, command, s.Clock+saveClockMargin, change)
		s.Channels[end.Channel] = channel
	}
}

// applySpoolEnd skips the sequence numbers up to request.Known. The end of another timeline, as after a
// wipe of all replicas or in the spool of another deployment, applies only to a channel without entries.
func (s *State) applySpoolEnd(channel *Channel, request *upload.Entry, command *Command, change *Change) {
	known := request.Known
	if len(channel.Entries) == 0 && known.LastSequence >= channel.LastSequence {
		channel.TimelineID = known.TimelineID
	}
	if known.LastSequence > channel.LastSequence && known.TimelineID == cmp.Or(channel.TimelineID, s.ID) {
		channel.skipLostEntries(known, command, s.Clock+saveClockMargin, change)
		s.Channels[request.Channel] = channel
	}
}

// lacksEntry reports whether the channel ends before known, or holds another upload under its sequence number.
func (c *Channel) lacksEntry(known upload.ChannelStatus) bool {
	entry := c.findEntry(known.LastSequence)
	return known.LastSequence > c.LastSequence || entry != nil && !entry.SavedAt.Equal(known.SavedAt)
}

// skipLostEntries extends the channel to known with gaps, so that no sequence number names a second segment.
func (c *Channel) skipLostEntries(known upload.ChannelStatus, command *Command, saveClock time.Duration, change *Change) {
	lostCount := known.LastSequence - c.LastSequence
	if last := c.findEntry(c.LastSequence); last == nil || lostCount > uint64(command.Retention/max(last.TargetDuration, ClockStep)) {
		// No entry precedes the lost ones within the retention, so they count as expired.
		c.expireEntries(math.MaxInt64, change)
		c.LastSequence, c.End = known.LastSequence, max(c.End, known.End)
	}
	// The lease was for an entry before the lost ones.
	c.Discontinuity, c.LeaseEnd = max(c.Discontinuity, known.Discontinuity), 0
	for c.LastSequence < known.LastSequence {
		gap := newGapEntry(c.findEntry(c.LastSequence))
		gap.Duration = max((known.End-c.End)/time.Duration(known.LastSequence-c.LastSequence), time.Millisecond)
		gap.Discontinuity, gap.SavedAt = c.Discontinuity, cmp.Or(known.SavedAt, command.SavedAt)
		c.Entries, c.SaveClocks, change.Entries = append(c.Entries, gap), append(c.SaveClocks, saveClock), append(change.Entries, gap)
		c.LastSequence, c.End = gap.Sequence, gap.GetEnd()
	}
	change.LostCount += lostCount
}

// newGapEntry returns the successor of previous, with a gap for each of its renditions and tracks.
func newGapEntry(previous *media.Entry) *media.Entry {
	gap := media.Entry{
		Channel: previous.Channel, Sequence: previous.Sequence + 1, Start: previous.GetEnd(), Revision: lostRevision,
		TargetDuration: previous.TargetDuration, Container: previous.Container, Renditions: previous.Renditions,
		Program: media.Program{
			ProgramTime: previous.GetProgramTime().Add(previous.Duration), Tracks: numberFiles(previous.Tracks, previous.Tracks), Declarations: previous.Declarations,
		},
	}
	for index := range gap.Tracks {
		gap.Tracks[index].Files, gap.Tracks[index].IsDeferred = nil, false
	}
	return convertToGap(gap)
}

// convertToGap returns the last revision of entry, which has no segments.
func convertToGap(entry media.Entry) *media.Entry {
	entry.Revision, entry.Renditions, entry.Tracks = lostRevision, slices.Clone(entry.Renditions), slices.Clone(entry.Tracks)
	for index := range entry.CountSegments() {
		segment := entry.GetSegment(index)
		segment.Length, segment.Digest, segment.InitLength, segment.Late = 0, media.Digest{}, 0, false
	}
	return &entry
}
