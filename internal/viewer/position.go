package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// Prepare chooses the region and proves the viewer's address, so that a later Start or Resume needs one small request. It takes no room on an edge.
func (v *Viewer) Prepare(now time.Duration) { v.restart(now, wire.ReasonPrepare) }

func (v *Viewer) isPreparing() bool { return v.search.reason == wire.ReasonPrepare }

// Start ends any playback, and begins that of the configured selection.
func (v *Viewer) Start(now time.Duration) { v.restart(now, wire.ReasonJoin) }

// Select is like Start for another channel, position or choice of tracks. The viewer reuses its region, address proof and link estimate.
func (v *Viewer) Select(now time.Duration, selection Selection) error {
	if err := selection.validate(); err != nil {
		return err
	}
	var closed *session
	tags := v.playhead.tags
	staysLive := selection.Channel == v.config.Channel && selection.Tracks != v.config.Tracks && !selection.IsReplay() && !v.config.IsReplay()
	keepsEdge := v.phase == phaseStreaming && selection.Tracks != v.config.Tracks
	switch {
	case selection.Channel != v.config.Channel:
	case v.session == nil:
		closed, v.search.closed = v.search.closed, nil
	default:
		v.releaseAttempt()
		v.sendClose(now)
		closed, v.session = v.session, nil
	}
	v.Stop(now)
	v.config.Selection, v.search.closed, v.search.keepsEdge = selection, closed, keepsEdge
	if v.Start(now); staysLive {
		v.playhead.tags.continueBatches(&tags)
	}
	return nil
}

// ChangeTracks is like Select, for a result of GetSelection with other Tracks. Its StartSequence can be that of an entry
// that the application has not read. A replay keeps its position on the timeline, from which ReturnToLive continues.
func (v *Viewer) ChangeTracks(now time.Duration, selection Selection) error {
	previous := v.playhead
	if err := v.Select(now, selection); err != nil {
		return err
	}
	if selection.IsReplay() && previous.hasDelivered() {
		v.playhead.continueReplay(&previous)
	}
	return nil
}

// continueReplay copies the live point from previous, and the position at which nextSequence begins. The next segment corrects that position.
func (p *playhead) continueReplay(previous *playhead) {
	start, unreadCount := previous.bufferEnd, previous.nextSequence-p.nextSequence
	for age := range min(unreadCount+1, historyLength) {
		start -= previous.getMedia(previous.nextSequence - age).duration
	}
	p.bufferEnd = max(start, time.Nanosecond) // See hasDelivered.
	p.live, p.bufferStart = previous.live, p.bufferEnd
	p.wasStarted, p.hasEnded = previous.isStarted || previous.wasStarted, previous.hasEnded && unreadCount == 0
}

// GetSelection returns what the viewer plays. Once an edge has resolved the start of a replay, its position is the next sequence number.
// A date stays until something has been delivered, because it may not have come yet.
func (v *Viewer) GetSelection() Selection {
	selection := v.config.Selection
	if selection.IsReplay() && v.playhead.nextSequence != selection.StartSequence && (selection.StartTime.IsZero() || v.playhead.hasDelivered()) {
		selection.ClearPosition()
		selection.StartSequence = v.playhead.nextSequence
	}
	return selection
}

func (v *Viewer) restart(now time.Duration, reason wire.JoinReason) {
	v.Stop(now)
	v.playhead = playhead{
		handler: (*eventForwarder)(v), config: &v.config, nextSequence: v.config.StartSequence,
		lastEventTime: now, bufferEndTime: now, pauseTime: NoDeadline, skipReason: SkipLate,
	}
	if v.config.IsReplay() {
		v.playhead.bufferEndTime += v.config.ReplayStartDelay
	}
	v.lastEdge, v.search.reason, v.recorder = 0, reason, newPlaybackRecorder(now, v.config.Player)
	if !v.search.keepsEdge || !v.reopenSession(now) {
		v.setPhase(now, phaseJoining)
	}
}

// Stop is like Suspend, and also releases all buffers. Only Start or Select may follow it.
func (v *Viewer) Stop(now time.Duration) {
	v.Suspend(now)
	v.receiver.Reset()
}

