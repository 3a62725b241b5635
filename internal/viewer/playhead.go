package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// A segment's delay is the time from when it was due to when it plays, here in thousandths
// of the target duration. The lag limit allows 2,000. See journal/playhead.md.
const (
	targetDelay = 1000 * media.TargetDelay
	// maxSlowDelay ends slow playback. It leaves more room below the lag limit, because slow playback follows every period of slow saves.
	maxSlowDelay = 1800
	// Below minWholeDelay or minPartDelay the buffer is too short for a failover, and
	// the playhead waits until the delay is rebufferDelay.
	minWholeDelay = 1000
	minPartDelay  = 750
	rebufferDelay = 1725
)

const (
	// slowSpeed is the speed at which a viewer that may adjust it approaches maxSlowDelay.
	slowSpeed = 0.95
	// noticeInterval keeps the time between events under the promised 5 s.
	noticeInterval = 4500 * time.Millisecond
	// longSegmentNoticeInterval replaces it, in thousandths of the target duration, for segments that are longer still.
	longSegmentNoticeInterval = 2250
	// historyLength bounds how many delivered segments a jump can target. The lag
	// limit allows three of the target duration; the rest is for short segments.
	historyLength = 8
	// An incomplete segment is delivered 1/partLeadDivisor of the target duration before it plays, and no
	// sooner, because the edge cannot replace it by a lower rendition afterwards.
	partLeadDivisor = 8
	// Playback starts with 1/startBufferDivisor of a segment beyond its start position.
	startBufferDivisor = 4
	// A download counts at most downloadBufferCount segments as buffered. It then continues in real time on an edge without spare capacity, and notices a dead one.
	downloadBufferCount = 3
	// maxDeadline is the deadline of a paused playhead. Each probe renews it.
	maxDeadline = time.Minute
)

// playhead turns media in timeline order into events, and keeps playback within the lag limit.
type playhead struct {
	handler interface{ HandleEvent(event Event) }
	config  *Config
	live    livePoint
	tags    skippedTags

	// nextSequence is the oldest segment that is neither wholly delivered nor skipped, or 0 while unknown.
	nextSequence uint64
	// partial is what has been delivered of nextSequence.
	partial partialSegment
	// bufferEnd is the timeline position up to which media is delivered, and bufferEndTime
	// is when the playhead reaches it. After that time the playhead is frozen.
	bufferEnd, bufferEndTime time.Duration
	// bufferStart is the position from which playback continues after the latest freeze or skip.
	bufferStart time.Duration
	// pauseTime is when the playhead's clock was stopped, or NoDeadline.
	pauseTime time.Duration
	// history holds the delivered media up to and including nextSequence, indexed by sequence number modulo its length.
	history [historyLength]deliveredMedia

	bitrate       int64
	lastEventTime time.Duration
	// lateSequence is the last segment reported as late, and skipTarget the segment after the last short skip.
	lateSequence, skipTarget uint64
	// skipReason is that of the next skip. It is SkipLate once a segment has been delivered.
	skipReason SkipReason

	isStarted bool
	// wasStarted says that the replay had started before a change of tracks.
	wasStarted bool
	// hasEnded says that no media has followed the last EventEnd.
	hasEnded bool
}

// partialSegment describes the delivered prefix of a segment. It is the zero value before the first part.
type partialSegment struct {
	length int
	// playAt and startOffset are those of the first part.
	playAt, startOffset time.Duration
}

type deliveredMedia struct {
	duration      time.Duration
	isSlow, isGap bool
}

func (m deliveredMedia) getSpeed() float64 {
	if m.isSlow {
		return slowSpeed
	}
	return 1
}

func (m deliveredMedia) getPlayDuration(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) / m.getSpeed())
}

func (p *playhead) getMedia(sequence uint64) *deliveredMedia {
	return &p.history[sequence%historyLength]
}

func (p *playhead) isPaused() bool { return p.pauseTime != NoDeadline }

// hasDelivered reports whether an event has named a sequence number, from which the later ones must continue.
func (p *playhead) hasDelivered() bool { return p.bufferEnd > 0 }

