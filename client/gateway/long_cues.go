package gateway

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

// maxCueDuration is constant, so that the encoder's repeats of a cue have equal pieces.
const maxCueDuration = 2 * time.Second

// splitLongCues divides the longer WebVTT cues of segment. Before it appends a file,
// Shaka Player removes every cue that began before the playlist's start, even one that is showing.
func splitLongCues(segment *client.Segment) {
	segment.Tracks = slices.Clone(segment.Tracks)
	for trackIndex, track := range segment.Tracks {
		if !track.IsSelected || track.Container != client.ContainerWebVTT {
			continue
		}
		var data []byte
		files := slices.Clone(track.Files)
		for index, file := range files {
			body := track.Data[file.Offset:][:file.Length]
			if len(file.Keys) == 0 {
				body = remux.SplitLongCues(body, maxCueDuration)
			}
			files[index].Offset, files[index].Length, data = len(data), len(body), append(data, body...)
		}
		segment.Tracks[trackIndex].Data, segment.Tracks[trackIndex].Files = data, files
	}
}
