// Package presentation turns a channel's timeline entries into what a player is shown. It has no I/O and no clock.
//
// A channel is a series of streams. A stream is a series of periods, in each of which the timestamps and the encoding are
// continuous. Each track divides the time into segments, which are media, filler or a gap. An entry only stores
// segments: one that has arrived late lies in a later entry, and is presented at its own media time.
//
// A Presentation is a view of entries, and copies none. Selecting one takes a binary search for each period.
package presentation

import (
	"slices"
	"sort"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// A live window has twice the 3 target durations that a stock player stays behind the live point, so that it
// still finds its next segment after a failover. minLiveTargetCount adds entries where they are shorter than the target.
const (
	minLiveEntryCount  = 6
	minLiveTargetCount = 5
)

// maxFollowingCount bounds the entries after a Presentation that are searched for its late segments.
const maxFollowingCount = 4

// Presentation is an interval of one channel's media time.
type Presentation struct {
	// Entries covers the interval. It is contiguous and not empty.
	Entries []*media.Entry
	// earlier and following are the known entries before and after Entries.
	earlier, following []*media.Entry
	// isComplete is set if the entry after Entries belongs to another stream.
	isComplete bool
	// laterEnds holds the ends of streams that ClipEnd has removed, and that another stream of the selection follows.
	laterEnds []*media.Entry
}

// New returns the presentation of all of entries.
func New(entries []*media.Entry) Presentation { return Presentation{Entries: entries} }

// selectEntries returns the part of timeline from startIndex up to endIndex.
func selectEntries(timeline []*media.Entry, startIndex, endIndex int) Presentation {
	return Presentation{Entries: timeline[startIndex:endIndex], earlier: timeline[:startIndex], isComplete: endIndex < len(timeline)}
}

// SelectLive returns the live window of timeline, which lies within the newest stream. Its start never moves backwards as timeline advances.
func SelectLive(timeline []*media.Entry) Presentation {
	startIndex, targetCount := len(timeline), 0.0
	for startIndex > 0 && (len(timeline)-startIndex < minLiveEntryCount || targetCount < minLiveTargetCount) {
		if startIndex < len(timeline) && beginsStream(timeline, startIndex) {
			break
		}
		startIndex--
		targetCount += timeline[startIndex].Duration.Seconds() / media.RoundTargetDuration(timeline[startIndex].TargetDuration).Seconds()
	}
	return selectEntries(timeline, startIndex, len(timeline))
}

// SelectRewindable returns the live window of timeline, extended to the last duration of the newest stream.
func SelectRewindable(timeline []*media.Entry, duration time.Duration) Presentation {
	p := SelectStream(timeline, len(timeline)-1)
	p.ClipStart(min(p.GetEnd()-duration, SelectLive(timeline).Entries[0].Start))
	return p
}

// SelectClip returns the entries that cover the media time from start until end, exclusive, as far as the stream at start has them. The result has ended.
func SelectClip(timeline []*media.Entry, start, end time.Duration) Presentation {
	p := SelectStream(timeline, FindStart(timeline, start))
	p.ClipStart(start)
	count := FindPosition(p.Entries, end-1) + 1
	p.Entries, p.following, p.isComplete = p.Entries[:count], p.Entries[count:min(len(p.Entries), count+maxFollowingCount)], true
	return p
}

// FindPosition returns the index of the last entry of timeline that starts at or before position, or 0.
func FindPosition(timeline []*media.Entry, position time.Duration) int {
	return max(0, sort.Search(len(timeline), func(index int) bool { return timeline[index].Start > position })-1)
}

// FindStart is FindPosition for a player that starts at position. It passes over the end of an earlier stream.
func FindStart(timeline []*media.Entry, position time.Duration) int {
	index := FindPosition(timeline, position)
	for timeline[index].IsEnd && index < len(timeline)-1 {
		index++
	}
	return index
}

// GetLastEntry returns the last of p.Entries.
func (p *Presentation) GetLastEntry() *media.Entry { return p.Entries[len(p.Entries)-1] }

// GetEnd returns the media time at which p ends.
func (p *Presentation) GetEnd() time.Duration { return p.GetLastEntry().GetEnd() }

// HasEnded reports whether p reaches the end of its stream, and so never grows.
func (p *Presentation) HasEnded() bool { return p.isComplete || p.GetLastEntry().IsEnd }

// GetEntry returns the element of p.Entries at index, or the entry that far before or after them. It returns nil if that is not known.
func (p *Presentation) GetEntry(index int) *media.Entry {
	index += len(p.earlier)
	for _, entries := range [...][]*media.Entry{p.earlier, p.Entries, p.following} {
		if index >= 0 && index < len(entries) {
			return entries[index]
		}
		index -= len(entries)
	}
	return nil
}

// MarkEnded makes p end with its last entry, which a later stream follows.
func (p *Presentation) MarkEnded() { p.isComplete = true }

// ClipStart makes p begin with the entry at position.
func (p *Presentation) ClipStart(position time.Duration) {
	if index := FindStart(p.Entries, position); index > 0 {
		p.earlier, p.Entries = p.Entries[:index], p.Entries[index:]
	}
}

// ExtendStart makes p begin at or before the entry with sequence. It changes nothing and returns false unless that is a known entry of the same stream.
func (p *Presentation) ExtendStart(sequence uint64) bool {
	count := p.Entries[0].Sequence - min(sequence, p.Entries[0].Sequence)
	if count > uint64(len(p.earlier)) {
		return false
	}
	index := len(p.earlier) - int(count)
	if slices.ContainsFunc(p.earlier[index:], func(entry *media.Entry) bool { return entry.IsEnd }) {
		return false
	}
	p.earlier, p.Entries = p.earlier[:index], slices.Concat(p.earlier[index:], p.Entries)
	return true
}

// ClipEnd makes p end after entryCount played entries, counted from the one at position. It keeps a p that has no more.
func (p *Presentation) ClipEnd(position time.Duration, entryCount int) {
	for index := FindStart(p.Entries, position); index < len(p.Entries)-1; index++ {
		if p.Entries[index].IsEnd {
			continue
		}
		if entryCount--; entryCount == 0 {
			following := p.Entries[index+1:]
			p.laterEnds = append(listInnerEnds(following), p.laterEnds...)
			p.Entries, p.following, p.isComplete = p.Entries[:index+1], following[:min(len(following), maxFollowingCount)], false
		}
	}
}

// CountLaterEnds returns how many segments of track with ContentEnd lie between the streams that ClipEnd has removed from p.
func (p *Presentation) CountLaterEnds(track Track) (count uint64) {
	for _, end := range p.laterEnds {
		first, next := track.GetNumbers(end)
		count += next - first
	}
	return count
}

// RestoreFiller returns p as live viewers have got it: with the filler that late media has replaced since.
func (p *Presentation) RestoreFiller() Presentation {
	restored := *p
	restored.Entries = make([]*media.Entry, len(p.Entries))
	for index, entry := range p.Entries {
		restored.Entries[index] = entry.RestoreFiller()
	}
	return restored
}

// Version identifies the contents of a Presentation within one timeline.
type Version struct {
	// An entry's revision only increases, so a sum identifies the revisions of a range.
	firstSequence, lastSequence, revisionSum uint64
	laterEndCount                            int
	hasPrevious, hasEnded                    bool
}

// ComputeVersion returns the Version of p.
func (p *Presentation) ComputeVersion() Version {
	version := Version{firstSequence: p.Entries[0].Sequence, lastSequence: p.GetLastEntry().Sequence, laterEndCount: len(p.laterEnds), hasPrevious: len(p.earlier) > 0, hasEnded: p.HasEnded()}
	for _, entry := range p.Entries {
		version.revisionSum += uint64(entry.Revision)
	}
	for _, entry := range p.following {
		version.revisionSum += uint64(entry.Revision) + 1
	}
	return version
}