// getDeadline returns the time from now until the playhead is at the beginning of
// nextSequence. It is negative during a stall, and once that segment plays in parts.
func (p *playhead) getDeadline(now time.Duration) time.Duration {
	switch {
	case p.isPaused():
		return maxDeadline
	case !p.isStarted:
		return max(0, p.bufferEndTime-now)
	default:
		return p.bufferEndTime - p.getMedia(p.nextSequence).duration - now
	}
}

// getBufferedDuration returns the time until the playhead needs more media. It is negative during a stall.
func (p *playhead) getBufferedDuration(now time.Duration) time.Duration {
	now = min(now, p.pauseTime)
	if p.hasEnded || p.isPaused() {
		return max(0, p.bufferEndTime-now)
	}
	return p.bufferEndTime - now
}

// getLag returns how far live playback is behind the end of the newest segment.
func (p *playhead) getLag(now time.Duration) time.Duration {
	if !p.isLive() {
		return 0
	}
	return max(0, p.live.newestEnd-p.getPosition(now))
}

// observeStatus records the live point, from a status that took transitTime, and up
// to queueDelay more, to arrive.
func (p *playhead) observeStatus(now, transitTime, queueDelay time.Duration, status *wire.Status) {
	if p.isAtEnd() {
		p.lastEventTime = now
	}
	p.live.observeStatus(now-transitTime, queueDelay, status)
	if status.Late && !p.hasEnded && p.isWaitingForSource() && p.lateSequence != status.NewestSequence+1 {
		p.lateSequence = status.NewestSequence + 1
		p.reportLate(now, ErrSourceLate)
	}
}

// getPartTime returns from when an incomplete segment is delivered.
func (p *playhead) getPartTime() time.Duration {
	switch {
	case !p.config.PlaysParts:
		return NoDeadline
	case !p.isStarted || p.partial.length > 0:
		return immediately
	default:
		return p.bufferEndTime - p.live.targetDuration/partLeadDivisor
	}
}

// deliverPrefix emits the undelivered bytes of prefix, which is the verified beginning of the next segment.
func (p *playhead) deliverPrefix(now time.Duration, segment *wire.Announcement, prefix []byte) {
	offset := p.partial.length
	if len(prefix) <= offset || p.precedesStartTime(segment) {
		return
	}
	if !p.isStarted && len(prefix) < segment.Length {
		startLength := float64(segment.Length) * (p.getStartOffset(now, segment).Seconds()/segment.Duration.Seconds() + 1.0/startBufferDivisor)
		if float64(len(prefix)) < startLength {
			return
		}
	}
	event := p.scheduleMedia(now, segment, len(prefix))
	event.Kind, event.Offset, event.Data = EventPart, offset, prefix[offset:]
	p.emitEvent(now, event)
}

// deliverSegment emits the next segment, whose verified bytes are data, or its gap.
func (p *playhead) deliverSegment(now time.Duration, segment *wire.Announcement, data []byte) {
	if segment.Expired { // It has no position on the timeline, and takes no time.
		p.moveToSequence(segment.Sequence + 1)
		p.bufferEnd += segment.Duration
		p.emitEvent(now, Event{Kind: EventSkip, Sequence: segment.Sequence, LastSequence: segment.Sequence, SkipReason: SkipExpired, Duration: segment.Duration, PlayAt: max(now, p.bufferEndTime)})
		return
	}
	if segment.EndsStream {
		p.deliverEnd(now, segment)
		return
	}
	var event Event
	switch {
	case segment.IsGap() && p.config.IsReplay() && !p.isStarted && !p.wasStarted: // Nothing plays yet, so the gap takes no time.
		event, p.bufferEnd = p.describeSegment(segment), segment.Start+segment.Duration
		event.PlayAt = max(now, p.bufferEndTime)
	case p.config.PlaysParts && !segment.IsGap():
		p.deliverPrefix(now, segment, data)
		event = p.describeSegment(segment)
		event.PlayAt, event.StartOffset = p.partial.playAt, p.partial.startOffset
	default:
		event = p.scheduleMedia(now, segment, segment.Length)
	}
	p.moveToSequence(segment.Sequence + 1)
	event.Kind, event.Data, event.Digest = EventSegment, data, segment.Digest
	if segment.IsGap() {
		event.Kind, event.LastSequence, event.SkipReason = EventSkip, segment.Sequence, SkipGap
		p.tags.addGap(segment)
	}
	if now < p.getJumpTime() {
		p.skipReason = SkipLate
	}
	p.emitEvent(now, event)
}

