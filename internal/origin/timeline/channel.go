package timeline

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// getLeaseDuration returns the silence after entry from which another publisher may extend its
// channel. Live viewers still have media then, so a backup publisher takes over without a stall.
func getLeaseDuration(entry *media.Entry, version int) time.Duration {
	if version < PreviousCommandVersion {
		return media.MaxLiveLagSegments * entry.TargetDuration
	}
	return entry.TargetDuration * 3 / 2
}

// Channel is the timeline of one channel.
type Channel struct {
	// Entries holds the retained entries in ascending order, except for the gaps that Losses computes.
	// A revision replaces an element, so a reader copies the part that it keeps.
	Entries []*media.Entry
	// SaveClocks is parallel to Entries, and holds upper bounds of their save times on State.Clock.
	SaveClocks []time.Duration
	// Losses holds the retained losses of which Entries has only some gaps, in ascending order.
	Losses []*Loss
	// Placements has an element for each retained entry that was a candidate, in ascending order.
	Placements []Placement

	// LastSequence, End and Discontinuity describe the newest entry, even after it expires.
	LastSequence  uint64
	End           time.Duration
	Discontinuity uint32
	// StreamEndSequence is as in upload.ChannelStatus.
	StreamEndSequence uint64
	// ExpiredEnds holds the latest ends of streams that have expired, by which replays stay numbered. It is replaced, never modified.
	ExpiredEnds []*media.Entry
	// LostTrackOffsets is set from a Loss until the next entry, since the lost entries may have had other tracks than their gaps.
	LostTrackOffsets *upload.TrackOffsets
	// LostEndTimestamp lasts as long. Unless 0, it is the end of the lost entries' timestamps, and LostEndSavedAt the SavedAt of the last.
	LostEndTimestamp time.Duration
	LostEndSavedAt   time.Time
	// TimelineID, unless 0, is the earlier timeline whose sequence numbers the channel continues.
	TimelineID uint64

	// PublisherID has saved every entry from PublisherFirstSequence on, and is
	// the only publisher that may append until State.Clock reaches LeaseEnd.
	PublisherID            uint64
	PublisherFirstSequence uint64
	LeaseEnd               time.Duration
	LastUpload             LastUpload
	// EarlierPublishers holds up to maxEarlierPublisherCount predecessors. It is replaced, never modified.
	EarlierPublishers []PublisherRange

	// Omissions is that of the newest upload.
	Omissions []string
}

const maxEarlierPublisherCount = 8

// PublisherRange says that one publisher has saved the entries in [FirstSequence, NextSequence).
type PublisherRange struct {
	PublisherID, FirstSequence, NextSequence uint64
	// The last ReservedCount of them began as gaps for its segments up to the source time MaxSourceUnixNanos.
	ReservedCount      uint64
	MaxSourceUnixNanos int64
}

// isOwnedBy reports whether the publisher of request has saved its sequence number.
func (c *Channel) isOwnedBy(request *upload.Entry) bool {
	return request.PublisherID == c.PublisherID && request.Sequence >= c.PublisherFirstSequence
}

// wasOwnedBy is isOwnedBy for a late request whose publisher has lost the channel since.
func (c *Channel) wasOwnedBy(request *upload.Entry) bool {
	return request.IsLate && slices.ContainsFunc(c.EarlierPublishers, func(saved PublisherRange) bool {
		return request.PublisherID == saved.PublisherID && request.Sequence >= saved.FirstSequence && request.Sequence < saved.NextSequence
	})
}

// GetFirstSequence returns the lowest sequence number that has not expired.
func (c *Channel) GetFirstSequence() uint64 {
	if len(c.Entries) == 0 {
		return c.LastSequence + 1
	}
	return c.Entries[0].Sequence
}

// ListEntries returns the retained entries whose sequence numbers are in [from, from+count).
func (c *Channel) ListEntries(from uint64, count int) (entries []*media.Entry) {
	for offset := range count {
		if entry := c.findEntry(from + uint64(offset)); entry != nil {
			entries = append(entries, entry)
		}
	}
	return entries
}

// ListFeedEntries returns what an empty feed.Window needs, in the order of a feed.Update.
func (c *Channel) ListFeedEntries() []*media.Entry {
	if len(c.Entries) == 0 {
		return nil
	}
	olderCount := max(0, len(c.Entries)-feed.WindowLength)
	entries := slices.Concat(c.Entries[olderCount:], c.ListEntries(c.StreamEndSequence, 1), c.ExpiredEnds)
	for _, entry := range c.Entries[:olderCount] {
		if feed.IsKeptWhenOlder(entry) && entry.Sequence != c.StreamEndSequence {
			entries = append(entries, entry)
		}
	}
	return entries
}

