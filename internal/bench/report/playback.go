package report

import (
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
)

const (
	// startupSegmentCount is the number of segments that bitrate_ratio leaves out.
	startupSegmentCount = 3
	// earlyStallPeriod is the playback time that early_stalled_viewer_ratio covers.
	earlyStallPeriod = 10 * time.Second
	// A stall is attributed to a move if it ends at most stallLead before the
	// move or begins at most stallLag after it.
	stallLead = time.Second
	stallLag  = 10 * time.Second
)

func (r *Recorder) recordInterval(viewer *Viewer, step *history.Step, interval *history.Interval) {
	session, start, end := step.Session, interval.Start, interval.End
	if interval.Skipped > 0 {
		// Skipped media that catches up with earlier frozen time is already counted.
		matched := min(viewer.unmatchedFrozen, interval.Skipped)
		viewer.unmatchedFrozen -= matched
		viewer.unmatchedSkipped += interval.Skipped - matched
		viewer.uncountedSkipped += interval.Skipped - matched
		r.countStalledViewer(viewer, session, start, start)
		return
	}
	r.countViewerOnce(viewer, &viewer.lastPlayTime, start, end-1, func(totals *Totals) { totals.PlayingViewerCount++ })
	isRemote := step.FormerEdge != history.NoEdge && r.plan.Nodes[step.FormerEdge].Region != session.Region
	r.addOverlaps(viewer, start, end, func(totals *Totals, seconds float64) {
		totals.WatchSeconds += seconds
		if isRemote {
			totals.RemoteSeconds += seconds
		}
		if interval.Bitrate != 0 && interval.Speed != 1 {
			totals.AdjustedSpeedSeconds += seconds
		}
	})
	if interval.FinishedSegmentCount >= startupSegmentCount {
		viewer.network.PlayedChanges.RaiseLevel(start, end, interval.Bitrate)
		viewer.network.ReferenceChanges.RaiseLevel(start, end, session.Reference)
	}
	if !interval.IsFrozen() {
		viewer.unmatchedSkipped = 0
		r.recordSkippedTime(viewer, start, min(viewer.uncountedSkipped, end-start))
		return
	}
	// Waiting out media that was just skipped counts once, as skipped time.
	matched := min(viewer.unmatchedSkipped, end-start)
	viewer.unmatchedSkipped -= matched
	viewer.unmatchedFrozen += end - start - matched
	r.recordSkippedTime(viewer, start, matched)
	r.addStallTime(viewer, start+matched, end, func(totals *Totals, seconds float64) { totals.FrozenSeconds += seconds })
	r.countStalledViewer(viewer, session, start, end-1)
}

// recordSkippedTime counts skipped media in the watch time that follows the skip, so no second counts twice.
func (r *Recorder) recordSkippedTime(viewer *Viewer, start, duration time.Duration) {
	if duration > 0 {
		viewer.uncountedSkipped -= duration
		r.addStallTime(viewer, start, start+duration, func(totals *Totals, seconds float64) { totals.SkippedSeconds += seconds })
	}
}

func (r *Recorder) addStallTime(viewer *Viewer, start, end time.Duration, add func(totals *Totals, seconds float64)) {
	r.addOverlaps(viewer, start, end, add)
	for now := max(0, start); now < end; {
		next := min(end, now.Truncate(time.Second)+time.Second)
		r.getSecond(now).StallSeconds += (next - now).Seconds()
		now = next
	}
}

func (r *Recorder) countStalledViewer(viewer *Viewer, session *history.ViewerState, first, last time.Duration) {
	if viewer.lastStallTime == minTime && first < session.PlayingSince+earlyStallPeriod {
		for totals := range r.findTotals(viewer, session.JoinTime) {
			totals.EarlyStalledViewerCount++
		}
	}
	r.countViewerOnce(viewer, &viewer.lastStallTime, first, last, func(totals *Totals) { totals.StalledViewerCount++ })
	if first <= viewer.lastMoveTime+stallLag {
		r.recordStalledMove(viewer)
	}
}

func (r *Recorder) recordStalledMove(viewer *Viewer) {
	if moveTime := viewer.lastMoveTime; viewer.lastStallTime >= moveTime-stallLead {
		r.countViewerOnce(viewer, &viewer.lastStalledMoveTime, moveTime, moveTime, func(totals *Totals) { totals.MovedStalledViewerCount++ })
	}
}

// addOverlaps calls add with the length of the part of [start, end) that lies in each window.
func (r *Recorder) addOverlaps(viewer *Viewer, start, end time.Duration, add func(totals *Totals, seconds float64)) {
	for index := range r.windows {
		window := &r.windows[index]
		if overlap := min(end, window.End) - max(start, window.Start); overlap > 0 {
			add(&viewer.network.Windows[index], overlap.Seconds())
		}
	}
}