// precedesStartTime reports whether segment ends before the date at which the replay begins. An edge resolves a date in the future to its newest segment.
func (p *playhead) precedesStartTime(segment *wire.Announcement) bool {
	return !p.hasDelivered() && !p.config.StartTime.IsZero() && !segment.Expired && !segment.EndsStream &&
		!time.UnixMilli(segment.ProgramTime).Add(segment.Duration).After(p.config.StartTime)
}

// deliverEnd emits the end of a stream. A live viewer that is on its way to the live point of a later stream skips it.
func (p *playhead) deliverEnd(now time.Duration, end *wire.Announcement) {
	event := Event{Kind: EventEnd, Sequence: end.Sequence, PlayAt: max(now, p.bufferEndTime), HasRestarted: p.live.newestSequence > end.Sequence}
	if event.HasRestarted && !p.config.IsReplay() && (p.skipReason != SkipLate || now >= p.getJumpTime()) {
		event.Kind, event.LastSequence, event.SkipReason, event.Duration = EventSkip, end.Sequence, p.skipReason, end.Duration
	}
	p.moveToSequence(end.Sequence + 1)
	p.hasEnded, p.bufferEnd = event.Kind == EventEnd, end.Start+end.Duration
	p.emitEvent(now, event)
}

func (p *playhead) moveToSequence(sequence uint64) {
	p.nextSequence, p.partial, *p.getMedia(sequence) = sequence, partialSegment{}, deliveredMedia{}
}

func (p *playhead) describeSegment(segment *wire.Announcement) Event {
	return Event{
		Sequence: segment.Sequence, Duration: segment.Duration, Length: segment.Length, Bitrate: segment.Bitrate,
		Speed:     p.getMedia(segment.Sequence).getSpeed(),
		Container: segment.Container, InitLength: segment.InitLength, Discontinuity: segment.Discontinuity,
		ProgramTime: time.UnixMilli(segment.ProgramTime).UTC(), LiveDistance: max(0, p.live.getMediaEnd()-segment.Start),
	}
}

// scheduleMedia appends the next segment, up to byte endOffset, to the buffer. It returns an event with the play time.
func (p *playhead) scheduleMedia(now time.Duration, segment *wire.Announcement, endOffset int) Event {
	media := p.getMedia(segment.Sequence)
	playAt, startOffset := max(now, p.bufferEndTime), media.duration
	if p.partial.length == 0 {
		playAt, startOffset = p.beginSegment(now, segment)
		p.partial = partialSegment{playAt: playAt, startOffset: startOffset}
	}
	event := p.describeSegment(segment)
	event.PlayAt, event.StartOffset = playAt, startOffset
	if p.isStarted && !p.hasEnded {
		event.Stall = playAt - p.bufferEndTime
	}
	if playAt > p.bufferEndTime || !p.isStarted {
		p.bufferStart = segment.Start + startOffset
	}
	media.duration, media.isGap = segment.Duration, segment.IsGap()
	if endOffset < segment.Length {
		media.duration = time.Duration(float64(segment.Duration) * float64(endOffset) / float64(segment.Length))
	}
	p.partial.length, p.isStarted, p.hasEnded = endOffset, true, false
	p.bufferEnd, p.bufferEndTime = segment.Start+media.duration, playAt+media.getPlayDuration(media.duration-startOffset)
	if p.config.IsDownload && p.config.IsReplay() {
		p.bufferEndTime = min(p.bufferEndTime, now+downloadBufferCount*max(p.live.targetDuration, segment.Duration))
	}
	return event
}

