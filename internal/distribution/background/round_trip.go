package background

import (
	"sync"
	"time"
)

const (
	// maxRoundTrip bounds the allowance for distance. A slower answer has measured a fault.
	maxRoundTrip = 300 * time.Millisecond
	// The estimate rises by at most the elapsed time divided by roundTripInertia, so that it follows a new route but not a queue.
	roundTripInertia = 3000
)

// RoundTripEstimate is Transfer.RoundTrip for one sender. The zero value has no sample. It is safe for concurrent use.
type RoundTripEstimate struct {
	mutex      sync.Mutex
	roundTrip  time.Duration
	sampleTime time.Time
}

// RecordSample adds the time from a request to the header of its response.
func (e *RoundTripEstimate) RecordSample(now time.Time, sample time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.roundTrip, e.sampleTime = min(sample, maxRoundTrip, e.roundTrip+now.Sub(e.sampleTime)/roundTripInertia), now
}

// GetRoundTrip returns 0 without a sample.
func (e *RoundTripEstimate) GetRoundTrip() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.roundTrip
}
