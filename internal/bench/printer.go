package bench

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/config/units"
)

// Printer is an Observer that prints each step, and a line of progress every Interval.
type Printer struct {
	Output   io.Writer
	Interval time.Duration

	mutex sync.Mutex
	// verifiedBytes is the total of the previous line of progress.
	verifiedBytes int64
}

// HandleReady implements Observer.
func (*Printer) HandleReady(*cluster.Cluster) {}

// HandleStep implements Observer.
func (p *Printer) HandleStep(description string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	fmt.Fprintln(p.Output, description)
}

// HandleProgress implements Observer.
func (p *Printer) HandleProgress(at time.Duration, progress report.Progress) {
	if at == 0 || at%p.Interval != 0 {
		return
	}
	joinTime := "-"
	if joins := progress.GetJoinTimes(); joins != nil {
		joinTime = fmt.Sprintf("%.0f ms", joins.P99)
		if joins.P99 >= report.UnfinishedMilliseconds {
			joinTime = "never"
		}
	}
	rate := units.Rate(8 * float64(progress.VerifiedBytes-p.verifiedBytes) / p.Interval.Seconds())
	p.verifiedBytes = progress.VerifiedBytes
	p.HandleStep(fmt.Sprintf("%4.0fs %9d viewers %10s   join p99 %7s   refused %d, stalled %d, moved %d", at.Seconds(),
		progress.ViewerCount, rate.FormatRounded(), joinTime, progress.RefusedViewerCount, progress.StalledViewerCount, progress.MovedViewerCount))
}
