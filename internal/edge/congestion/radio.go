package congestion

import (
	"math"
	"sync"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// RadioLoss is the random loss above which a link is taken for a radio link, whose rate can fall at any time.
const RadioLoss = 0.01

// RadioLinks samples the rates of an edge's radio links. The zero value is ready, and is safe for concurrent use.
type RadioLinks struct {
	mutex   sync.Mutex
	samples pathSamples
}

// RecordRate replaces the sample of session.
func (r *RadioLinks) RecordRate(session wire.SessionID, rate Rate) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	slot, _ := r.samples.findSlot(uint64(session))
	slot.logRate = float32(math.Log(float64(rate)))
}

// GetSlowRate returns a rate that few of the links are below.
func (r *RadioLinks) GetSlowRate() Rate {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.samples.getPrior().SlowRate
}
