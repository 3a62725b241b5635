package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	maxTargetDuration = 30 * time.Second
	// durationSampleCount is how many of the encoder's segments decide the target duration.
	durationSampleCount = 16
	// keyframeTolerance is how much regular keyframe intervals differ: by one frame.
	keyframeTolerance = 50 * time.Millisecond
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

// inferUsualDuration returns the duration of the encoder's segments, as far as one segment shows it. After an outage
// of the publisher, ffmpeg sends all that it could not upload as one segment, without the keyframes at which it tried.
func (e *targetEstimator) inferUsualDuration(segment trackPart, missingFrames []time.Duration) time.Duration {
	switch {
	case len(missingFrames) > 0 && missingFrames[0] >= e.minimum*3/4 && hasRegularIntervals(missingFrames, segment.duration):
		return missingFrames[0]
	case segment.usualDuration > 0:
		return segment.usualDuration
	case !segment.hasVideo():
		// Audio shows no outage. It needs no keyframes, so it is split until long segments recur.
		return segment.clip.Split(e.minimum, getMaxDuration(e.minimum))[0].GetDuration()
	default:
		return segment.duration
	}
}

// lacksKeyframes reports whether missingFrames are keyframes that ffmpeg has discarded because it could not begin an upload.
// A source also drops frames, before they are encoded. Only an outage drops one at each cut, in a segment that is longer than usual.
func lacksKeyframes(segment trackPart, missingFrames []time.Duration, targetDuration time.Duration) bool {
	if len(missingFrames) == 0 || segment.hasFailedUpload {
		return len(missingFrames) > 0
	}
	usual := cmp.Or(segment.usualDuration, targetDuration)
	return segment.duration > getMaxDuration(usual) && missingFrames[0] >= usual*3/4 && missingFrames[0] <= getMaxDuration(max(usual, targetDuration)) &&
		(hasRegularIntervals(missingFrames, segment.duration) || len(missingFrames) == 1 && segment.duration <= 2*usual)
}

// hasRegularIntervals reports whether offsets and end are equally far apart. The time before
// the first offset counts only if there is no second, because a segment can have several keyframes.
func hasRegularIntervals(offsets []time.Duration, end time.Duration) bool {
	if len(offsets) == 1 {
		offsets = []time.Duration{0, offsets[0]}
	}
	interval := end - offsets[len(offsets)-1]
	for index, offset := range offsets[1:] {
		if (offset - offsets[index] - interval).Abs() > keyframeTolerance {
			return false
		}
	}
	return true
}

// addSegment returns the target duration from this segment on. One long segment, as after an outage, does not change it.
// That holds for an encoder's first one too, which counts as at most usualDuration.
func (e *targetEstimator) addSegment(start, duration, usualDuration time.Duration) time.Duration {
	if len(e.durations) == 0 {
		duration = min(duration, usualDuration)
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
		e.current = e.minimum
		if longest > getMaxDuration(e.minimum) {
			e.current = min(media.RoundTargetDuration(longest), maxTargetDuration)
		}
	}
	return e.current
}

// reset makes the next segment the first of an encoder.
func (e *targetEstimator) reset() { e.durations = nil }
