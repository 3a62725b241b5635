package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// playbackReportInterval is the longest time between two reports, if feedback is sent at all.
const playbackReportInterval = time.Second

// playbackRecorder derives the viewer's wire.PlaybackReport from its events.
type playbackRecorder struct {
	// joinTime is when the viewer started, and playTime when playback did.
	joinTime, playTime, reportTime time.Duration
	// stalledDuration covers the stalls that have ended, and skippedDuration the media skipped during the current one.
	stalledDuration, skippedDuration time.Duration
	bitrate                          int64

	// counts holds the event counts. sent is the last report, and acknowledged the last one that the edge
	// has outlived. base is what earlier sessions reported.
	counts                   wire.PlaybackCounters
	sent, acknowledged, base playbackTotals

	player                      wire.PlayerKind
	reason                      wire.JoinReason
	hasPlayTime, wasFrozen      bool
	hasReportedInCurrentSession bool
}

// playbackTotals covers the time since the viewer started.
type playbackTotals struct {
	wire.PlaybackCounters
	hasStarted bool
}

func newPlaybackRecorder(now time.Duration, player wire.PlayerKind) playbackRecorder {
	return playbackRecorder{joinTime: now, player: player}
}

// beginSession starts the reports for a new edge. After a failover it repeats what was sent to the silent edge.
func (r *playbackRecorder) beginSession(reason wire.JoinReason) {
	if reason != wire.ReasonFailover {
		r.acknowledged = r.sent
	}
	r.base, r.reason, r.hasReportedInCurrentSession = r.acknowledged, reason, false
}

func (r *playbackRecorder) handleEvent(event *Event) {
	switch event.Kind {
	case EventSegment, EventPart:
		r.bitrate = event.Bitrate
		r.recordMedia(event)
	case EventSkip:
		r.recordSkip(event)
	case EventJump:
		r.counts.JumpCount++
	case EventRetryAfter:
		r.counts.RefusalCount++
	default:
	}
}

// recordMedia ends the current stall. Skipped media counts only beyond the time that the picture was frozen.
func (r *playbackRecorder) recordMedia(event *Event) {
	if !r.hasPlayTime {
		r.hasPlayTime, r.playTime = true, event.PlayAt
	} else if stall := max(event.Stall, r.skippedDuration); stall > 0 {
		r.stalledDuration += stall
		r.counts.StallCount++
	}
	r.skippedDuration, r.acknowledged = 0, r.sent
}

func (r *playbackRecorder) recordSkip(event *Event) {
	if !r.hasPlayTime || event.SkipReason == SkipRequested || event.SkipReason == SkipSuspended {
		return
	}
	r.counts.SkippedSegmentCount += uint32(event.LastSequence - event.Sequence + 1)
	if event.SkipReason == SkipGap {
		// The playhead passes through a gap, so its duration adds to the wait before it.
		r.recordMedia(event)
		r.stalledDuration += event.Duration
	} else {
		r.skippedDuration += event.Duration
	}
}

// takeReport returns a report if one is due or isFinal is set, and otherwise one that is not present.
// bufferedDuration is the time until the playhead needs more media, and is negative during a stall.
func (r *playbackRecorder) takeReport(now, bufferedDuration, lag time.Duration, isFinal bool) wire.PlaybackReport {
	hasStarted := r.hasPlayTime && now >= r.playTime
	isFrozen := hasStarted && bufferedDuration < 0
	hasChanged := !r.hasReportedInCurrentSession || hasStarted != r.sent.hasStarted || isFrozen != r.wasFrozen
	if !hasChanged && !isFinal && now < r.reportTime+playbackReportInterval {
		return wire.PlaybackReport{}
	}
	r.reportTime, r.wasFrozen, r.hasReportedInCurrentSession = now, isFrozen, true
	r.sent = playbackTotals{PlaybackCounters: r.counts, hasStarted: hasStarted}
	report := wire.PlaybackReport{IsPresent: true, Player: r.player, Reason: r.reason, IsFrozen: isFrozen}
	if hasStarted {
		r.sent.WatchMilliseconds = uint32((now - r.playTime).Milliseconds())
		r.sent.StallMilliseconds = uint32((r.stalledDuration + max(-bufferedDuration, 0)).Milliseconds())
		report.Bitrate, report.Lag = r.bitrate, lag
		if !r.base.hasStarted {
			report.StartTime = max(r.playTime-r.joinTime, time.Microsecond)
		}
	}
	if isFrozen {
		r.sent.StallCount++
	}
	report.PlaybackCounters = r.sent.Subtract(r.base.PlaybackCounters)
	return report
}
