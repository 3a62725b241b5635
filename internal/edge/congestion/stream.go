package congestion

import (
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
)

const (
	// A stream is offered streamRateFactor times its goodput, or times minStreamRate, so that TCP alone limits it.
	streamRateFactor, minStreamRate = 4, 4e6
	// streamWindow covers the data that waits behind a packet that is lost several times.
	streamWindow = 1500 * time.Millisecond
	// goodputMemory is the sending time over which the goodput is averaged.
	goodputMemory = 3 * time.Second
)

// goodputFilter measures a reliable stream while it has data in flight.
type goodputFilter struct {
	count               ByteCount
	duration, startTime time.Duration
}

func (f *goodputFilter) getRate(prior Rate) Rate {
	if f.duration <= 0 {
		return prior
	}
	return NewRate(f.count, f.duration)
}

func (c *Controller) handleStreamReport(now time.Duration, measurement *linkmeter.Measurement) {
	if !measurement.HasSymbols {
		return
	}
	f, pathRTT := &c.goodput, c.flight.pathRTT
	observed := c.flight.addMeasurement(now, measurement)
	c.flight.pathRTT = min(pathRTT, c.flight.pathRTT)
	interval := max(now-measurement.HoldTime-f.startTime, 0)
	decay := math.Exp(-interval.Seconds() / goodputMemory.Seconds())
	f.count = f.count*ByteCount(decay) + c.flight.getByteCount(observed.sentCount)
	f.duration, f.startTime = time.Duration(float64(f.duration)*decay)+interval, f.startTime+interval
}
