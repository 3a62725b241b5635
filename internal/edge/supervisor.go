package edge

import (
	"context"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/timerfd"
	"github.com/bolero-sports/spillway/internal/transport/overload"
)

// sweepInterval is the period of the work that need not follow every observation.
const sweepInterval = time.Second

// supervisor sets the edge's limits from what its uplink and its CPU carry.
type supervisor struct {
	*server
	meter     processorMeter
	uplink    *admission.CapacityEstimator
	processor *admission.ProcessorEstimator
}

func newSupervisor(s *server) *supervisor {
	meter := newProcessorMeter()
	return &supervisor{s, meter, admission.NewCapacityEstimator(float64(s.env.GetNode().Capacity)), admission.NewProcessorEstimator(meter.coreCount)}
}

// run follows the edge's capacity and the state of its timeline until ctx is cancelled.
func (s *supervisor) run(ctx context.Context) error {
	timer, err := timerfd.New()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = timer.Close() })
	for startTime, sweepTime := time.Now(), time.Now(); ; {
		dueTime := startTime.Add(time.Since(startTime).Truncate(admission.ObservationInterval) + admission.ObservationInterval)
		wasIdle := overload.WaitUntilIdle(dueTime)
		if timer.SleepUntil(dueTime) != nil {
			return nil //nolint:nilerr // Only the cancellation of ctx closes the timer.
		}
		now := time.Now()
		interval, wasPaused := s.shared.Clock.Advance(now.Sub(s.shared.Epoch))
		sample := s.meter.takeSample(interval, s.workers, s.shared.Counters.SentBytes.Load())
		// The goroutines of tunnels wait as long as this one.
		isDelayed := s.https.hasDelayedRequest.Swap(false) || now.Sub(dueTime) > overload.MaxQueueDelay
		if sample.HasBacklog = sample.HasBacklog || isDelayed && !wasIdle; sample.HasBacklog || !wasIdle {
			sample.SaturatedTime = interval
		}
		hasExcess := s.updateLimits(sample, s.updateUplink(interval, wasPaused))
		s.updateDeparture(now)
		if hasExcess || now.Sub(sweepTime) >= sweepInterval {
			sweepTime = now
			s.catalog.removeExpired()
			if s.shared.Ledger.EvictExpired(now) {
				postRequest(s.workers, func(requests *workerRequests) { requests.hasEvictions = true })
			}
			if excess := s.shared.Ledger.GetExcess(); excess > 0 && (hasExcess || !s.uplink.IsProvisional()) {
				s.evictViewers(excess, wire.RefusalFull)
			}
		}
	}
}

// updateUplink returns the uplink's capacity.
func (s *supervisor) updateUplink(interval time.Duration, wasPaused bool) float64 {
	configured, observation := s.env.GetNode().Capacity, s.shared.Ledger.TakeObservation()
	if wasPaused || !s.shared.Settings.Load().SharedBudget {
		observation = admission.Observation{}
	}
	s.uplink.SetConfigured(float64(configured))
	previousCapacity := s.uplink.GetCapacity()
	s.uplink.Update(observation, interval)
	capacity := s.uplink.GetCapacity()
	if capacity < previousCapacity {
		s.env.Logger.Info("uplink is congested; lowering capacity", "capacity", int64(capacity), "configured", int64(configured))
	}
	s.shared.Pacer.SetCapacity(capacity)
	return capacity
}

// updateLimits lowers the configured limits to what the CPU allows, and reports whether the edge has more viewers than that.
func (s *supervisor) updateLimits(sample admission.ProcessorSample, capacity float64) (hasExcess bool) {
	ledger, maxViewers := s.shared.Ledger, s.env.GetNode().MaxViewers
	sample.DueTime, sample.DeliveredTime = ledger.AdvanceTime(sample.Interval)
	s.processor.Update(sample)
	s.shared.SetUtilization(s.processor.GetUtilization())
	s.shared.IsBehind.Store(s.processor.IsBehind())
	// Handshakes would otherwise take all spare time, which the estimate would count as the cost of viewers.
	s.env.ViewerGate.IsClosed.Store(sample.SaturatedTime > 0 && s.processor.GetUtilization() > admission.TargetUtilization && s.shared.Settings.Load().CPUBudget)
	load, limits := ledger.GetLoad(), admission.Limits{Capacity: capacity, MaxViewers: maxViewers, OfferedViewers: maxViewers}
	if s.shared.Settings.Load().CPUBudget {
		limits = s.processor.LimitLoad(load, capacity, maxViewers)
	}
	ledger.SetLimits(limits.Capacity, limits.MaxViewers)
	s.withheldSlotCount.Store(int64(limits.MaxViewers - limits.OfferedViewers))
	return load.ViewerCount > limits.MaxViewers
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
