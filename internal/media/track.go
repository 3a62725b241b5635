package media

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
