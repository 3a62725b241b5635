package viewer

import "time"

// repeatedSkipDistance is the most segments between two skips that show a persistently slow link.
const repeatedSkipDistance = 8

// getJumpTime returns when the playhead passes the lag limit if no segment arrives.
func (p *player) getJumpTime() time.Duration {
	if !p.isLive() {
		return NoDeadline
	}
	return p.live.getExpiryTime(p.bufferEnd)
}

func (p *player) isLive() bool { return p.isStarted && !p.isReplay && p.live.isKnown() }

// getPollStart returns from when the live point must be polled, because statuses
// that only accompany transfers would reveal a lag violation too late.
func (p *player) getPollStart(now time.Duration) time.Duration {
	switch {
	case !p.isLive():
		return NoDeadline
	case now < p.live.irregularUntil:
		return now
	default:
		return p.bufferEndTime
	}
}

// getTargetPosition returns the playhead position that has the target delay.
func (p *player) getTargetPosition(now time.Duration) time.Duration {
	return p.live.getPosition(now) - p.live.targetDuration - p.live.scaleTargetDuration(targetDelay)
}

// enforceLagLimit skips segments if the end of the buffer is past the lag limit,
// and otherwise calls jumpInBuffer. It reports whether the playhead jumped.
func (p *player) enforceLagLimit(now time.Duration, reason SkipReason) bool {
	if now < p.getJumpTime() {
		return p.jumpInBuffer(now)
	}
	playhead := p.getPlayhead(now)
	p.skipSegments(now, reason)
	p.bufferEndTime = min(p.bufferEndTime, now)
	p.emitEvent(now, Event{Kind: EventJump, Sequence: p.nextSequence, Duration: p.bufferEnd - playhead})
	return true
}

func (p *player) getPlayhead(now time.Duration) time.Duration {
	return p.bufferEnd - max(0, p.bufferEndTime-now)
}

// jumpInBuffer moves a playhead that is playing, and will be past the lag limit when the next
// segment is saved, to the target position or the end of the buffer. It reports whether it did.
func (p *player) jumpInBuffer(now time.Duration) bool {
	playhead := p.getPlayhead(now)
	if !p.isLive() || playhead == p.bufferEnd || p.live.getPosition(now)-playhead <= p.live.getLagLimit() {
		return false
	}
	sequence, offset, buffered := p.findInBuffer(max(0, p.bufferEnd-p.getTargetPosition(now)))
	p.bufferEndTime = now + buffered
	p.emitEvent(now, Event{Kind: EventJump, Sequence: sequence, StartOffset: offset, Duration: p.bufferEnd - buffered - playhead})
	return true
}

// findInBuffer returns the segment and offset at distance before the end of the
// buffer. If the history is too short, it returns a smaller distance.
func (p *player) findInBuffer(distance time.Duration) (sequence uint64, offset, foundDistance time.Duration) {
	sequence = p.nextSequence
	for foundDistance < distance && sequence > 1 && p.nextSequence-sequence < historyLength {
		sequence--
		foundDistance += p.durations[sequence%historyLength]
	}
	offset = max(0, foundDistance-distance)
	return sequence, offset, foundDistance - offset
}

// skipSegments moves the end of the buffer to the segment at the target position.
// Soon after another skip it moves to the newest one instead, which
// gives a link below the lowest rendition three segment durations for one transfer.
func (p *player) skipSegments(now time.Duration, reason SkipReason) {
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
	// At least one segment is skipped, and none that is not known to be saved.
	fromNewest = max(min(fromNewest, 1), int64(p.nextSequence+1-live.newestSequence))
	sequence := live.newestSequence + uint64(fromNewest)
	start := max(p.bufferEnd, newestStart+time.Duration(fromNewest)*live.targetDuration)

	p.emitEvent(now, Event{Kind: EventSkip, Sequence: p.nextSequence, LastSequence: sequence - 1, SkipReason: reason, Duration: start - p.bufferEnd})
	// The segment after the skip can arrive early, so a later jump can end among the skipped ones.
	for count := range min(sequence-p.nextSequence, historyLength) {
		p.durations[(sequence-1-count)%historyLength] = live.targetDuration
	}
	p.nextSequence, p.bufferEnd = sequence, start
	if reason == SkipLate {
		p.skipTarget = sequence
	}
}
