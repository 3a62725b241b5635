package history

import (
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
	return i.Position + now - i.Start
}

// noHold is the notBefore of a span that plays as soon as the playhead reaches it.
const noHold = time.Duration(math.MinInt64)

// span is buffered media. An empty span marks the end of skipped segments.
type span struct {
	start, end time.Duration
	notBefore  time.Duration
	bitrate    int64
}

// player derives the playhead from the delivered segments: it plays them at
// normal speed and freezes when it has none. It takes from the viewer only the
// start offsets, the jumps and any deliberate wait, never its account of stalls.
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
		case p.buffer[0].notBefore > p.clock:
			p.clock = min(now, p.buffer[0].notBefore)
		default:
			played := min(now-p.clock, p.buffer[0].end-p.position)
			interval.Bitrate = p.buffer[0].bitrate
			p.clock += played
			p.position += played
		}
		interval.End = p.clock
		intervals = append(intervals, interval)
	}
	return intervals
}

// jumpPlayhead moves the playhead forward to target.
func (p *player) jumpPlayhead(target time.Duration, intervals []Interval) []Interval {
	if target <= p.position {
		return intervals
	}
	interval := p.startInterval()
	interval.Skipped = target - p.position
	p.position = target
	for index := range p.buffer {
		p.buffer[index].notBefore = noHold
	}
	return append(intervals, interval)
}

func (p *player) startInterval() Interval {
	return Interval{Start: p.clock, End: p.clock, Position: p.position, FinishedSegmentCount: p.finishedSegmentCount}
}

func (p *player) removeFirstSpan() {
	if p.buffer[0].bitrate != 0 {
		p.finishedSegmentCount++
	}
	p.buffer = slices.Delete(p.buffer, 0, 1)
}
