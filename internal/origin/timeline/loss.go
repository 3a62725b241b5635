package timeline

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// lostRevision makes the gap of a lost entry replace that entry at the shields and edges that still list it.
const lostRevision = math.MaxUint32

// hasLostEntries reports whether known is ahead of the channel. If known is from another timeline than timelineID,
// as after a wipe of all replicas or in the spool of another deployment, it applies only to a channel without entries.
func (c *Channel) hasLostEntries(known upload.ChannelStatus, timelineID uint64) bool {
	return known.LastSequence > c.LastSequence && (len(c.Entries) == 0 || known.TimelineID == 0 || known.TimelineID == timelineID)
}

// IsBehindUpload reports whether applying request would skip sequence numbers up to request.Known.
func (s *State) IsBehindUpload(request upload.Entry) bool {
	channel := cmp.Or(s.Channels[request.Channel], &s.Retired)
	return channel.hasLostEntries(request.Known, cmp.Or(channel.TimelineID, s.ID))
}

// skipLostEntries extends the channel to request.Known, because the log has lost the entries up to there.
// They become gaps with the renditions and tracks of request, so that no sequence number names a second segment.
func (c *Channel) skipLostEntries(request *upload.Entry, command *Command, saveClock time.Duration, change *Change) {
	known := request.Known
	c.TimelineID = cmp.Or(known.TimelineID, c.TimelineID)
	lostCount := known.LastSequence - c.LastSequence
	if len(c.Entries) == 0 || lostCount > uint64(command.Retention/max(request.TargetDuration, ClockStep)) {
		// No entry precedes the lost ones within the retention, so they count as expired.
		c.expireEntries(math.MaxInt64, change)
		c.LastSequence, c.End = known.LastSequence, max(c.End, known.End)
	}
	// The lease was for an entry before the lost ones.
	c.Discontinuity, c.PublisherFirstSequence, c.LeaseEnd = max(c.Discontinuity, known.Discontinuity), known.LastSequence+1, 0
	for gap := newGapEntry(request); c.LastSequence < known.LastSequence; {
		gap.Duration = max((known.End-c.End)/time.Duration(known.LastSequence-c.LastSequence), time.Millisecond)
		gap.Sequence, gap.Start, gap.Discontinuity, gap.SavedAt = c.LastSequence+1, c.End, c.Discontinuity, command.SavedAt
		previous := c.Entries[len(c.Entries)-1]
		gap.ProgramTime, gap.Tracks = previous.GetProgramTime().Add(previous.Duration), numberFiles(gap.Tracks, previous.Tracks)
		entry := new(gap)
		c.Entries, c.SaveClocks, change.Entries = append(c.Entries, entry), append(c.SaveClocks, saveClock), append(change.Entries, entry)
		c.LastSequence, c.End = gap.Sequence, c.End+gap.Duration
	}
	change.LostCount += lostCount
}

func newGapEntry(request *upload.Entry) media.Entry {
	gap := media.Entry{
		Channel: request.Channel, Revision: lostRevision, TargetDuration: request.TargetDuration, Container: request.Container,
		Renditions: slices.Clone(request.Renditions), Program: media.Program{Tracks: slices.Clone(request.Tracks), Declarations: request.Declarations},
	}
	for index := range gap.CountSegments() {
		segment := gap.GetSegment(index)
		segment.Length, segment.Digest, segment.InitLength = 0, media.Digest{}, 0
	}
	for index := range gap.Tracks {
		gap.Tracks[index].Files, gap.Tracks[index].IsDeferred = nil, false
	}
	return gap
}
