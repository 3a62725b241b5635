package history

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Interval is a stretch of one viewer's time in which its playhead played one
// segment, was frozen, or skipped forward.
type Interval struct {
	Start, End time.Duration
	// Position is the playhead at Start, as media time from the start of sequence number 1.
	Position time.Duration
	// Bitrate is that of the segment being played, and 0 otherwise.
	Bitrate int64
	// Speed is the playback speed, and 0 unless a segment is being played.
	Speed float64
	// Skipped is the media time that was passed without being played. Start equals End then.
	Skipped time.Duration
	// FinishedSegmentCount is the number of segments that the playhead has left behind.
	FinishedSegmentCount int
}

// IsFrozen reports whether the playhead stood still.
func (i *Interval) IsFrozen() bool { return i.Bitrate == 0 && i.Skipped == 0 }

// GetPosition returns the playhead at a time within the interval.
func (i *Interval) GetPosition(now time.Duration) time.Duration {
	if i.Bitrate == 0 {
		return i.Position + i.Skipped
	}
	return i.Position + scaleDuration(now-i.Start, i.Speed)
}

// noHold is the notBefore of a span that plays as soon as the playhead reaches it.
const noHold = time.Duration(math.MinInt64)

const (
	// minSpeed and maxSpeed bound the playback speed. A viewer that plays slower freezes for the difference.
	minSpeed, maxSpeed = 0.95, 1.05
	// holdTolerance absorbs the rounding difference between a viewer's playhead and the derived one.
	holdTolerance = time.Millisecond
)

func clampSpeed(speed float64) float64 { return min(max(cmp.Or(speed, 1), minSpeed), maxSpeed) }

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(math.Round(float64(duration) * factor))
}

// span is buffered media. An empty span marks the end of skipped segments.
type span struct {
	start, end  time.Duration
	notBefore   time.Duration
	bitrate     int64
	speed       float64
	endsSegment bool
}

// player derives the playhead from the delivered media: it plays that and
// freezes when it has none. It takes from the viewer only the start offsets,
// the speed, the jumps and any deliberate wait, never its account of stalls.
type player struct {
	clock, position      time.Duration
	buffer               []span
	finishedSegmentCount int
}

// advancePlayhead moves the clock to now and appends what happened to intervals.
func (p *player) advancePlayhead(now time.Duration, intervals []Interval) []Interval {
	for p.clock < now {
		interval := p.startInterval()
		switch {
		case len(p.buffer) == 0:
			p.clock = now
		case p.buffer[0].end <= p.position:
			p.removeFirstSpan()
			continue
		case p.buffer[0].start > p.position:
			interval.Skipped = p.buffer[0].start - p.position
			p.position = p.buffer[0].start
		case p.buffer[0].notBefore > p.clock+holdTolerance:
			p.clock = min(now, p.buffer[0].notBefore)
		default:
			interval.Bitrate, interval.Speed = p.buffer[0].bitrate, p.buffer[0].speed
			p.playFirstSpan(now)
		}
		interval.End = p.clock
		intervals = append(intervals, interval)
	}
	return intervals
}

func (p *player) playFirstSpan(now time.Duration) {
	first := &p.buffer[0]
	if endTime := p.clock + scaleDuration(first.end-p.position, 1/first.speed); endTime <= now {
		p.clock, p.position = endTime, first.end
		return
	}
	p.clock, p.position = now, p.position+scaleDuration(now-p.clock, first.speed)
}

// jumpPlayhead moves the playhead forward to target. The buffered media then plays at speed 1.
func (p *player) jumpPlayhead(target time.Duration, intervals []Interval) []Interval {
	if target <= p.position {
		return intervals
	}
	interval := p.startInterval()
	interval.Skipped = target - p.position
	p.position = target
	for index := range p.buffer {
		p.buffer[index].notBefore, p.buffer[index].speed = noHold, 1
	}
	return append(intervals, interval)
}

func (p *player) startInterval() Interval {
	return Interval{Start: p.clock, End: p.clock, Position: p.position, FinishedSegmentCount: p.finishedSegmentCount}
}

func (p *player) removeFirstSpan() {
	if p.buffer[0].endsSegment {
		p.finishedSegmentCount++
	}
	p.buffer = slices.Delete(p.buffer, 0, 1)
}
