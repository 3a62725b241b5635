package bench

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/report"
)

// Printer is an Observer that prints each step, and a line of progress every Interval.
type Printer struct {
	Output   io.Writer
	Interval time.Duration

	mutex sync.Mutex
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
	if at%p.Interval == 0 {
		p.HandleStep(fmt.Sprintf("%4.0fs  %+v", at.Seconds(), progress))
	}
}
