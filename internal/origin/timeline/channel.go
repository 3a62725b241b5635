package timeline

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// leaseSegments is the silence, in segment durations, after which another
// publisher may extend a channel. Live viewers have run out of media by then.
const leaseSegments = media.MaxLiveLagSegments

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

	// PublisherID has saved every entry from PublisherFirstSequence on, and is
	// the only publisher that may append until State.Clock reaches LeaseEnd.
	PublisherID            uint64
	PublisherFirstSequence uint64
	LeaseEnd               time.Duration
}

// GetFirstSequence returns the lowest sequence number that has not expired.
func (c *Channel) GetFirstSequence() uint64 { return c.LastSequence + 1 - uint64(len(c.Entries)) }

func (c *Channel) appendEntry(request *upload.Entry, savedAt time.Time, saveClock time.Duration, change *Change) {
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
		SavedAt:        savedAt,
		Discontinuity:  c.Discontinuity,
		Container:      request.Container,
		Renditions:     request.Renditions,
	}
	c.Entries = append(c.Entries, entry)
	c.SaveClocks = append(c.SaveClocks, saveClock)
	c.LastSequence = entry.Sequence
	c.End += entry.Duration
	c.LeaseEnd = saveClock + leaseSegments*entry.TargetDuration
	change.Entries = append(change.Entries, entry)
	change.Added = upload.AppendSegments(change.Added, entry.Renditions)
}

// mergeEntry reports whether request agrees with a retained entry. If so, its
// segments fill that entry's gaps; only the entry's own publisher may do that.
func (c *Channel) mergeEntry(request *upload.Entry, change *Change) bool {
	if request.Sequence < c.GetFirstSequence() || request.Sequence > c.LastSequence {
		return false
	}
	index := request.Sequence - c.GetFirstSequence()
	saved := c.Entries[index]
	renditions, added, isCompatible := mergeRenditions(saved.Renditions, request.Renditions)
	if !isCompatible {
		return false
	}
	if len(added) == 0 {
		return true
	}
	if request.PublisherID != c.PublisherID || request.Sequence < c.PublisherFirstSequence {
		return false
	}
	revised := *saved
	revised.Revision++
	revised.Renditions = renditions
	c.Entries[index] = &revised
	change.Entries = append(change.Entries, &revised)
	change.Added = append(change.Added, added...)
	return true
}

// mergeRenditions returns saved with its gaps filled from uploaded, and the segments that fill them.
func mergeRenditions(saved, uploaded []media.Rendition) (merged []media.Rendition, added []upload.Segment, isCompatible bool) {
	if len(saved) != len(uploaded) {
		return nil, nil, false
	}
	merged = slices.Clone(saved)
	for index, rendition := range uploaded {
		switch {
		case rendition.IsGap():
		case saved[index].IsGap():
			rendition.Bitrate, rendition.Late = saved[index].Bitrate, true
			merged[index] = rendition
			added = append(added, upload.Segment{Digest: rendition.Digest, Length: rendition.Length})
		case saved[index].Digest != rendition.Digest:
			return nil, nil, false
		}
	}
	return merged, added, true
}

// expireEntries removes the entries that were saved before cutoff.
func (c *Channel) expireEntries(cutoff time.Duration, change *Change) {
	expiredCount, _ := slices.BinarySearch(c.SaveClocks, cutoff)
	for _, entry := range c.Entries[:expiredCount] {
		change.Removed = upload.AppendSegments(change.Removed, entry.Renditions)
	}
	clear(c.Entries[:expiredCount])
	c.Entries, c.SaveClocks = c.Entries[expiredCount:], c.SaveClocks[expiredCount:]
	if len(c.Entries) == 0 {
		// A channel that has ended would keep the arrays of its whole replay window.
		c.Entries, c.SaveClocks = nil, nil
	}
}
