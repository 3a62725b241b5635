package hlsformat

import (
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
)

// markDateSteps adds a discontinuity to items at each step in the dates, for a script player whose first playlist has ended.
// Shaka Player ends at the sum of the durations, but puts each segment at its date unless a discontinuity precedes it.
// A running playlist cannot have these, because the expiry of one would renumber the rest.
func (p *MediaPlaylist) markDateSteps(items []hlsplaylist.Item) {
	if p.Profile != ProfileScript || !p.IsClip && !p.HadEndedAtJoin || slices.ContainsFunc(p.Entries, excludesDateStepMarks) {
		return
	}
	entries, stepCount := p.Entries, uint32(0)
	for _, item := range items {
		for ; len(entries) > 1 && entries[0].Sequence < item.Entry.Sequence; entries = entries[1:] {
			if previous, entry := entries[0], entries[1]; !entry.IsEnd && entry.Discontinuity == previous.Discontinuity && presentation.HasDateStep(previous, entry) {
				stepCount++
			}
		}
		item.Period += stepCount
	}
}

// excludesDateStepMarks reports whether a discontinuity harms a playlist with entry. It can shift subtitles. In fMP4,
// hls.js leaves a hole of the video's composition offset there, and then never reports the end.
func excludesDateStepMarks(entry *media.Entry) bool {
	return entry.Container == media.ContainerFMP4 || slices.ContainsFunc(entry.Tracks, func(track media.Track) bool { return track.Kind == media.TrackSubtitles })
}
