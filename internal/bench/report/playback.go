package report

import (
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
)

const (
	// startupSegmentCount is the number of segments that bitrate_ratio leaves out.
	startupSegmentCount = 3
	// A stall is attributed to a move if it ends at most stallLead before the
	// move or begins at most stallLag after it.
	stallLead = time.Second
	stallLag  = 10 * time.Second
)

func (r *Recorder) recordInterval(viewer *Viewer, session *history.Session, interval *history.Interval) {
	if interval.Skipped > 0 {
		r.recordSkip(viewer, interval)
		return
	}
	r.countViewerOnce(viewer, &viewer.lastPlayTime, interval.Start, interval.End-1, func(totals *Totals) { totals.PlayingViewerCount++ })
	r.addOverlaps(viewer, interval.Start, interval.End, func(totals *Totals, seconds float64) { totals.WatchSeconds += seconds })
	if interval.FinishedSegmentCount >= startupSegmentCount {
		viewer.network.PlayedChanges.RaiseLevel(interval.Start, interval.End, interval.Bitrate)
		viewer.network.ReferenceChanges.RaiseLevel(interval.Start, interval.End, session.Reference)
	}
	if interval.IsFrozen() {
		r.recordFreeze(viewer, interval)
	} else {
		viewer.unmatchedSkipped = 0
	}
}

// recordFreeze counts frozen time, except for waiting out media that was just counted as skipped.
func (r *Recorder) recordFreeze(viewer *Viewer, interval *history.Interval) {
	matched := min(viewer.unmatchedSkipped, interval.End-interval.Start)
	viewer.unmatchedSkipped -= matched
	start, end := interval.Start+matched, interval.End
	viewer.unmatchedFrozen += end - start
	r.addOverlaps(viewer, start, end, func(totals *Totals, seconds float64) { totals.FrozenSeconds += seconds })
	for now := max(0, start); now < end; {
		next := min(end, now.Truncate(time.Second)+time.Second)
		r.getSecond(now).StallSeconds += (next - now).Seconds()
		now = next
	}
	r.countStalledViewer(viewer, interval.Start, end-1)
}

// recordSkip counts skipped media, except for what catches up with earlier frozen time.
func (r *Recorder) recordSkip(viewer *Viewer, interval *history.Interval) {
	matched := min(viewer.unmatchedFrozen, interval.Skipped)
	viewer.unmatchedFrozen -= matched
	skipped := interval.Skipped - matched
	viewer.unmatchedSkipped += skipped
	for totals := range r.findTotals(viewer, interval.Start) {
		totals.SkippedSeconds += skipped.Seconds()
	}
	r.getSecond(interval.Start).StallSeconds += skipped.Seconds()
	r.countStalledViewer(viewer, interval.Start, interval.Start)
}

func (r *Recorder) countStalledViewer(viewer *Viewer, first, last time.Duration) {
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
