package edge

import (
	"context"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/timerfd"
)

// sweepInterval is the period of the work that need not follow every observation.
const sweepInterval = time.Second

// superviseWorkers follows the edge's capacity and the state of its timeline until ctx is cancelled.
func (s *server) superviseWorkers(ctx context.Context) error {
	estimator := admission.NewCapacityEstimator(float64(s.env.GetNode().Capacity))
	timer, err := timerfd.New()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = timer.Close() })
	previousTime, sweepTime := time.Now(), time.Now()
	for startTime := previousTime; ; {
		if timer.SleepUntil(startTime.Add(time.Since(startTime).Truncate(admission.ObservationInterval)+admission.ObservationInterval)) != nil {
			return nil //nolint:nilerr // Only the cancellation of ctx closes the timer.
		}
		now := time.Now()
		s.shared.Audience.RecordHeartbeat(now.Sub(s.shared.Epoch))
		s.updateCapacity(estimator, now.Sub(previousTime))
		s.updateDeparture(now)
		previousTime = now
		if now.Sub(sweepTime) >= sweepInterval {
			sweepTime = now
			s.catalog.removeExpired()
			if s.shared.Ledger.EvictExpired(now) {
				postRequest(s.workers, func(requests *workerRequests) { requests.hasEvictions = true })
			}
			if excess := s.shared.Ledger.GetExcess(); excess > 0 && !estimator.IsProvisional() {
				s.evictViewers(excess, wire.RefusalFull)
			}
		}
	}
}

func (s *server) updateCapacity(estimator *admission.CapacityEstimator, interval time.Duration) {
	entry, observation := s.env.GetNode(), s.shared.Ledger.TakeObservation()
	if !s.shared.Settings.Load().SharedBudget {
		observation = admission.Observation{}
	}
	estimator.SetConfigured(float64(entry.Capacity))
	previousCapacity := estimator.GetCapacity()
	estimator.Update(observation, interval)
	capacity := estimator.GetCapacity()
	if capacity < previousCapacity {
		s.env.Logger.Info("uplink is congested; lowering capacity", "capacity", int64(capacity), "configured", int64(entry.Capacity))
	}
	s.shared.Pacer.SetCapacity(capacity)
	load := s.shared.Ledger.GetLoad()
	s.processorEstimator.Update(s.processorMeter.takeSample(interval, s.workers, s.shared.Counters.SentBytes.Load()), load.ViewerCount)
	s.shared.SetUtilization(s.processorEstimator.GetUtilization())
	if s.shared.Settings.Load().CPUBudget {
		limits := s.processorEstimator.LimitLoad(load, capacity, entry.MaxViewers)
		s.shared.Ledger.SetLimits(limits.Capacity, limits.MaxViewers)
		s.withheldSlotCount.Store(int64(limits.MaxViewers - limits.OfferedViewers))
	} else {
		s.shared.Ledger.SetLimits(capacity, entry.MaxViewers)
		s.withheldSlotCount.Store(0)
	}
	s.shared.Ledger.AdvanceTime(interval)
}

// resetTimeline ends all sessions after a wipe of every origin replica. Their sequence numbers now name other segments.
func (s *server) resetTimeline() {
	s.env.Logger.Warn("the origin has started a new timeline; ending all sessions")
	s.catalog.clearChannels()
	s.https.handler.ResetTimeline(time.Now())
	postRequest(s.workers, func(requests *workerRequests) { requests.isTimelineReset = true })
}

// evictViewers ends that fraction of the sessions, on all transports.
func (s *server) evictViewers(fraction float64, reason wire.RefusalReason) {
	s.shared.Ledger.Evict(fraction, reason)
	postRequest(s.workers, func(requests *workerRequests) { requests.hasEvictions = true })
}