// beginSegment chooses when, where and how fast segment starts to play, and reports a change of rendition.
func (p *playhead) beginSegment(now time.Duration, segment *wire.Announcement) (playAt, startOffset time.Duration) {
	if !segment.IsGap() {
		if p.bitrate != 0 && p.bitrate != segment.Bitrate {
			p.emitEvent(now, Event{Kind: EventRenditionChange, Sequence: segment.Sequence, Bitrate: segment.Bitrate, PreviousBitrate: p.bitrate})
		}
		p.bitrate = segment.Bitrate
	}
	playAt = max(now, p.bufferEndTime)
	if !p.live.isKnown() {
		return playAt, 0
	}
	dueTime, minDelay := p.live.getDueTime(segment.Start+segment.Duration), minWholeDelay
	if p.config.IsReplay() {
		// At the live point only a delay gives a buffer, without which the edge sends the lowest rendition.
		if !p.live.hasEnded && (!p.isStarted || now > p.bufferEndTime) {
			playAt = max(playAt, dueTime+p.live.scaleTargetDuration(minDelay))
		}
		return playAt, 0
	}
	if p.config.PlaysParts {
		minDelay = minPartDelay
	} else if segment.Start == 0 && !p.config.AdjustsSpeed {
		// The edge had no older segment to give the viewer its buffer, and only a stall could add to it later.
		minDelay = rebufferDelay
	}
	switch {
	// A viewer of parts that adjusts its speed regains its buffer that way, and so waits only if its picture is frozen anyway.
	case playAt-dueTime >= p.live.scaleTargetDuration(minDelay), p.config.PlaysParts && p.config.AdjustsSpeed && p.isStarted && now <= p.bufferEndTime:
		if !p.isStarted {
			startOffset = p.getStartOffset(now, segment)
		}
	case p.config.AdjustsSpeed && !p.isStarted:
		playAt = dueTime + p.live.scaleTargetDuration(minDelay)
	default:
		playAt = dueTime + p.live.scaleTargetDuration(rebufferDelay)
		if p.isStarted && !p.hasEnded {
			p.reportLate(now, ErrSourceLate)
		}
	}
	slowEndTime := playAt + deliveredMedia{isSlow: true}.getPlayDuration(segment.Duration-startOffset)
	p.getMedia(segment.Sequence).isSlow = p.config.AdjustsSpeed && !segment.IsGap() &&
		slowEndTime-segment.Duration-dueTime <= p.live.scaleTargetDuration(maxSlowDelay)
	return playAt, startOffset
}

// getStartOffset returns the position within a first segment at which playback has at most the target delay.
func (p *playhead) getStartOffset(now time.Duration, segment *wire.Announcement) time.Duration {
	if p.config.IsReplay() || !p.live.isKnown() {
		return 0
	}
	return max(0, min(p.getTargetPosition(now)-segment.Start, segment.Duration-time.Millisecond))
}

// getNoticeTime returns when the application must be told something, if no event precedes it.
func (p *playhead) getNoticeTime() time.Duration {
	switch {
	case p.isAtEnd(), p.isPaused():
		return NoDeadline
	case p.live.usualDuration > noticeInterval:
		return p.lastEventTime + p.live.scaleTargetDuration(longSegmentNoticeInterval)
	default:
		return p.lastEventTime + noticeInterval
	}
}

func (p *playhead) isWaitingForSource() bool {
	return p.nextSequence == 0 || p.nextSequence > p.live.newestSequence
}

func (p *playhead) reportLate(now time.Duration, cause error) {
	p.emitEvent(now, Event{Kind: EventStreamLate, Sequence: p.nextSequence, Err: cause})
}

// emitEvent sends an event about playback. It postpones the next notice, except for a jump or a part, which account for no sequence number.
func (p *playhead) emitEvent(now time.Duration, event Event) {
	event.Time = now
	if event.Kind != EventJump && event.Kind != EventPart && event.Kind != EventRenditionChange {
		p.lastEventTime = now
	}
	p.tags.handleEvent(&event)
	p.handler.HandleEvent(event)
}
