package presentation

import (
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
)

// This file is the one adapter from stored entries to segments. It reads gaps, filler, ends, deferred tracks and tracks with several files.

// absentTrack stands for a track that an entry lacks, which is a gap.
var absentTrack media.Track

// ListStoredSegments returns the segments of t that entry stores, whatever their times. A rendition has exactly one.
func (t Track) ListStoredSegments(entry *media.Entry) []Segment {
	finder := trackFinder{track: t}
	return finder.appendSegments(nil, entry)
}

// GetNumbers returns the Number of the first segment of t that entry stores, and of the first that the next entry stores.
func (t Track) GetNumbers(entry *media.Entry) (first, next uint64) {
	finder := trackFinder{track: t}
	template, stored := finder.describeStorage(entry)
	return template.Number, template.Number + uint64(stored.CountFiles())
}

// FindInitSection describes the initialization section of t in entry like a segment, without a time. It returns false if there is none.
func (t Track) FindInitSection(entry *media.Entry) (Segment, bool) {
	finder := trackFinder{track: t}
	section, _ := finder.describeStorage(entry)
	section.Length = section.Format.InitLength
	return section, !section.Format.IsGap() && section.Length > 0
}

// describeStorage returns the fields that all segments of the track in entry share, and its stored form.
func (f *trackFinder) describeStorage(entry *media.Entry) (template Segment, stored media.Track) {
	template = Segment{Number: entry.Sequence, Period: entry.Discontinuity, Entry: entry, Container: entry.Container, Format: &absentTrack.Rendition}
	if f.track.TrackID == "" || f.track.IsKeyframes() {
		template.StorageIndex = ClampRenditionIndex(entry, f.track.RenditionIndex)
		template.Format = &entry.Renditions[template.StorageIndex]
		return template, media.Track{Rendition: *template.Format}
	}
	index, standInID := f.findTrack(entry)
	if index < 0 {
		return template, absentTrack
	}
	track := &entry.Tracks[index]
	template.Number += uint64(track.SequenceOffset)
	template.StorageIndex, template.Container, template.Format, template.StandInID = len(entry.Renditions)+index, track.Container, &track.Rendition, standInID
	return template, *track
}

// HasReadableVideo reports whether a frame can be extracted from a segment of rendition.
func HasReadableVideo(container media.Container, rendition *media.Rendition) bool {
	return container != media.ContainerSynthetic && rendition.Height > 0 && !hlstag.EncryptsWholeFile(rendition.Keys)
}

func (f *trackFinder) appendSegments(segments []Segment, entry *media.Entry) []Segment {
	segment, stored := f.describeStorage(entry)
	for offset, file := range stored.ListFiles(entry.Duration) {
		segment.Interval, segment.Keys, segment.Offset, segment.Length = Interval{file.StartOffset, file.Duration}, file.Keys, offset, max(file.Length, 0)
		switch {
		case entry.IsEnd:
			segment.Content = ContentEnd
		case segment.Length == 0, f.track.IsKeyframes() && !HasReadableVideo(entry.Container, segment.Format):
			segment.Content = ContentGap
		case file.IsFiller || stored.IsFiller:
			segment.Content = ContentFiller
		default:
			segment.Content = ContentMedia
		}
		segments = append(segments, segment)
		segment.Number++
		segment.FileIndex++
	}
	return segments
}