// Suspend stops the playhead, and tells the edge that the viewer leaves. The viewer then has no timer and no session ID.
func (v *Viewer) Suspend(now time.Duration) {
	v.closeSession(now)
	v.setPhase(now, phaseStopped)
	v.playhead.pauseTime = min(v.playhead.pauseTime, now)
}

// Resume follows Prepare or Suspend, and continues at the next sequence number. Live playback jumps if it is past the lag limit.
func (v *Viewer) Resume(now time.Duration) {
	switch {
	case v.phase != phaseStopped && !v.isPreparing():
	case !v.playhead.hasDelivered():
		v.config.Selection = v.GetSelection()
		v.Start(now)
	default:
		v.endPause(now)
		v.lastEdge, v.playhead.skipTarget = 0, 0
		if v.playhead.skipReason == SkipLate {
			v.playhead.skipReason = SkipSuspended
		}
		v.playhead.jumpInBuffer(now)
		v.setPhase(now, phaseJoining)
	}
}

// SetPaused stops or restarts the playhead of a replay, which keeps its edge. It has no effect on live or suspended playback.
func (v *Viewer) SetPaused(now time.Duration, isPaused bool) {
	if isPaused = isPaused && v.config.IsReplay(); isPaused == v.playhead.isPaused() || v.phase == phaseStopped {
		return
	}
	if isPaused {
		v.playhead.pauseTime = now
	} else {
		v.endPause(now)
	}
	if v.session != nil {
		v.session.dueTime = now + v.playhead.live.targetDuration
		v.sendFeedback(now, feedbackOptions{isProbe: !isPaused})
	}
}

func (v *Viewer) endPause(now time.Duration) {
	p := &v.playhead
	duration := now - p.pauseTime
	p.bufferEndTime, p.lastEventTime, p.pauseTime = p.bufferEndTime+duration, now, NoDeadline
	v.recorder.joinTime, v.recorder.playTime = v.recorder.joinTime+duration, v.recorder.playTime+duration
	v.deliverMedia(now)
}

// ReturnToLive ends a replay. It jumps at once, and then opens a new session, because edges shed replay sessions first.
func (v *Viewer) ReturnToLive(now time.Duration) {
	if !v.config.IsReplay() {
		return
	}
	v.SetPaused(now, false)
	v.config.ClearPosition()
	if p := &v.playhead; p.wasStarted && !p.isStarted { // Only a started playhead jumps.
		p.isStarted, p.bufferEndTime = true, now
	}
	switch v.playhead.skipReason = SkipRequested; {
	case v.phase == phaseStopped, v.isPreparing():
	case !v.playhead.hasDelivered():
		v.Start(now)
	default:
		v.playhead.enforceLagLimit(now)
		v.deliverMedia(now)
		if v.session != nil {
			v.sendFeedback(now, feedbackOptions{})
		}
		v.checkMove(now)
	}
}

// GetPlayhead returns the segment that plays at now, the offset within it, and the speed, which is 0 while playback is frozen.
// The sequence number is 0 before the first media.
func (v *Viewer) GetPlayhead(now time.Duration) (sequence uint64, offset time.Duration, speed float64) {
	p := &v.playhead
	if !p.isStarted {
		return 0, 0, 0
	}
	position := p.getPosition(now)
	sequence, offset = p.findInBuffer(p.bufferEnd - max(position, p.bufferStart))
	if position >= p.bufferStart && position < p.bufferEnd && !p.isPaused() {
		speed = p.getMedia(sequence).getSpeed()
	}
	return sequence, offset, speed
}

// GetLagSlack returns how far a picture may trail GetPlayhead and keep the lag limit, or NoDeadline if no limit applies.
func (v *Viewer) GetLagSlack(now time.Duration) time.Duration {
	p := &v.playhead
	if !p.isLive() {
		return NoDeadline
	}
	return max(0, p.live.getLagLimit()-p.live.getPosition(now)+max(p.getPosition(now), p.bufferStart))
}
