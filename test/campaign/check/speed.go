package check

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

const (
	slowSpeed = 0.95
	// maxRoundingError is far below the 25 ms that slowSpeed adds to a quarter of a segment.
	maxRoundingError = 2 * time.Millisecond
)

func isSlow(event record.Event) bool { return event.Speed == slowSpeed }

// slowRanges holds, in order, the ranges of stream positions that play at slowSpeed.
type slowRanges []record.Interval

func getSlowDuration(mediaDuration time.Duration) time.Duration {
	return time.Duration(float64(mediaDuration) / slowSpeed)
}

// movePosition returns where playback is elapsed after it is at position. elapsed may be negative.
func (r slowRanges) movePosition(position, elapsed time.Duration) time.Duration {
	playTime := position + elapsed
	for _, slow := range r {
		played := slow.GetOverlap(record.Interval{End: position})
		playTime += getSlowDuration(played) - played
	}
	for _, slow := range r {
		spent := max(0, min(playTime-slow.Start, getSlowDuration(slow.End-slow.Start)))
		playTime -= spent - time.Duration(float64(spent)*slowSpeed)
	}
	return playTime
}

// checkSpeed requires that only a viewer that adjusts its speed gets another one than 1,
// which is slowSpeed, and that the next segment is not due before a slow one has played.
func (c *checker) checkSpeed(session *record.Session) {
	segments, jumps := listEvents(session, record.EventSegment), listEvents(session, record.EventJump)
	for index, event := range segments {
		if event.Speed == 0 || event.Speed == 1 {
			continue
		}
		c.CaseCounts[Speed]++
		if !isSlow(event) || !session.AdjustsSpeed {
			c.addViolation(Speed, event.Time, "%s: segment %d has speed %v", describeSession(session), event.Sequence, event.Speed)
		}
		saved := c.timeline.firstAcknowledgements[entryKey{session.Channel, event.Sequence}]
		if index+1 == len(segments) || saved.Duration == 0 {
			continue
		}
		next, endTime := segments[index+1], event.PlayAt+getSlowDuration(saved.Duration-event.Offset)
		// A segment has the PlayAt of its first part, which follows the previous segment.
		start := session.Start
		if index > 0 {
			start = segments[index-1].Time
		}
		hasJump := slices.ContainsFunc(jumps, func(jump record.Event) bool { return jump.Time >= start && jump.Time <= next.Time })
		if !hasJump && next.PlayAt < endTime-maxRoundingError {
			c.addViolation(Speed, next.Time, "%s: segment %d is due %v before the previous one ends", describeSession(session), next.Sequence, endTime-next.PlayAt)
		}
	}
}
