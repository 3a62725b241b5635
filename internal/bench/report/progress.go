package report

import (
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
)

// Progress is a running total from time 0, for display while a run goes on.
type Progress struct {
	// Time is the run's clock, which is negative in the warm-up.
	Time time.Duration
	// ViewerCount is the number of viewers that play now.
	ViewerCount        int64
	JoinCount          int64
	RefusedViewerCount int64
	StalledViewerCount int64
	MovedViewerCount   int64
	VerifiedBytes      int64

	join Sketch
}

// GetJoinTimes returns the distribution of the completed joins, or nil before the first.
func (p *Progress) GetJoinTimes() *Distribution { return p.join.Summarize() }

// AddProgress adds the recorder's viewers to progress, whose Time is set.
func (r *Recorder) AddProgress(progress *Progress) {
	for _, network := range r.result.Networks {
		totals := &network.Windows[0]
		progress.ViewerCount += network.ViewerChanges.Sum(history.GetTickTime(0), min(progress.Time+history.TickInterval, r.plan.Duration))
		progress.JoinCount += totals.JoinCount
		progress.RefusedViewerCount += totals.RefusedViewerCount
		progress.StalledViewerCount += totals.StalledViewerCount
		progress.MovedViewerCount += totals.MovedViewerCount
		progress.VerifiedBytes += totals.VerifiedBytes
		progress.join.Merge(&totals.Join)
	}
}