// FindEntryBeforeEnd returns the entry that contains the media time offset before the channel's end, or nil if that has expired.
func (c *Channel) FindEntryBeforeEnd(offset time.Duration) *media.Entry {
	newest, firstSequence := c.findEntry(c.LastSequence), c.GetFirstSequence()
	if newest == nil {
		return nil
	}
	earlierCount := sort.Search(int(c.LastSequence+1-firstSequence), func(index int) bool {
		return c.findEntry(firstSequence+uint64(index)).Start > newest.GetEnd()-offset
	})
	return c.findEntry(firstSequence + uint64(earlierCount) - 1)
}

// ExpectsUpload reports whether the publisher may still repeat its upload of sequence at State.Clock clock, which restores a lost file.
func (c *Channel) ExpectsUpload(sequence uint64, clock time.Duration) bool {
	return sequence+feed.WindowLength > c.LastSequence && clock < c.LeaseEnd
}

// findIndex returns the index of sequence in Entries.
func (c *Channel) findIndex(sequence uint64) (index int, isStored bool) {
	return slices.BinarySearchFunc(c.Entries, sequence, func(entry *media.Entry, target uint64) int { return cmp.Compare(entry.Sequence, target) })
}

// findEntry returns the retained entry with sequence, or nil.
func (c *Channel) findEntry(sequence uint64) *media.Entry {
	if sequence < c.GetFirstSequence() || sequence > c.LastSequence {
		return nil
	}
	if index, isStored := c.findIndex(sequence); isStored {
		return c.Entries[index]
	}
	return c.Losses[c.countLossesBefore(sequence)].newGap(sequence)
}

func (c *Channel) countLossesBefore(sequence uint64) int {
	return sort.Search(len(c.Losses), func(index int) bool { return c.Losses[index].Known.LastSequence >= sequence })
}

func (c *Channel) getTrackOffsets() upload.TrackOffsets {
	switch {
	case c.LostTrackOffsets != nil:
		return *c.LostTrackOffsets
	case len(c.Entries) > 0:
		return upload.NewTrackOffsets(c.Entries[len(c.Entries)-1].Tracks)
	}
	return upload.TrackOffsets{}
}

// storeEntry makes entry the channel's newest.
func (c *Channel) storeEntry(entry *media.Entry, saveClock time.Duration, change *Change) {
	c.LastSequence, c.End, c.LostTrackOffsets, c.LostEndTimestamp, c.LostEndSavedAt = entry.Sequence, entry.GetEnd(), nil, 0, time.Time{}
	if entry.IsEnd {
		c.StreamEndSequence = entry.Sequence
	}
	normalizeEntry(entry)
	c.Entries, c.SaveClocks, change.Entries = append(c.Entries, entry), append(c.SaveClocks, saveClock), append(change.Entries, entry)
	entry.ContainerChange, entry.TimeOrigin = presentation.FindContainerChange(c.Entries), presentation.FindTimeOrigin(c.Entries)
}

