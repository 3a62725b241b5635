package presentation

import (
	"github.com/bolero-sports/spillway/internal/media"
)

// FindTimeOrigin returns the TimeOrigin of the last entry of timeline. The others must have theirs.
// Timestamps that have left the previous origin by a target duration get a new one, also without a discontinuity.
func FindTimeOrigin(timeline []*media.Entry) (origin media.TimeOrigin) {
	entry := timeline[len(timeline)-1]
	if len(timeline) > 1 && timeline[len(timeline)-2].Discontinuity == entry.Discontinuity {
		origin = timeline[len(timeline)-2].TimeOrigin
	}
	for index := range entry.Renditions {
		rendition := &entry.Renditions[index]
		if entry.Container != media.ContainerFMP4 || rendition.IsGap() || rendition.TimeScale == 0 {
			continue
		}
		timestamp := max(0, media.ConvertTicks(rendition.FirstTimestamp, int64(rendition.TimeScale)))
		if origin.Sequence == 0 || (timestamp-origin.Timestamp-(entry.Start-origin.Start)).Abs() > entry.TargetDuration {
			return media.TimeOrigin{Sequence: entry.Sequence, SavedUnixMicros: entry.SavedAt.UnixMicro(), Start: entry.Start, Timestamp: timestamp}
		}
		break
	}
	return origin
}
