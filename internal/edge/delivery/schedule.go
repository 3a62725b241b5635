package delivery

import (
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
)

// Times in this file that are plain numbers are in segment durations.
const (
	// maxLead is how far ahead of its deadline a segment may be sent. It paces replay, and never delays live.
	maxLead = 1.95
	// Transfers spread over at least minSpread and at most maxSpread, in proportion to the edge's utilization.
	minSpread, maxSpread = 0.4, 0.95
	spreadPerUtilization = 1.25
	// A viewer reaches its position in that spread in steps, which keep its transfers at most maxTransferInterval
	// apart, so that segments of 4 s arrive within 5 s of each other. Longer segments have steps of minSpreadStep.
	maxTransferInterval = 4300 * time.Millisecond
	minSpreadStep       = 0.075
	// shortTransferDuration is a first transfer short enough that the second can wait for its report.
	// Otherwise the second is queued ahead of the first one's repair. A viewer that plays parts has more time, because it starts at the beginning.
	shortTransferDuration, shortPartTransferDuration = 0.1, 0.5
	// backlogDelay holds back a segment that is saved too late to play. A backlog usually follows, over which
	// the viewer skips, and sending all of it would use up the allowance that then refills the buffer.
	backlogDelay = 0.25
	// joinAdvantage ranks a first segment ahead of every transfer but those that have used this much of their reserve.
	joinAdvantage = 0.2

	// replayPenalty ranks replay behind live.
	replayPenalty = 500 * time.Millisecond
	// Start times are rounded so that about viewersPerStart coincide, but by at most maxStartGranularity.
	viewersPerStart     = 4
	maxStartGranularity = 32 * time.Millisecond
	// fetchRetryInterval bounds the wait for a fetch, after which the rendition is chosen again.
	fetchRetryInterval = 100 * time.Millisecond
	// maxReminderShift bounds the exponential backoff of repeated announcements.
	maxReminderShift = 2

	// minTime precedes every reading of the clock, and leaves room for arithmetic.
	minTime time.Duration = math.MinInt64 / 2
)

// serveSession does whatever is due for s, and schedules it again.
func (e *Engine) serveSession(now time.Duration, s *session) {
	if now >= e.getExpiryTime(now, s) {
		e.closeSession(now, s, "timeout")
		return
	}
	if e.endIfEvicted(now, s) {
		return
	}
	if !e.shared.Audience.IsComplete(now) {
		s.playback.ExcludeIfStale(now)
	}
	if s.pendingPushCount > 0 && s.pushTime <= now {
		e.pushStatus(now, s)
	}
	if s.findSendable() == nil && e.getStartTime(s) <= now && e.admitTransfer(now, s) {
		if reason := e.startNextTransfer(now, s); reason != 0 {
			e.endSession(now, s, reason)
			return
		}
	}
	if t := s.findSendable(); t != nil && !s.controller.IsWindowFull() {
		if s.getSendTime() <= now {
			if e.isOvercommitted(s) { // A report can take as long as the queue that has caused the cut.
				e.abandonIfLate(now, s, t, int(t.pendingCount)*t.encoding.GetLayout().GetSymbolSize())
			}
			e.sendBurst(now, s, t)
			s.queueTrailingRepair(t)
		}
	} else if s.hasOpenTransfer() && s.announcementRetryTime <= now {
		// A few fast flows can fill a narrowed link, so that the others have nothing to report.
		if s.reminderCount > 0 && s.phase == phasePlaying {
			e.shared.Ledger.RecordPath(now, s.admission, admission.PathSample{HasTimeout: true})
		}
		e.repeatAnnouncements(now, s)
	}
	e.scheduleSession(now, s)
}

// scheduleSession queues s for the next time at which serveSession has work for it.
func (e *Engine) scheduleSession(now time.Duration, s *session) {
	wakeTime := e.getExpiryTime(now, s)
	if s.pendingPushCount > 0 {
		wakeTime = min(wakeTime, s.pushTime)
	}
	t := s.findSendable()
	if t != nil && !s.controller.IsWindowFull() {
		wakeTime, s.priority = min(wakeTime, s.getSendTime()), t.priority
	} else {
		if s.hasOpenTransfer() {
			wakeTime = min(wakeTime, s.announcementRetryTime)
		}
		if t == nil {
			wakeTime = min(wakeTime, e.getStartTime(s))
		}
		s.priority = s.computePriority()
	}
	if s.admission.BypassesCut() {
		s.priority = minTime
	}
	if wakeTime <= now {
		e.ready.putSession(s)
	} else {
		e.timers.putSession(s, wakeTime)
	}
}

