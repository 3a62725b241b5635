package bundle

import (
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
)

// selectRemainder returns entry with only the files that continue the previous entry, if no rendition has media, and otherwise entry itself.
// Audio that trails the video is saved with the next entry, also when that is the filler of a dropout.
func selectRemainder(entry *media.Entry) *media.Entry {
	if !entry.LacksVideo() || entry.IsRemainder() {
		return entry
	}
	selected := *entry
	selected.Renditions, selected.Tracks = slices.Clone(entry.Renditions), slices.Clone(entry.Tracks)
	for index := range selected.Renditions {
		rendition := &selected.Renditions[index]
		rendition.Length, rendition.InitLength, rendition.IsFiller = 0, 0, false
	}
	for index := range selected.Tracks {
		track, count := &selected.Tracks[index], 0
		track.Length = track.InitLength
		for _, file := range track.Files {
			if file.IsFiller || file.StartOffset+file.Duration/2 >= 0 {
				break
			}
			track.Length, count = track.Length+file.Length, count+1
		}
		if track.Files = track.Files[:count]; track.Length == track.InitLength {
			track.Length, track.InitLength, track.Files, track.IsDeferred = 0, 0, nil, !track.IsEmbedded
		}
	}
	return &selected
}
