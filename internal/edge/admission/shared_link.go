package admission

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

// catchUpFactor times the floors is the lowest rate of a shared link. No other edge could serve its viewers better, so none is sent away.
const catchUpFactor = 1.2

// maxSharedLinkRate, in bit/s, is above the capacity of any edge.
const maxSharedLinkRate = 1e13

// sharedLink limits the viewers of one prefix to the rate of a link that they fill together.
type sharedLink struct {
	// estimator is nil while the prefix has too few viewers.
	estimator *CapacityEstimator
	// pacer is nil while the link sets no limit.
	pacer atomic.Pointer[pacing.Pacer]
	// overcommitLength counts down the observations of overcommitDuration.
	overcommitLength atomic.Int32
}

// updateEstimate takes the samples of prefix, which cover interval. isMajority applies the uplink's caution about the pause of one host.
func (k *sharedLink) updateEstimate(prefix *prefixState, interval time.Duration, isMajority bool) {
	if prefix.sessionCount < minObservedViewers {
		k.estimator = nil
		return
	}
	if k.estimator == nil {
		k.estimator = NewCapacityEstimator(maxSharedLinkRate)
	}
	k.estimator.SetFloor(prefix.floor)
	observation := prefix.samples.buildObservation()
	observation.hasFewPrefixes = isMajority
	k.estimator.Update(observation, max(interval, ObservationInterval/2))
}

// applyEstimate follows updateEstimate, and sets or removes the limit.
func (k *sharedLink) applyEstimate(prefix *prefixState, isEnforced bool) {
	k.overcommitLength.Store(max(k.overcommitLength.Load()-1, 0))
	rate := maxSharedLinkRate
	if isEnforced && k.estimator != nil {
		rate = max(k.estimator.GetCapacity(), catchUpFactor*prefix.floor)
	}
	if prefix.granted > overcommitFraction*rate {
		k.overcommitLength.Store(int32(overcommitDuration / ObservationInterval))
	}
	switch pacer := k.pacer.Load(); {
	case rate >= maxSharedLinkRate:
		k.pacer.Store(nil)
	case pacer == nil:
		k.pacer.Store(pacing.NewPacer(rate))
	default:
		pacer.SetCapacity(rate)
	}
}

// getLinkShare returns the highest wire rate that the link of its prefix leaves s.
func (s *Session) getLinkShare() float64 {
	if s.IsLinkOvercommitted() {
		return 0
	}
	if pacer := s.GetLinkPacer(); pacer != nil {
		return grantFraction * pacer.GetCapacity() / float64(max(s.prefixState.countReceivers(), 1))
	}
	return math.Inf(1)
}

// IsLinkOvercommitted is Ledger.IsOvercommitted for the link of the prefix of s.
func (s *Session) IsLinkOvercommitted() bool { return s.prefixState.link.overcommitLength.Load() > 0 }

// GetOvercommittedShare returns an equal part of the link of s while that is overcommitted, and otherwise 0.
func (l *Ledger) GetOvercommittedShare(s *Session) float64 {
	pacer := s.GetLinkPacer()
	if pacer == nil || !s.IsLinkOvercommitted() {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return pacer.GetCapacity() / float64(max(s.prefixState.countReceivers(), 1))
}

// GetLinkPacer returns the pacer that s shares with the viewers behind the same full link, or nil. It takes no lock.
func (s *Session) GetLinkPacer() *pacing.Pacer { return s.prefixState.link.pacer.Load() }
