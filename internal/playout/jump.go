package playout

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

// enforceLagLimit jumps if the playhead is past the lag limit, or if it is
// playing and will be when the next segment is saved. It reports whether it jumped.
func (p *player) enforceLagLimit(now time.Duration, reason SkipReason) bool {
	if !p.isLive() {
		return false
	}
	buffered := max(0, p.bufferEndTime-now)
	playhead := p.bufferEnd - buffered
	isExpired := now >= p.getJumpTime()
	if !isExpired && (buffered == 0 || p.live.getPosition(now)-playhead <= p.live.getLagLimit()) {
		return false
	}
	event := Event{Kind: EventJump}
	if target := p.getTargetPosition(now); target < p.bufferEnd && !isExpired {
		event.Sequence, event.StartOffset, buffered = p.findInBuffer(p.bufferEnd - target)
		p.bufferEndTime = now + buffered
	} else {
		if isExpired {
			p.skipSegments(now, reason)
		}
		event.Sequence, buffered = p.nextSequence, 0
		p.bufferEndTime = min(p.bufferEndTime, now)
	}
	event.Duration = p.bufferEnd - buffered - playhead
	p.emitEvent(now, event)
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
	fromNewest = max(fromNewest, int64(p.nextSequence+1-live.newestSequence))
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
