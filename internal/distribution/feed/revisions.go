package feed

import (
	"math"
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// LostRevision is the revision of a gap that replaces an entry which the origin has lost. The origin pushes only some entries of a long loss.
	LostRevision = math.MaxUint32
	// MaxLostEntryCount is the number of lost entries after which a reader stops paging, because a loss can have any length.
	MaxLostEntryCount = 4 * MaxListCount
	// epochLength is the number of revisions of one channel after which Revisions.Epoch changes.
	epochLength = 32
	// maxRevisionCount is the number of revised entries that a Window keeps per channel besides its newest
	// entries. The second epoch corrects the answers of an upstream that is behind this node.
	maxRevisionCount = 2 * epochLength
)

// Revisions is an immutable snapshot of the revised entries of one channel that a Window knows. A late segment
// or a loss revises an entry of any age, so a cached entry is current only after GetLatest, and only within one Epoch.
type Revisions struct {
	// Epoch changes before the Window forgets a revision, and when it may have missed one.
	Epoch uint64
	// older holds revisions of entries before recent, in order of arrival.
	older  []Record
	recent []*media.Entry
}

// GetRevisions returns the revisions of channel.
func (w *Window) GetRevisions(channel string) Revisions {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	if window := w.channels[channel]; window != nil {
		return Revisions{window.revisionCount / epochLength, window.revisions, window.entries}
	}
	return Revisions{}
}

// GetLatest returns the highest known revision of entry.
func (r Revisions) GetLatest(entry *media.Entry) *media.Entry {
	return r.UpdateEntries([]*media.Entry{entry})[0]
}

// UpdateEntries returns entries, which are contiguous and ascending, in their highest known revisions. It copies entries only if one is outdated.
func (r Revisions) UpdateEntries(entries []*media.Entry) []*media.Entry {
	if len(entries) == 0 {
		return entries
	}
	isCopy := false
	replaceEntry := func(revised *media.Entry) {
		if index := revised.Sequence - entries[0].Sequence; index < uint64(len(entries)) && revised.Revision > entries[index].Revision {
			if !isCopy {
				entries, isCopy = slices.Clone(entries), true
			}
			entries[index] = revised
		}
	}
	for _, record := range r.older {
		replaceEntry(record.Entry)
	}
	for _, entry := range r.recent {
		replaceEntry(entry)
	}
	return entries
}

// addRevision keeps record, whose entry precedes c.records, and reports whether it is a revision that c did not know.
func (c *channelWindow) addRevision(record Record) bool {
	hasSameSequence := func(known Record) bool { return known.Entry.Sequence == record.Entry.Sequence }
	if index := slices.IndexFunc(c.revisions, hasSameSequence); record.Entry.Revision == 0 || index >= 0 && c.revisions[index].Entry.Revision >= record.Entry.Revision {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(c.revisions), hasSameSequence)
	c.revisions = slices.Concat(others[max(0, len(others)+1-maxRevisionCount):], []Record{record})
	c.revisionCount++
	return true
}

// advanceEpoch invalidates every cached entry of the channel.
func (c *channelWindow) advanceEpoch() { c.revisionCount += epochLength }

// CountLostEntries returns the number of entries with LostRevision.
func CountLostEntries(entries []*media.Entry) (count int) {
	for _, entry := range entries {
		if entry.Revision == LostRevision {
			count++
		}
	}
	return count
}

func isLostRecord(record Record) bool { return record.Entry.Revision == LostRevision }

// ListLostSequences returns the entries of channel that the Window holds with LostRevision, in ascending order.
func (w *Window) ListLostSequences(channel string) (sequences []uint64) {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	if window := w.channels[channel]; window != nil {
		for _, record := range slices.Concat(window.revisions, window.records) {
			if isLostRecord(record) {
				sequences = append(sequences, record.Entry.Sequence)
			}
		}
	}
	slices.Sort(sequences)
	return sequences
}

// revertLoss takes an entry from a later position than c's. If it revises one that c holds as lost, a newer
// backup has brought it back. c then accepts it, and forgets its older gaps, for which the origin answers.
func (c *channelWindow) revertLoss(entry *media.Entry) {
	isItsGap := func(record Record) bool { return record.Entry.Sequence == entry.Sequence && isLostRecord(record) }
	if entry.Revision == 0 || entry.Revision == LostRevision || !slices.ContainsFunc(slices.Concat(c.revisions, c.records), isItsGap) {
		return
	}
	c.revisions = slices.DeleteFunc(slices.Clone(c.revisions), isLostRecord)
	c.advanceEpoch()
	if index, isRecent := c.findIndex(entry.Sequence); isRecent {
		// insertRecord follows, and replaces this lower revision.
		c.entries = slices.Clone(c.entries)
		c.entries[index] = &media.Entry{Sequence: entry.Sequence}
	}
}