// computePriority ranks the next transfer by the latest time at which it may start.
func (s *session) computePriority() time.Duration {
	switch {
	case s.phase == phaseAdmitted:
		return s.attachTime - scaleDuration(s.segmentDuration, joinAdvantage)
	case s.isReplay:
		return s.getLatestStartTime() + replayPenalty
	case s.segmentDuration > maxTransferInterval/2:
		// The deadlines of a channel's viewers are equal, so a queue would serve them in another order each time.
		return min(s.getLatestStartTime(), s.transferStartTime+s.segmentDuration+s.getMaxSpreadStep())
	default:
		return s.getLatestStartTime()
	}
}

func (s *session) getLatestStartTime() time.Duration {
	return s.getDeadline(s.sendSequence) - scaleDuration(s.segmentDuration, failoverReserve) - s.expectedSendDuration
}

// getStartTime returns when the transfer of s.sendSequence should start. It returns
// NoDeadline if that awaits feedback, or an entry, for which it registers s.
func (e *Engine) getStartTime(s *session) time.Duration {
	if !s.canStartTransfer() {
		return NoDeadline
	}
	recent := s.channel.ListRecent()
	if s.sendSequence > getNewest(recent).Sequence {
		s.channel.waiting.addSession(s)
		return NoDeadline
	}
	if s.isFetching {
		return s.fetchRetryTime
	}
	return min(s.getRegularStartTime(recent), s.getDownloadTime())
}

func (s *session) getRegularStartTime(recent []*Segment) time.Duration {
	return max(s.predictStartTime(recent), s.startAllowanceTime)
}

func (s *session) canStartTransfer() bool {
	switch {
	case s.phase == phaseAdmitted:
		return true
	case !s.isConfirmed || s.getSlot(s.sendSequence).isOpen:
		return false
	case s.phase != phasePlaying && s.hasOpenTransfer():
		maxDuration := shortTransferDuration
		if s.playsParts && !s.isMove {
			maxDuration = shortPartTransferDuration
		}
		// On a slow link the second segment is due so soon that it cannot wait a round trip.
		return s.expectedSendDuration+s.controller.GetRTT() > scaleDuration(s.segmentDuration, maxDuration)
	default:
		return true
	}
}

// predictStartTime returns when the transfer of s.sendSequence starts, if its entry arrives on time.
func (s *session) predictStartTime(recent []*Segment) time.Duration {
	savedTime := minTime
	if newest := getNewest(recent); s.sendSequence > newest.Sequence {
		savedTime = newest.SavedTime + newest.TargetDuration
	} else if segment := findRecent(recent, s.sendSequence); segment != nil {
		savedTime = segment.SavedTime
		if s.phase == phasePlaying && !s.isReplay && savedTime-segment.DueTime > scaleDuration(segment.TargetDuration, maxLead) {
			savedTime += scaleDuration(segment.TargetDuration, backlogDelay)
		}
	}
	if s.phase == phaseAdmitted {
		return savedTime
	}
	dueTime := max(savedTime, s.getDeadline(s.sendSequence)-scaleDuration(s.segmentDuration, maxLead))
	if s.isReplay { // Each replay has a phase of its own.
		return dueTime
	}
	return max(dueTime, min(dueTime+s.startOffset, s.getLatestStartTime()))
}

// planNextTransfer places the next transfer, which should take sendDuration, in
// the segment interval. A viewer that needs most of the interval starts at once. The current transfer starts segmentAge after its save.
func (e *Engine) planNextTransfer(s *session, segmentAge, sendDuration time.Duration) {
	load := e.shared.Ledger.GetLoad()
	spread := min(max(spreadPerUtilization*max(load.Granted/load.Capacity, e.shared.GetUtilization()), minSpread), maxSpread)
	// Starts that coincide share one wake-up of the worker.
	granularity := min(s.segmentDuration*viewersPerStart/time.Duration(len(e.sessions)), maxStartGranularity)
	offset := scaleDuration(max(scaleDuration(s.segmentDuration, spread)-sendDuration, 0), float64(s.spreadPosition))
	s.expectedSendDuration, s.startOffset = sendDuration, min(offset, max(segmentAge, 0)+s.getMaxSpreadStep()).Truncate(granularity)
}

func (s *session) getMaxSpreadStep() time.Duration {
	return max(maxTransferInterval-s.segmentDuration, scaleDuration(s.segmentDuration, minSpreadStep))
}
