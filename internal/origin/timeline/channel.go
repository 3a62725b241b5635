package timeline

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// getLeaseDuration returns the silence after entry from which another publisher may extend its
// channel. Live viewers still have media then, so a backup publisher takes over without a stall.
func getLeaseDuration(entry *media.Entry, version int) time.Duration {
	if version < commandVersion {
		return media.MaxLiveLagSegments * entry.TargetDuration
	}
	return entry.TargetDuration * 3 / 2
}

// Channel is the timeline of one channel.
type Channel struct {
	// Entries holds the retained entries, contiguous and ascending. A revision
	// replaces an element, so a reader copies the part that it keeps.
	Entries []*media.Entry
	// SaveClocks is parallel to Entries, and holds upper bounds of their save times on State.Clock.
	SaveClocks []time.Duration

	// LastSequence, End and Discontinuity describe the newest entry, even after it expires.
	LastSequence  uint64
	End           time.Duration
	Discontinuity uint32
	// TimelineID, unless 0, is the earlier timeline whose sequence numbers the channel continues.
	TimelineID uint64

	// PublisherID has saved every entry from PublisherFirstSequence on, and is
	// the only publisher that may append until State.Clock reaches LeaseEnd.
	PublisherID            uint64
	PublisherFirstSequence uint64
	LeaseEnd               time.Duration
	LastUpload             LastUpload

	// Omissions is that of the newest upload.
	Omissions []string
}

// GetFirstSequence returns the lowest sequence number that has not expired.
func (c *Channel) GetFirstSequence() uint64 { return c.LastSequence + 1 - uint64(len(c.Entries)) }

// findEntry returns the retained entry with sequence, or nil.
func (c *Channel) findEntry(sequence uint64) *media.Entry {
	if sequence < c.GetFirstSequence() || sequence > c.LastSequence {
		return nil
	}
	return c.Entries[sequence-c.GetFirstSequence()]
}

func (c *Channel) appendEntry(request *upload.Entry, command *Command, saveClock time.Duration, change *Change) {
	isNewPublisher := c.LastSequence == 0 || request.PublisherID != c.PublisherID
	if isNewPublisher {
		c.PublisherID, c.PublisherFirstSequence = request.PublisherID, request.Sequence
	}
	if c.LastSequence > 0 && (isNewPublisher || request.Discontinuity) {
		c.Discontinuity++
	}
	entry := &media.Entry{
		Channel:        request.Channel,
		Sequence:       request.Sequence,
		Duration:       request.Duration,
		Start:          c.End,
		TargetDuration: request.TargetDuration,
		SavedAt:        command.SavedAt,
		HoldDuration:   command.HoldDuration + request.HoldDuration,
		Discontinuity:  c.Discontinuity,
		Container:      request.Container,
		Renditions:     request.Renditions,
		Program:        request.Program,
	}
	if len(c.Entries) > 0 {
		entry.Tracks = numberFiles(entry.Tracks, c.Entries[len(c.Entries)-1].Tracks)
	}
	c.Entries = append(c.Entries, entry)
	c.SaveClocks = append(c.SaveClocks, saveClock)
	c.LastSequence = entry.Sequence
	c.End += entry.Duration
	c.LeaseEnd = saveClock + getLeaseDuration(entry, command.Version)
	c.LastUpload = newLastUpload(entry, request.Source)
	c.Omissions = request.Omissions
	change.Entries = append(change.Entries, entry)
	change.Added = upload.AppendSegments(change.Added, entry.Renditions, entry.Tracks...)
}

// numberFiles returns a copy of tracks whose file numbers continue those of previous.
// A track with a new name continues the first of its kind, for which it stands in.
func numberFiles(tracks, previous []media.Track) []media.Track {
	tracks = slices.Clone(tracks)
	for index := range tracks {
		track := &tracks[index]
		for _, earlier := range slices.Backward(previous) {
			if earlier.Kind == track.Kind && !earlier.IsEmbedded {
				track.SequenceOffset = earlier.SequenceOffset + int64(earlier.CountFiles()) - 1
				if earlier.Group == track.Group && earlier.Name == track.Name {
					break
				}
			}
		}
	}
	return tracks
}

// mergeEntry reports whether request agrees with a retained entry. If so, its
// segments fill that entry's gaps; only the entry's own publisher may do that.
func (c *Channel) mergeEntry(request *upload.Entry, change *Change) bool {
	saved := c.findEntry(request.Sequence)
	if saved == nil {
		return false
	}
	revised, added, isCompatible := mergeSegments(saved, request)
	if !isCompatible {
		return false
	}
	if len(added) == 0 {
		return true
	}
	if request.PublisherID != c.PublisherID || request.Sequence < c.PublisherFirstSequence || saved.Revision == lostRevision {
		return false
	}
	revised.Revision++
	c.Entries[request.Sequence-c.GetFirstSequence()] = revised
	change.Entries = append(change.Entries, revised)
	change.Added = append(change.Added, added...)
	return true
}

// mergeSegments returns a copy of saved with its gaps filled from request, and the segments that fill them.
func mergeSegments(saved *media.Entry, request *upload.Entry) (merged *media.Entry, added []upload.Segment, isCompatible bool) {
	if len(saved.Renditions) != len(request.Renditions) || len(saved.Tracks) != len(request.Tracks) || saved.IsEnd != request.IsEnd {
		return nil, nil, false
	}
	merged = new(*saved)
	merged.Renditions, merged.Tracks = slices.Clone(saved.Renditions), slices.Clone(saved.Tracks)
	uploaded := media.Entry{Renditions: request.Renditions, Program: request.Program}
	for index := range saved.CountSegments() {
		switch rendition, target := *uploaded.GetSegment(index), merged.GetSegment(index); {
		case rendition.IsGap():
		case target.IsGap():
			rendition.Bitrate, rendition.Late = target.Bitrate, true
			*target = rendition
			added = append(added, upload.Segment{Digest: rendition.Digest, Length: rendition.Length})
		case target.Digest != rendition.Digest:
			return nil, nil, false
		}
	}
	return merged, added, true
}

// expireEntries removes the entries that were saved before cutoff.
func (c *Channel) expireEntries(cutoff time.Duration, change *Change) {
	expiredCount, _ := slices.BinarySearch(c.SaveClocks, cutoff)
	for _, entry := range c.Entries[:expiredCount] {
		change.Removed = upload.AppendSegments(change.Removed, entry.Renditions, entry.Tracks...)
	}
	clear(c.Entries[:expiredCount])
	c.Entries, c.SaveClocks = c.Entries[expiredCount:], c.SaveClocks[expiredCount:]
	if len(c.Entries) == 0 {
		// A channel that has ended would keep the arrays of its whole replay window.
		c.Entries, c.SaveClocks = nil, nil
	}
}
