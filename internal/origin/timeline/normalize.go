package timeline

import (
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// normalizeEntry gives an entry that is not shared yet values that a snapshot and every other node can hold.
// Logs and snapshots of earlier releases can have entries that upload.Entry.Validate now refuses. Of any other
// entry only the time zones change. It writes to no slice of entry, which an earlier revision may share.
func normalizeEntry(entry *media.Entry) {
	entry.SavedAt, entry.ProgramTime = entry.SavedAt.UTC(), entry.ProgramTime.UTC()
	// The media time wraps, so that it still advances from one entry to the next.
	entry.Start &= upload.MaxMediaTime - 1
	entry.Duration, entry.TargetDuration = min(entry.Duration, upload.MaxDuration), max(entry.TargetDuration, upload.MinTargetDuration)
	for index := range entry.CountSegments() {
		if entry.GetSegment(index).Bitrate > upload.MaxBitrate {
			detachSegments(entry)
			entry.GetSegment(index).Bitrate = upload.MaxBitrate
		}
	}
	for trackIndex, track := range entry.Tracks {
		freeLength := track.Length - track.InitLength
		for fileIndex, file := range track.Files {
			if track.IsGap() {
				freeLength = media.MaxSegmentLength
			}
			if file.Length > freeLength {
				detachSegments(entry)
				files := slices.Clone(entry.Tracks[trackIndex].Files)
				files[fileIndex].Length, entry.Tracks[trackIndex].Files = freeLength, files
			}
			freeLength -= min(file.Length, freeLength)
		}
	}
}

// detachSegments gives entry its own copy of the renditions and tracks.
func detachSegments(entry *media.Entry) {
	entry.Renditions, entry.Tracks = slices.Clone(entry.Renditions), slices.Clone(entry.Tracks)
}
