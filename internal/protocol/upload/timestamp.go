package upload

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// wholeSecondPeriod is the shortest multiple of the range of an MPEG-TS timestamp that is a whole number of seconds.
const wholeSecondPeriod = 1 << 29

// FindEndTimestamp returns the timestamp at which an entry with renditions and duration ends, if it has one.
// It omits whole periods of MPEG-TS, so that no value overflows.
func FindEndTimestamp(renditions []media.Rendition, duration time.Duration) (end time.Duration, isFound bool) {
	index := slices.IndexFunc(renditions, func(rendition media.Rendition) bool { return rendition.TimeScale != 0 && rendition.HasMedia() })
	if index < 0 {
		return 0, false
	}
	timestamp, scale := renditions[index].FirstTimestamp, int64(renditions[index].TimeScale)
	return time.Duration(timestamp/scale%wholeSecondPeriod*int64(time.Second)+timestamp%scale*int64(time.Second)/scale) + duration, true
}
