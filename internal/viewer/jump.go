package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// repeatedSkipDistance is the most segments between two skips that show a persistently slow link.
const repeatedSkipDistance = 8

// getJumpTime returns when the playhead passes the lag limit if no segment arrives.
func (p *playhead) getJumpTime() time.Duration {
	if !p.isLive() || p.isWaitingForSource() || p.live.hasEnded && p.nextSequence == p.live.newestSequence {
		return NoDeadline
	}
	return p.live.getExpiryTime(p.bufferEnd)
}

func (p *playhead) isLive() bool {
	return p.isStarted && !p.config.IsReplay() && p.live.isKnown() && !p.isAtEnd()
}

// isAtEnd reports whether the stream has ended and has not started again, so that the live point does not advance.
func (p *playhead) isAtEnd() bool { return p.hasEnded && p.isWaitingForSource() }

// getPollStart returns from when the live point must be polled, because statuses
// that only accompany transfers would reveal a lag violation too late.
func (p *playhead) getPollStart(now time.Duration) time.Duration {
	switch {
	case p.isStarted && p.config.IsReplay() && !p.hasEnded && !p.isPaused():
		return p.bufferEndTime // The polls report the stall.
	case !p.isLive():
		return NoDeadline
	case now < p.live.irregularUntil:
		return now
	default:
		return p.bufferEndTime
	}
}

// getTargetPosition returns the playhead position that has the target delay.
func (p *playhead) getTargetPosition(now time.Duration) time.Duration {
	return p.live.getPosition(now) - p.live.targetDuration - p.live.scaleTargetDuration(targetDelay)
}

// enforceLagLimit skips segments if the end of the buffer is past the lag limit,
// and otherwise calls jumpInBuffer. It reports whether the playhead jumped.
func (p *playhead) enforceLagLimit(now time.Duration) bool {
	if now < p.getJumpTime() {
		return p.jumpInBuffer(now)
	}
	position := p.getPosition(now)
	seekDuration := p.measureMedia(position)
	p.skipSegments(now)
	p.bufferEndTime = min(p.bufferEndTime, now)
	p.emitEvent(now, Event{Kind: EventJump, Sequence: p.nextSequence, Duration: p.bufferEnd - position, SeekDuration: seekDuration})
	return true
}

// passStaleStart keeps live playback from beginning with a segment that is wholly past the lag limit, as during a publisher's outage.
// None of it would play. No event has named a sequence number yet, so the viewer then starts after the backlog, and skips nothing.
// A player of whole segments gets that segment, because a stock player behind it gives up without a playlist.
func (p *playhead) passStaleStart(now time.Duration, segment *wire.Announcement) {
	isStart := p.config.PlaysParts && !p.config.IsReplay() && !p.hasDelivered() && segment.Sequence == p.nextSequence
	if isStart && !segment.Expired && !p.live.hasEnded && now-p.live.getDueTime(segment.Start+segment.Duration) > p.live.getLagLimit() {
		p.nextSequence = max(segment.Sequence+1, p.live.newestSequence-1)
	}
}

// getPosition returns the timeline position that plays at now.
func (p *playhead) getPosition(now time.Duration) time.Duration {
	position, remaining := p.bufferEnd, p.getBufferedDuration(now)
	for age := uint64(0); remaining > 0 && age < min(historyLength, p.nextSequence); age++ {
		media := p.getMedia(p.nextSequence - age)
		playDuration := min(remaining, media.getPlayDuration(media.duration))
		position, remaining = position-time.Duration(float64(playDuration)*media.getSpeed()), remaining-playDuration
	}
	return position - max(0, remaining)
}

// measureMedia returns the duration of the delivered media from position on.
func (p *playhead) measureMedia(position time.Duration) (total time.Duration) {
	remaining := p.bufferEnd - max(position, p.bufferStart)
	for age := uint64(0); remaining > 0 && age < min(historyLength, p.nextSequence); age++ {
		media := p.getMedia(p.nextSequence - age)
		if !media.isGap {
			total += min(remaining, media.duration)
		}
		remaining -= media.duration
	}
	return total
}

// jumpInBuffer moves a playhead that is playing, and will be past the lag limit when the next
// segment is saved, to the target position or the end of the buffer. It reports whether it did.
func (p *playhead) jumpInBuffer(now time.Duration) bool {
	if !p.isLive() || now >= p.bufferEndTime {
		return false
	}
	// Slow playback adds delay, so the end of the buffer passes the limit first.
	position := p.getPosition(now)
	if p.live.getPosition(p.bufferEndTime)-p.bufferEnd <= p.live.getLagLimit() {
		return false
	}
	for index := range p.history {
		p.history[index].isSlow = false
	}
	buffered := max(0, p.bufferEnd-max(position, p.getTargetPosition(now)))
	sequence, offset := p.findInBuffer(buffered)
	p.bufferEndTime = now + buffered
	target := p.bufferEnd - buffered
	p.emitEvent(now, Event{Kind: EventJump, Sequence: sequence, StartOffset: offset, Duration: target - position, SeekDuration: p.measureMedia(position) - p.measureMedia(target)})
	return true
}

// findInBuffer returns the segment and offset at distance before the end of the buffer. The offset is negative before the oldest known segment.
func (p *playhead) findInBuffer(distance time.Duration) (sequence uint64, offset time.Duration) {
	sequence, offset = p.nextSequence, p.getMedia(p.nextSequence).duration-distance
	for offset < 0 && p.nextSequence-sequence < historyLength-1 && p.getMedia(sequence-1).duration > 0 {
		sequence--
		offset += p.getMedia(sequence).duration
	}
	return sequence, offset
}

// skipSegments moves the end of the buffer to the segment at the target position.
// Soon after another skip it moves to the newest one instead, which
// gives a link below the lowest rendition three segment durations for one transfer.
func (p *playhead) skipSegments(now time.Duration) {
	live := &p.live
	target := p.getTargetPosition(now)
	if p.skipTarget != 0 && p.nextSequence-p.skipTarget <= repeatedSkipDistance {
		target = live.getPosition(now) - live.targetDuration
	}
	// Segments that were never announced are assumed to have the target duration.
	newestStart := live.newestEnd - live.targetDuration
	fromNewest := int64((target - newestStart) / live.targetDuration)
	if (target-newestStart)%live.targetDuration < 0 {
		fromNewest--
	}
	// At least one segment is skipped, but none that is not known to be saved, nor the end of the stream.
	if live.hasEnded {
		fromNewest = min(fromNewest, 0)
	}
	fromNewest = max(min(fromNewest, 1), int64(p.nextSequence+1-live.newestSequence))
	sequence := live.newestSequence + uint64(fromNewest)
	start := max(p.bufferEnd, newestStart+time.Duration(fromNewest)*live.targetDuration)

	p.emitEvent(now, Event{Kind: EventSkip, Sequence: p.nextSequence, LastSequence: sequence - 1, SkipReason: p.skipReason, Duration: start - p.bufferEnd})
	// The segment after the skip can arrive early, so a later jump can end among the skipped ones.
	for count := range min(sequence-p.nextSequence, historyLength) {
		*p.getMedia(sequence - 1 - count) = deliveredMedia{duration: live.targetDuration}
	}
	// A longer skip, or one within a backlog, follows an outage and not a slow link.
	if sequence-p.nextSequence <= media.MaxLiveLagSegments+1 && now >= live.backlogEndTime {
		p.skipTarget = sequence
	}
	p.moveToSequence(sequence)
	p.bufferStart, p.bufferEnd = start, start
}
