package presentation

import (
	"cmp"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// Content is what a Segment holds.
type Content uint8

const (
	// ContentMedia is the encoder's.
	ContentMedia Content = iota
	// ContentFiller plays like media, but the publisher has generated it in place of missing media.
	ContentFiller
	// ContentGap has no bytes.
	ContentGap
	// ContentEnd follows the last segment of a stream. It has a number, but no bytes, and is not played.
	ContentEnd
)

// Interval is a span of time, relative to the start of an entry.
type Interval struct{ StartOffset, Duration time.Duration }

// Precedes reports whether most of i lies before offset. Encoders cut audio at other times than video, so that decides on which side of a cut it belongs.
func (i Interval) Precedes(offset time.Duration) bool { return i.StartOffset+i.Duration/2 < offset }

// Segment is one file of a track.
type Segment struct {
	// Number counts the track's segments without holes. For a rendition it is the sequence number of Entry.
	Number uint64
	// Period is the number of the segment's period.
	Period uint32
	// Interval is relative to Entry.
	Interval
	Content Content
	// Keys is as in media.Rendition.
	Keys string

	// Entry stores the segment, as the file with FileIndex in its element for media.Entry.GetSegment at StorageIndex.
	Entry                   *media.Entry
	StorageIndex, FileIndex int
	// The segment is Length bytes from Offset of that element.
	Offset, Length int
	Container      media.Container
	// Format describes that element, with its initialization section and its first timestamp. It is never nil.
	Format *media.Rendition
	// StandInID is empty, or the ID of the track that has replaced the requested one in Entry.
	StandInID string
}

// HasData reports whether s is media or filler.
func (s *Segment) HasData() bool { return s.Content <= ContentFiller }

// GetStart returns the media time at which s begins.
func (s *Segment) GetStart() time.Duration { return s.Entry.Start + s.StartOffset }

// GetProgramTime returns the wall-clock time at which s begins.
func (s *Segment) GetProgramTime() time.Time { return s.Entry.GetProgramTime().Add(s.StartOffset) }

// ListSegments returns the segments of track that cover the time of p, in order. firstNumber is the Number of the first, even if there is none yet.
// At the end of a p that grows, the segments that have not been saved yet are missing.
func (p *Presentation) ListSegments(track Track) (firstNumber uint64, segments []Segment) {
	finder := trackFinder{track: track}
	segments = make([]Segment, 0, len(p.Entries)+len(p.following))
	for _, entry := range p.Entries {
		segments = finder.appendSegments(segments, entry)
	}
	endIndex, last := len(segments), p.GetLastEntry()
	for _, entry := range p.following {
		segments = finder.appendSegments(segments, entry)
	}
	for endIndex < len(segments) && segments[endIndex].isLateFor(last) {
		endIndex++
	}
	startIndex := 0
	// A subtitle file can outlast many entries, and its cues have their own times.
	if first := p.Entries[0]; first.Start > 0 && track.IsAudio() {
		// The expiry of the previous entry must not bring its audio back.
		previous := cmp.Or(p.GetEntry(-1), &media.Entry{Start: first.Start, Discontinuity: first.Discontinuity})
		for startIndex < endIndex && segments[startIndex].isLateFor(previous) {
			startIndex++
		}
	}
	firstNumber, _ = track.GetNumbers(p.Entries[0])
	return firstNumber + uint64(startIndex), segments[startIndex:endIndex]
}

// isLateFor reports whether s belongs to the time of earlier, which precedes s.Entry, or to a time before that.
func (s *Segment) isLateFor(earlier *media.Entry) bool {
	return s.Period == earlier.Discontinuity && s.Precedes(min(0, earlier.GetEnd()-s.Entry.Start))
}

// ComputeTargetDuration returns the whole seconds that no entry of p and none of segments exceeds, after rounding.
func (p *Presentation) ComputeTargetDuration(segments []Segment) (targetDuration time.Duration) {
	for _, entry := range p.Entries {
		// Entries from before a change of the encoder's settings can be longer than the newest target.
		targetDuration = max(targetDuration, media.RoundTargetDuration(entry.TargetDuration), entry.Duration.Round(time.Second))
	}
	for index := range segments {
		targetDuration = max(targetDuration, segments[index].Duration.Round(time.Second))
	}
	return targetDuration
}
