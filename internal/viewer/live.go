package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// livePoint is the viewer's estimate of where the channel's timeline ends.
type livePoint struct {
	// timelineTag is the first wire.Announcement.TimelineTag.
	timelineTag    uint32
	newestSequence uint64
	newestEnd      time.Duration
	// dueAt is when the newest segment was due, on the local clock.
	dueAt          time.Duration
	targetDuration time.Duration
	// usualDuration is at most the previous entry's target duration, so that one long segment does not enlarge the buffer.
	usualDuration time.Duration
	// irregularUntil ends the period after a late or early save in which more
	// segments may be saved at once, as when a publisher catches up.
	irregularUntil time.Duration
	// backlogEndTime ends the period after a publisher's outage in which its backlog causes skips.
	backlogEndTime time.Duration
	// isOverdue says that the next segment was due but not saved at the last status, and hasEnded that the newest entry ends the stream.
	isOverdue, hasEnded bool
}

// observeStatus records a status that left the edge at sentAt, or up to queueDelay earlier.
func (l *livePoint) observeStatus(sentAt, queueDelay time.Duration, status *wire.Status) {
	if status.TargetDuration <= 0 || status.NewestSequence < max(1, l.newestSequence) {
		return
	}
	dueAt := sentAt - status.NewestAge
	// Queueing explains a save that seems late, but never makes one early.
	if onTime := l.getOffset() + status.NewestEnd; l.isKnown() {
		dueAt = max(dueAt-queueDelay, min(dueAt, onTime))
	} else {
		dueAt -= queueDelay
	}
	offset := dueAt - status.NewestEnd
	switch {
	case !l.isKnown():
		l.irregularUntil, l.backlogEndTime, l.usualDuration = sentAt, sentAt, status.TargetDuration
		if status.NewestAge > status.TargetDuration {
			l.irregularUntil += 2 * status.TargetDuration
		}
	case status.NewestSequence == l.newestSequence:
		dueAt = min(dueAt, l.dueAt) // Queueing only ever makes the estimate late.
	default:
		l.usualDuration = min(l.targetDuration, status.TargetDuration)
		if (offset - l.getOffset()).Abs() > status.TargetDuration/2 {
			l.irregularUntil = sentAt + 2*status.TargetDuration
		}
	}
	if status.NewestAge > media.MaxLiveLagSegments*status.TargetDuration {
		l.backlogEndTime = sentAt + 2*status.TargetDuration
	}
	l.newestSequence, l.newestEnd, l.dueAt = status.NewestSequence, status.NewestEnd, dueAt
	l.targetDuration, l.isOverdue, l.hasEnded = status.TargetDuration, status.NewestAge > status.TargetDuration, status.Ended
}

// getMediaEnd returns newestEnd without the entry that ends a stream.
func (l *livePoint) getMediaEnd() time.Duration {
	if l.hasEnded {
		return l.newestEnd - media.EndDuration
	}
	return l.newestEnd
}

func (l *livePoint) isKnown() bool { return l.newestSequence != 0 }

// getOffset returns the local time at which timeline position 0 would have been due.
func (l *livePoint) getOffset() time.Duration { return l.dueAt - l.newestEnd }

func (l *livePoint) getLagLimit() time.Duration { return media.MaxLiveLagSegments * l.targetDuration }

// getPosition returns the position that the encoder has reached if it kept its pace. An overdue
// segment is no evidence that it did not, because the edge may be cut off from the origin.
func (l *livePoint) getPosition(now time.Duration) time.Duration {
	return l.newestEnd + now - l.dueAt
}

// getDueTime returns when the segment that ends at position end was due.
func (l *livePoint) getDueTime(end time.Duration) time.Duration {
	return end + l.getOffset()
}

// getExpiryTime returns when a playhead that is frozen at position passes the lag limit,
// or NoDeadline if a skip would rest on a save that may not happen.
func (l *livePoint) getExpiryTime(position time.Duration) time.Duration {
	margin := l.getLagLimit() - (l.newestEnd - position)
	switch {
	case margin < 0:
		return l.dueAt
	case l.isOverdue || position >= l.newestEnd:
		return NoDeadline
	default:
		return l.dueAt + margin.Truncate(l.targetDuration) + l.targetDuration
	}
}

// scaleTargetDuration returns perMille thousandths of the usual target duration.
func (l *livePoint) scaleTargetDuration(perMille int) time.Duration {
	return l.usualDuration * time.Duration(perMille) / 1000
}
