package localhls

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"iter"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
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
}

// file is a gap if it has no data.
type file struct {
	media.File
	name string
	data []byte
}

// formatTrackID omits the group, so that a track keeps its playlist when the edge changes to a rendition with another audio group.
func formatTrackID(track *media.Track) string {
	return fmt.Sprintf("%s-%08x", track.Kind, crc32.ChecksumIEEE([]byte(track.Name)))
}

// AddTracks adds the selected tracks to the entry of sequence, which a viewer delivers again after a change of tracks. It returns that entry, or nil.
func (w *Window) AddTracks(sequence uint64, tracks []bundle.Track) *Entry {
	previous := &Entry{}
	for _, entry := range w.entries {
		if entry.Sequence != sequence {
			previous = entry
			continue
		}
		for _, track := range tracks {
			if id := formatTrackID(&track.Track); track.IsSelected && !track.IsEmbedded && entry.trackFiles[id] == nil {
				group := newTrackFiles(entry, &track, previous.trackFiles[id])
				// After an interruption the numbers leave a hole, so that a player does not take the files for contiguous.
				if nextIndex, isKnown := w.nextTrackIndexes[id]; isKnown && previous.trackFiles[id] == nil {
					group.firstIndex = max(entry.Index, nextIndex+1)
				}
				entry.trackFiles[id], w.nextTrackIndexes[id] = group, group.firstIndex+uint64(len(group.files))
			}
		}
		return entry
	}
	return nil
}

// newTrackFiles continues previous, which is the track's group in the previous entry, or nil.
func newTrackFiles(entry *Entry, track *bundle.Track, previous *fileGroup) *fileGroup {
	prefix := fmt.Sprintf("%s-%d-", formatTrackID(&track.Track), entry.Sequence)
	group := &fileGroup{firstIndex: entry.Index}
	if track.InitLength > 0 {
		group.init = file{File: media.File{Keys: track.InitKeys}, name: prefix + "init.mp4", data: track.Data[:track.InitLength]}
	}
	if previous != nil {
		group.firstIndex = previous.firstIndex + uint64(len(previous.files))
		if bytes.Equal(previous.init.data, group.init.data) {
			group.init.name = previous.init.name
		}
	}
	extension, _ := hlstag.GetFileFormat(&track.Track)
	for offset, description := range track.ListFiles(entry.Duration) {
		next := file{File: description, name: fmt.Sprint(prefix, len(group.files), extension)}
		if description.Length > 0 {
			next.data = track.Data[offset : offset+description.Length]
		} else if track.Container == media.ContainerWebVTT {
			next.data, next.Keys = []byte(emptySubtitles), ""
		}
		group.files = append(group.files, next)
	}
	return group
}

// ListFiles yields the name and the bytes of each file of the entry's rendition and tracks.
func (e *Entry) ListFiles() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		files := []file{{name: e.InitName, data: e.Data[:e.InitLength]}, {name: e.GetName(), data: e.Data[e.InitLength:]}}
		for _, group := range e.trackFiles {
			files = append(append(files, group.init), group.files...)
		}
		for _, next := range files {
			if len(next.data) > 0 && !yield(next.name, next.data) {
				return
			}
		}
	}
}