func (c *Channel) appendEntry(request *upload.Entry, command *Command, saveClock time.Duration, change *Change) {
	isNewPublisher := c.LastSequence == 0 || request.PublisherID != c.PublisherID
	if isNewPublisher {
		if command.Version >= outlineCommandVersion {
			kept := c.EarlierPublishers[max(0, len(c.EarlierPublishers)+1-maxEarlierPublisherCount):]
			c.EarlierPublishers = append(slices.Clip(kept), c.endPublisherRange(request, command, saveClock, change))
		}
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
	entry.Tracks = c.getTrackOffsets().NumberFiles(entry.Tracks)
	if command.Version >= languageCommandVersion && c.LostTrackOffsets == nil && len(c.Entries) > 0 {
		upload.ContinueLanguages(entry.Tracks, c.Entries[len(c.Entries)-1].Tracks)
	}
	c.storeEntry(entry, saveClock, change)
	c.LeaseEnd = saveClock + getLeaseDuration(entry, command.Version)
	c.LastUpload = newLastUpload(entry, request.Source)
	c.Omissions = request.Omissions
	change.Added = upload.AppendSegments(change.Added, entry.Renditions, entry.Tracks...)
}

// mergeEntry reports whether request agrees with a retained entry. If so, its
// segments fill that entry's gaps; only the entry's own publisher may do that.
func (c *Channel) mergeEntry(request *upload.Entry, command *Command, change *Change) bool {
	saved := c.findEntry(request.Sequence)
	if saved == nil {
		return false
	}
	fitted := c.fitReservedGap(saved, request)
	request = cmp.Or(fitted, request)
	revised, added, isCompatible := mergeSegments(saved, request)
	if !isCompatible {
		return false
	}
	if len(added) == 0 {
		return true
	}
	if isOwner := fitted != nil || c.isOwnedBy(request) || command.Version >= outlineCommandVersion && c.wasOwnedBy(request); !isOwner || saved.Revision == lostRevision {
		return false
	}
	if command.Version >= lossCommandVersion && !mergeFiles(revised, saved, request) {
		return false
	}
	if fitted != nil {
		revised.Tags = fitted.Tags
	}
	c.storeRevision(revised, added, change)
	return true
}

// storeRevision replaces a stored entry by revised, a changed copy that has gained the segments added.
func (c *Channel) storeRevision(revised *media.Entry, added []upload.Segment, change *Change) {
	revised.Revision++
	normalizeEntry(revised)
	index, _ := c.findIndex(revised.Sequence)
	c.Entries[index] = revised
	change.Entries = append(change.Entries, revised)
	change.Added = append(change.Added, added...)
}

// mergeSegments returns a copy of saved in which the media of request replaces gaps and filler, and the segments that it has gained.
func mergeSegments(saved *media.Entry, request *upload.Entry) (merged *media.Entry, added []upload.Segment, isCompatible bool) {
	if len(saved.Renditions) != len(request.Renditions) || len(saved.Tracks) != len(request.Tracks) || saved.IsEnd != request.IsEnd {
		return nil, nil, false
	}
	merged = new(*saved)
	detachSegments(merged)
	uploaded := media.Entry{Renditions: request.Renditions, Program: request.Program}
	for index := range saved.CountSegments() {
		switch rendition, target := *uploaded.GetSegment(index), merged.GetSegment(index); {
		case !rendition.HasMedia():
		case !target.HasMedia():
			rendition.Bitrate, rendition.Late, rendition.ReplacedFiller = target.Bitrate, true, saved.DescribeFiller(index)
			*target = rendition
			added = append(added, upload.Segment{Digest: rendition.Digest, Length: rendition.Length})
		case target.Digest != rendition.Digest:
			return nil, nil, false
		}
	}
	return merged, added, true
}

// mergeFiles gives the tracks that request has filled in revised the files of their segments, with the times of the gaps, which live playlists still list.
// It reports false if that would change the file numbers of later entries.
func mergeFiles(revised, saved *media.Entry, request *upload.Entry) bool {
	for index := range revised.Tracks {
		if track, uploaded := &revised.Tracks[index], &request.Tracks[index]; !saved.Tracks[index].HasMedia() && track.HasMedia() {
			if uploaded.CountFiles() != track.CountFiles() {
				return false
			}
			track.Files = slices.Clone(uploaded.Files)
			files := track.Files
			for _, gap := range saved.Tracks[index].ListFiles(saved.Duration) {
				if len(files) > 0 {
					files[0].StartOffset, files[0].Duration, files = gap.StartOffset, gap.Duration, files[1:]
				}
			}
		}
	}
	return true
}

// expireEntries removes the entries that were saved before cutoff.
func (c *Channel) expireEntries(cutoff time.Duration, change *Change) {
	expiredCount, _ := slices.BinarySearch(c.SaveClocks, cutoff)
	for _, entry := range c.Entries[:expiredCount] {
		change.Removed = upload.AppendSegments(change.Removed, entry.Renditions, entry.Tracks...)
		if entry.IsEnd {
			c.ExpiredEnds = append(slices.Clip(c.ExpiredEnds[max(0, len(c.ExpiredEnds)+1-feed.MaxStreamEndCount):]), entry)
		}
	}
	clear(c.Entries[:expiredCount])
	c.Entries, c.SaveClocks = c.Entries[expiredCount:], c.SaveClocks[expiredCount:]
	c.Losses = slices.Delete(c.Losses, 0, c.countLossesBefore(c.GetFirstSequence()))
	for len(c.Placements) > 0 && c.Placements[0].Sequence < c.GetFirstSequence() {
		c.Placements = c.Placements[1:]
	}
	if len(c.Entries) == 0 {
		// A channel that has ended would keep the arrays of its whole replay window.
		c.Entries, c.SaveClocks, c.Placements = nil, nil, nil
	}
}
