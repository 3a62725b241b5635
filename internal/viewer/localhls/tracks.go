package localhls

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
)

// emptySubtitles replaces a gap in WebVTT.
const emptySubtitles = "WEBVTT\n"

// fileGroup is what one playlist lists for one Entry.
type fileGroup struct {
	// firstIndex is the media sequence number of the first of files.
	firstIndex uint64
	init       file
	files      []file
	// omittedCues holds the blocks that omitRepeatedCues has removed from files.
	omittedCues []byte
}

// file is a segment or an initialization section.
type file struct {
	presentation.Segment
	name string
	data []byte
}

// formatTrackID omits the group, so that a track keeps its playlist when the edge changes to a rendition with another audio group.
func formatTrackID(track *media.Track) string {
	return fmt.Sprintf("%s-%08x", track.Kind, crc32.ChecksumIEEE([]byte(track.Name)))
}

// AddTracks adds the selected tracks to the entry of sequence, which a viewer delivers again after a change of tracks. It returns that entry, or nil.
func (w *Window) AddTracks(sequence uint64, tracks []bundle.Track) *Entry {
	var previous *Entry
	for _, entry := range w.entries {
		if entry.Sequence != sequence {
			previous = entry
			continue
		}
		for _, track := range tracks {
			if name := formatTrackID(&track.Track) + playlistExtension; track.IsSelected && !track.IsEmbedded && entry.groups[name] == nil {
				w.addGroup(entry, previous, name, newTrackFiles(entry, &track))
			}
		}
		return entry
	}
	return nil
}

// AddRemainder appends the files of remainder's tracks to those of the newest entry. It returns that entry, or nil if remainder does not continue it.
func (w *Window) AddRemainder(remainder Segment) *Entry {
	entry := w.GetNewestEntry()
	if entry == nil || w.hasEnded || entry.Discontinuity != remainder.Discontinuity || max(entry.Sequence, entry.remainderSequence)+1 != remainder.Sequence {
		return nil
	}
	entry.remainderSequence = remainder.Sequence
	for _, track := range remainder.Tracks {
		group := entry.groups[formatTrackID(&track.Track)+playlistExtension]
		if group == nil || !track.IsSelected || len(track.Data) <= track.InitLength {
			continue
		}
		added := newTrackFiles(&Entry{Segment: remainder}, &track)
		if len(group.init.data) == 0 {
			group.init = added.init
		} else if !bytes.Equal(group.init.data, added.init.data) {
			continue
		}
		for _, next := range added.files {
			next.Entry, next.StartOffset = entry.newStoredEntry(), next.StartOffset+entry.Duration
			group.files = append(group.files, next)
		}
	}
	return entry
}

// addGroup continues a playlist with the files of entry. previous is the entry before it, or nil.
func (w *Window) addGroup(entry, previous *Entry, playlistName string, group *fileGroup) {
	switch nextIndex, isKnown := w.nextIndexes[playlistName]; {
	case !isKnown:
		group.firstIndex = entry.Index
	case previous == nil || previous.groups[playlistName] == nil:
		// After an interruption the numbers leave a hole, so that a player does not take the files for contiguous.
		group.firstIndex = max(entry.Index, nextIndex+1)
	default:
		last := previous.groups[playlistName]
		group.firstIndex = last.firstIndex + uint64(len(last.files))
		if bytes.Equal(last.init.data, group.init.data) {
			group.init.name = last.init.name
		}
		if entry.IsForBrowser && entry.Discontinuity == previous.Discontinuity {
			// After any other skip than a gap, the player may not have loaded the previous cues.
			group.omitRepeatedCues(last, entry.period != previous.period && !slices.ContainsFunc(entry.skips, func(skip Skip) bool { return skip.Reason != "gap" }))
		}
	}
	entry.groups[playlistName], w.nextIndexes[playlistName] = group, group.firstIndex+uint64(len(group.files))
}

// newStoredEntry returns the timeline entry that stores the rendition of s.
func (s *Segment) newStoredEntry() *media.Entry {
	rendition := s.Rendition
	rendition.Length, rendition.InitLength = len(s.Data), s.InitLength
	return &media.Entry{Sequence: s.Sequence, Duration: s.Duration, Renditions: []media.Rendition{rendition}, Program: media.Program{ProgramTime: s.ProgramTime}}
}

func newRenditionFiles(segment *Segment) *fileGroup {
	return &fileGroup{
		init:  newInitFile(fmt.Sprintf("init-%d.mp4", segment.Sequence), segment.Data[:segment.InitLength]),
		files: []file{{presentation.Track{}.ListStoredSegments(segment.newStoredEntry())[0], fmt.Sprint(segment.Sequence, segment.Extension), segment.Data[segment.InitLength:]}},
	}
}

// newInitFile returns the zero value if data is empty.
func newInitFile(name string, data []byte) file {
	if len(data) == 0 {
		return file{}
	}
	return file{name: name, data: data}
}

func newTrackFiles(entry *Entry, track *bundle.Track) *fileGroup {
	prefix := fmt.Sprintf("%s-%d-", formatTrackID(&track.Track), entry.Sequence)
	group := &fileGroup{init: newInitFile(prefix+"init.mp4", track.Data[:track.InitLength])}
	extension, _ := hlstag.GetFileFormat(&track.Track)
	stored := entry.newStoredEntry()
	stored.Tracks = []media.Track{track.Track}
	for _, segment := range (presentation.Track{TrackID: presentation.FormatTrackID(&track.Track)}).ListStoredSegments(stored) {
		next := file{Segment: segment, name: fmt.Sprint(prefix, segment.FileIndex, extension)}
		if segment.HasData() {
			next.data = track.Data[segment.Offset:][:segment.Length]
		} else if track.Container == media.ContainerWebVTT {
			next.data, next.Keys, next.Content = []byte(emptySubtitles), "", presentation.ContentFiller
		}
		group.files = append(group.files, next)
	}
	return group
}

// ListFiles yields the name and the bytes of each file of the entry's rendition and tracks.
func (e *Entry) ListFiles() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, group := range e.groups {
			for _, next := range append([]file{group.init}, group.files...) {
				if len(next.data) > 0 && !yield(next.name, next.data) {
					return
				}
			}
		}
	}
}
