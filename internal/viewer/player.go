package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// A segment's delay is the time from its save to its play, here in thousandths of
// the target duration. The lag limit allows 2,000. See journal/playhead.md.
const (
	// targetDelay leaves 100 ms of a 2 s segment for errors in the save time.
	targetDelay = 1950
	// Below minDelay the buffer is too short for a high rendition or a failover,
	// and the playhead waits until the delay is rebufferDelay.
	minDelay      = 1000
	rebufferDelay = 1725
)

const (
	// noticeInterval keeps the time between events under the promised 5 s.
	noticeInterval = 4500 * time.Millisecond
	// longSegmentNoticeInterval replaces it, in thousandths of the target duration, for segments that are longer still.
	longSegmentNoticeInterval = 2250
	// historyLength bounds how many delivered segments a jump can target. The lag
	// limit allows three of the target duration; the rest is for short segments.
	historyLength = 8
)

// player turns segments in sequence order into events, and keeps the playhead within the lag limit.
type player struct {
	handler interface{ HandleEvent(event Event) }
	live    livePoint

	// nextSequence is the oldest segment that is neither delivered nor skipped, or 0 while unknown.
	nextSequence uint64
	// bufferEnd is the timeline position of nextSequence, and bufferEndTime is when
	// the playhead reaches it. After that time the playhead is frozen.
	bufferEnd, bufferEndTime time.Duration
	// durations holds the segments before nextSequence, indexed by sequence number modulo its length.
	durations [historyLength]time.Duration

	bitrate       int64
	lastEventTime time.Duration
	// lateSequence is the last segment reported as late, and skipTarget the segment after the last SkipLate.
	lateSequence, skipTarget uint64
	isReplay                 bool
	isStarted                bool
}

// getBufferedDuration returns the time until the playhead needs the next segment. It is negative during a stall.
func (p *player) getBufferedDuration(now time.Duration) time.Duration {
	if !p.isStarted {
		return 0
	}
	return p.bufferEndTime - now
}

// observeStatus records the live point, from a status that took transitTime, and up
// to queueDelay more, to arrive.
func (p *player) observeStatus(now, transitTime, queueDelay time.Duration, status *wire.Status) {
	p.live.observeStatus(now-transitTime, queueDelay, status)
	if status.Late && p.isWaitingForSource() && p.lateSequence != status.NewestSequence+1 {
		p.lateSequence = status.NewestSequence + 1
		p.reportLate(now, ErrSourceLate)
	}
}

// deliverSegment emits the next segment, whose verified bytes are data, or its gap.
func (p *player) deliverSegment(now time.Duration, segment *wire.Announcement, data []byte) {
	event := Event{Kind: EventSegment, Sequence: segment.Sequence, Duration: segment.Duration}
	p.scheduleSegment(now, segment, &event)
	if segment.Length == 0 {
		event.Kind, event.LastSequence, event.SkipReason = EventSkip, segment.Sequence, SkipGap
		if segment.Expired {
			event.SkipReason = SkipExpired
		}
		p.emitEvent(now, event)
		return
	}
	if p.bitrate != 0 && p.bitrate != segment.Bitrate {
		p.emitEvent(now, Event{Kind: EventRenditionChange, Sequence: segment.Sequence, Bitrate: segment.Bitrate, PreviousBitrate: p.bitrate})
	}
	p.bitrate = segment.Bitrate
	event.Bitrate, event.Data, event.Digest = segment.Bitrate, data, segment.Digest
	event.Container, event.InitLength, event.Discontinuity = segment.Container, segment.InitLength, segment.Discontinuity
	p.emitEvent(now, event)
}

// scheduleSegment appends segment to the buffer, and sets the event's play time.
func (p *player) scheduleSegment(now time.Duration, segment *wire.Announcement, event *Event) {
	if !p.isStarted {
		p.bufferEndTime = now
	}
	end := segment.Start + segment.Duration
	event.PlayAt = max(now, p.bufferEndTime)
	if !p.isReplay && p.live.isKnown() {
		if savedAt := p.live.getNominalSaveTime(end); event.PlayAt-savedAt < p.live.scaleTargetDuration(minDelay) {
			event.PlayAt = savedAt + p.live.scaleTargetDuration(rebufferDelay)
		} else if !p.isStarted {
			event.StartOffset = max(0, min(p.getTargetPosition(now)-segment.Start, segment.Duration-time.Millisecond))
		}
	}
	if p.isStarted {
		event.Stall = event.PlayAt - p.bufferEndTime
	}
	p.bufferEnd, p.bufferEndTime = end, event.PlayAt
	if !segment.Expired {
		p.bufferEndTime += segment.Duration - event.StartOffset
	}
	p.durations[segment.Sequence%historyLength] = segment.Duration
	p.nextSequence, p.isStarted = segment.Sequence+1, true
}

// getNoticeTime returns when the application must be told something, if no event precedes it.
func (p *player) getNoticeTime() time.Duration {
	if p.live.targetDuration > noticeInterval {
		return p.lastEventTime + p.live.scaleTargetDuration(longSegmentNoticeInterval)
	}
	return p.lastEventTime + noticeInterval
}

func (p *player) isWaitingForSource() bool {
	return p.nextSequence == 0 || p.nextSequence > p.live.newestSequence
}

func (p *player) reportLate(now time.Duration, cause error) {
	p.emitEvent(now, Event{Kind: EventStreamLate, Sequence: p.nextSequence, Err: cause})
}

// emitEvent sends an event about playback. It postpones the next notice, except for a jump, which says nothing of the next segment.
func (p *player) emitEvent(now time.Duration, event Event) {
	event.Time = now
	if event.Kind != EventJump {
		p.lastEventTime = now
	}
	p.handler.HandleEvent(event)
}
