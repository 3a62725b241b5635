package ingest

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	maxTargetDuration = 30 * time.Second
	// durationSampleCount is how many of the encoder's segments decide the target duration.
	durationSampleCount = 16
)

// targetEstimator derives a channel's target duration from the segments that its encoder sends.
// Viewers stay three target durations behind, so it must cover the interval between uploads.
type targetEstimator struct {
	minimum, current time.Duration
	durations        []time.Duration
	lastEnd          time.Duration
}

// getMaxDuration returns the longest duration that HLS rounds to no more than the playlists' target duration.
func getMaxDuration(target time.Duration) time.Duration {
	return min(target+min(target/4, time.Second/2), media.RoundTargetDuration(target)+time.Second/2) - time.Millisecond
}

// addSegment returns the target duration from this segment on. One long segment, as after an outage, does not change it.
// That holds for the first one after the publisher's own outage too, which previousDuration, if not 0, shows to be exceptional.
func (e *targetEstimator) addSegment(start, duration, previousDuration time.Duration) time.Duration {
	if len(e.durations) == 0 && previousDuration > 0 {
		duration = min(duration, previousDuration)
	}
	if len(e.durations) > 0 && start < e.lastEnd-min(duration, e.durations[len(e.durations)-1])/2 {
		return e.current
	}
	e.durations, e.lastEnd = append(e.durations[max(0, len(e.durations)+1-durationSampleCount):], duration), start+duration
	overlongCount := 0
	for _, recent := range e.durations {
		if recent > getMaxDuration(e.current) {
			overlongCount++
		}
	}
	longest := slices.Max(e.durations)
	// The first segment can be a fraction of the encoder's, if its source was joined between keyframes.
	isStart := len(e.durations) == 1 || len(e.durations) == 2 && e.durations[0] < e.minimum*3/4 && overlongCount > 0
	if isStart || overlongCount > 1 || len(e.durations) == durationSampleCount && longest <= e.current/2 {
		if e.current = e.minimum; longest > getMaxDuration(e.minimum) {
			e.current = min(media.RoundTargetDuration(longest), maxTargetDuration)
		}
	}
	return e.current
}

// reset makes the next segment the first of an encoder.
func (e *targetEstimator) reset() { e.durations = nil }
