package media

import (
	"iter"
	"time"
)

// TrackKind is the role of a Track.
type TrackKind uint8

// The values are part of the disk and wire formats.
const (
	TrackAudio TrackKind = iota
	TrackSubtitles
	// TrackCaptions is always embedded in the video.
	TrackCaptions
)

// String returns the name that selections, paths and events use.
func (k TrackKind) String() string {
	return [...]string{"audio", "subtitles", "captions", "unknown"}[min(k, TrackCaptions+1)]
}

// Track is an audio or text track that a viewer can select, with its segment for one Entry.
// Kind, Group and Name identify it across entries.
type Track struct {
	Kind TrackKind `json:"kind"`
	// Group is the encoder's GROUP-ID. A rendition plays with the audio tracks of its AudioGroup.
	Group string `json:"group"`
	Name  string `json:"name"`
	// Language is a BCP 47 tag, or empty.
	Language  string `json:"language,omitempty"`
	IsDefault bool   `json:"default,omitempty"`
	// IsEmbedded means that the renditions' segments contain the track, which has no segment of its own.
	IsEmbedded bool      `json:"embedded,omitempty"`
	Container  Container `json:"container,omitempty"`
	// Rendition describes the track's segment. Its Bitrate is already part of that of the Entry's renditions.
	Rendition
	// Files divides the segment into the encoder's files, which follow the initialization section. An encoder cuts
	// audio at other times than video, so an entry can have several. Read it with ListFiles.
	Files []File `json:"files,omitempty"`
	// IsDeferred means that the entry has no file of the track and no gap either: other entries carry the media for its time.
	// The segment is then at most the initialization section.
	IsDeferred bool `json:"deferred,omitempty"`
	// SequenceOffset plus Entry.Sequence numbers the first file, so that the track's files count without holes. The origin sets it.
	SequenceOffset int64 `json:"sequence_offset,omitempty"`
}

// File is one segment of the encoder's playlist for a Track.
type File struct {
	// Length is 0 for a gap.
	Length int `json:"length,omitempty"`
	// StartOffset is the time from the start of the Entry to that of the file. It can be negative.
	StartOffset time.Duration `json:"start_offset,omitempty"`
	Duration    time.Duration `json:"duration"`
	// Keys and IsFiller are as in Rendition.
	Keys     string `json:"keys,omitempty"`
	IsFiller bool   `json:"filler,omitempty"`
}

// CountFiles returns the number of elements of ListFiles.
func (t *Track) CountFiles() int {
	if t.IsDeferred {
		return 0
	}
	return max(1, len(t.Files))
}

// ListFiles yields each file of the track in an entry of entryDuration, with its byte offset in the track's segment.
func (t *Track) ListFiles(entryDuration time.Duration) iter.Seq2[int, File] {
	return func(yield func(int, File) bool) {
		if len(t.Files) == 0 && !t.IsDeferred {
			yield(t.InitLength, File{Length: t.Length - t.InitLength, Duration: entryDuration, Keys: t.Keys})
		}
		offset := t.InitLength
		for _, file := range t.Files {
			if t.IsGap() {
				file.Length = 0
			}
			if !yield(offset, file) {
				return
			}
			offset += file.Length
		}
	}
}

// CountSegments returns the number of valid indexes of GetSegment.
func (e *Entry) CountSegments() int { return len(e.Renditions) + len(e.Tracks) }

// GetSegment describes the segment at index. The indexes of the tracks follow those of the renditions.
func (e *Entry) GetSegment(index int) *Rendition {
	if index < len(e.Renditions) {
		return &e.Renditions[index]
	}
	return &e.Tracks[index-len(e.Renditions)].Rendition
}
