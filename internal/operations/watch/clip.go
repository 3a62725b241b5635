package watch

import (
	"errors"
	"time"

	"github.com/bolero-sports/spillway/client"
)

var errEmptyClip = errors.New("the channel has no media between --from and --to")

// clipProgress is how far a playback has come.
type clipProgress struct {
	// endTime is the program time of the next segment, or zero before the first.
	endTime time.Time
	// duration is the media time since the clip's start. If that is not known, it counts from the end of the first sequence number, which isStarted follows.
	duration  time.Duration
	isStarted bool
}

// addSegment advances p over segment, in a clip that starts clipOffset before the live point.
// A live point that has advanced since the request only moves the clip's end later, by at most the first segment.
func (p *clipProgress) addSegment(segment *client.Segment, clipOffset time.Duration) {
	isFirst := !p.isStarted
	p.endTime = segment.ProgramTime
	if p.addMedia(segment.Duration, 1); isFirst && segment.LiveDistance > 0 {
		p.duration = min(max(0, clipOffset-segment.LiveDistance+segment.Duration), segment.Duration)
	}
}

// addMedia advances p over count sequence numbers, played or skipped, that last for duration.
func (p *clipProgress) addMedia(duration time.Duration, count uint64) {
	if !p.endTime.IsZero() {
		p.endTime = p.endTime.Add(duration)
	}
	if !p.isStarted {
		duration -= duration / time.Duration(count)
	}
	p.duration, p.isStarted = p.duration+duration, true
}

// endsClip reports whether the clip is complete at progress.
func (s *Settings) endsClip(progress clipProgress) bool {
	return !s.EndTime.IsZero() && !progress.endTime.Before(s.EndTime) || s.ClipDuration > 0 && progress.duration >= s.ClipDuration
}

// checkClip returns the result of a complete clip of segmentCount segments.
func checkClip(segmentCount int) error {
	if segmentCount == 0 {
		return errEmptyClip
	}
	return nil
}
