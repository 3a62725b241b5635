package edge

import (
	"context"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/delivery"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/timerfd"
	"github.com/bolero-sports/spillway/internal/transport/overload"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

// sweepInterval is the period of the work that need not follow every observation.
const sweepInterval = time.Second

// supervisor sets the edge's limits from what its uplink and its CPU carry.
type supervisor struct {
	*server
	yielder   overload.Yielder
	uplink    *admission.CapacityEstimator
	processor *admission.ProcessorEstimator
	// processTime and sentBytes are the totals at the latest sample.
	processTime time.Duration
	sentBytes   uint64
	// viewerCount is that of the latest sample.
	viewerCount int
	// queueDelay is the longest recent wait of an admitted viewer's connection and its request. It falls in real time.
	queueDelay time.Duration
}

func newSupervisor(s *server) *supervisor {
	return &supervisor{
		server: s, processTime: getProcessTime(),
		uplink: admission.NewCapacityEstimator(float64(s.env.GetNode().Capacity)), processor: admission.NewProcessorEstimator(),
	}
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
		wasIdle := s.yielder.WaitUntilIdle(dueTime)
		if timer.SleepUntil(dueTime) != nil {
			return nil //nolint:nilerr // Only the cancellation of ctx closes the timer.
		}
		now := time.Now()
		interval, wasPaused := s.shared.Clock.Advance(now.Sub(s.shared.Epoch))
		sample := s.takeSample(interval, now.Sub(dueTime), wasIdle)
		// The edge's own goroutines can have delayed this one only by their CPU time.
		s.shared.Clock.RecordCoreWait(now.Sub(s.shared.Epoch), max(now.Sub(dueTime)-sample.ProcessTime, 0))
		wasProvisional := s.uplink.IsProvisional()
		hasExcess := s.updateLimits(sample, s.updateUplink(interval, wasPaused))
		s.updateDeparture(now)
		if hasExcess || wasProvisional && !s.uplink.IsProvisional() || now.Sub(sweepTime) >= sweepInterval {
			sweepTime = now
			s.catalog.removeExpired()
			s.updatePullReserve()
			if s.shared.Ledger.EvictExpired(now) {
				postCall(s.workers, (*delivery.Engine).EndEvictedSessions)
			}
			if excess := s.shared.Ledger.GetExcess(); excess > 0 && (hasExcess || !s.uplink.IsProvisional()) {
				s.evictViewers(excess, wire.RefusalFull)
			}
		}
	}
}

// takeSample describes the interval since the previous call. wakeDelay is how long this goroutine has waited for a processor, as those of tunnels do.
func (s *supervisor) takeSample(interval, wakeDelay time.Duration, wasIdle bool) admission.ProcessorSample {
	now, processTime, sentBytes := time.Since(s.shared.Epoch), getProcessTime(), s.shared.Counters.SentBytes.Load()
	requests, connections, reconnections := s.env.RequestGate.TakeUsage(), s.env.AdmittedGate.TakeUsage(), s.env.ReconnectionGate.TakeUsage()
	connections.PassedCount, connections.MaxDelay = connections.PassedCount+reconnections.PassedCount, max(connections.MaxDelay, reconnections.MaxDelay)
	// Between two turns at the gate, no goroutine need be runnable.
	wasIdle = wasIdle && !requests.WasBusy
	s.queueDelay = max(s.queueDelay-interval, connections.MaxDelay+requests.MaxDelay)
	s.https.handler.SetQueueDelay(s.queueDelay)
	sample := admission.ProcessorSample{
		Interval: interval, CoreCount: runtime.GOMAXPROCS(0), ProcessTime: processTime - s.processTime, SentBytes: float64(sentBytes - s.sentBytes),
		FollowsPause:    now < s.shared.Clock.GetListeningEndTime(now),
		HasBacklog:      wakeDelay > overload.MaxQueueDelay && !wasIdle,
		HasRequestQueue: requests.WasBusy && requests.MaxLateness > overload.MaxQueueDelay,
		HTTP:            s.https.handler.TakeRequestCounts(),
	}
	joins := s.env.ViewerGate.TakeUsage()
	sample.HTTP.ConnectionCount = connections.PassedCount + joins.PassedCount + s.env.SurplusGate.TakeUsage().PassedCount
	sample.ConnectionDelay = max(joins.MaxDelay, reconnections.MaxDelay)
	s.processTime, s.sentBytes = processTime, sentBytes
	for _, w := range s.workers {
		busyTime, completeStepCount := min(time.Duration(w.busyTime.Swap(0)), interval), w.completeStepCount.Swap(0)
		sample.WorkerTime, sample.HasBacklog = max(sample.WorkerTime, busyTime), sample.HasBacklog || completeStepCount == 0 && busyTime > 0
	}
	s.https.hasLateDatagrams.Store(sample.HasBacklog)
	s.https.hasLateRequests.Store(requests.MaxDelay > overload.MaxQueueDelay)
	sample.HasBacklog = sample.HasBacklog || requests.MaxLateness > overload.MaxQueueDelay && !wasIdle
	if resumer := s.https.resumer.Load(); resumer != nil {
		sample.HasTakeover = resumer.TakeOrphanCount() > 0
	}
	if sample.HasBacklog || !wasIdle {
		sample.SaturatedTime = interval
	}
	return sample
}

func getProcessTime() time.Duration {
	var reading unix.Timespec
	// unix.ClockGettime would wake the runtime's monitor thread. The call fails only for an unknown clock.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&reading)), 0)
	return time.Duration(reading.Nano())
}

// updateUplink returns the uplink's capacity.
func (s *supervisor) updateUplink(interval time.Duration, wasPaused bool) float64 {
	configured, observedInterval := s.env.GetNode().Capacity, interval
	if wasPaused || !s.shared.Settings.Load().SharedBudget {
		observedInterval = 0
	}
	observation := s.shared.Ledger.TakeObservation(observedInterval)
	s.uplink.SetConfigured(float64(configured))
	s.uplink.SetFloor(s.shared.Ledger.GetLoad().Floor)
	previousCapacity := s.uplink.GetCapacity()
	s.uplink.Update(observation, interval)
	capacity := s.uplink.GetCapacity()
	if capacity < previousCapacity {
		s.shared.Ledger.RecordUplinkCut(capacity)
		s.env.Logger.Info("uplink is congested; lowering capacity", "capacity", int64(capacity), "configured", int64(configured))
	}
	s.shared.Pacer.SetCut(capacity, float64(configured))
	return capacity
}

// updateLimits lowers the configured limits to what the CPU allows, and reports whether the edge has more viewers than that.
func (s *supervisor) updateLimits(sample admission.ProcessorSample, capacity float64) (hasExcess bool) {
	ledger, maxViewers := s.shared.Ledger, s.env.GetNode().MaxViewers
	sample.DueTime, sample.DeliveredTime = ledger.AdvanceTime(sample.Interval)
	load := ledger.GetLoad()
	sample.ViewerCount, sample.HLSViewerCount = load.ViewerCount, load.TransportViewerCounts[admission.TransportHLS]
	s.processor.Update(sample)
	s.shared.SetUtilization(s.processor.GetUtilization())
	s.shared.IsBehind.Store(s.processor.IsBehind())
	maxViewers = limitViewersByConnections(maxViewers, s.env.FileBudget.ViewerConnections, &load)
	limits := admission.Limits{Capacity: capacity, MaxViewers: maxViewers, OfferedViewers: maxViewers}
	if s.shared.Settings.Load().CPUBudget {
		limits = s.processor.LimitLoad(load, capacity, maxViewers)
	}
	ledger.SetProcessorLimits(capacity, limits)
	if limits.Capacity < capacity {
		ledger.SetUncutCapacity(0) // The CPU limits every prefix.
	} else {
		ledger.SetUncutCapacity(s.uplink.GetUncutCapacity())
	}
	previous := s.limits.Swap(&limits)
	// The handshakes of a full edge would take all spare time, which the estimate would count as the cost of its viewers.
	s.env.ViewerGate.IsFull.Store(limits.IsFull)
	s.env.SurplusGate.IsFull.Store(limits.IsFull)
	if previous.OfferedViewers > s.viewerCount && limits.OfferedViewers <= load.ViewerCount && limits.OfferedViewers < maxViewers {
		s.requestReport()
	}
	s.viewerCount = load.ViewerCount
	return load.ViewerCount > limits.MaxViewers
}

// updatePullReserve tells the ledger the wire rate of all renditions and tracks of the live channels, for each CDN that can pull them.
func (s *server) updatePullReserve() {
	var bitrate int64
	if cdnCount := int64(len(s.env.ListCDNs())); cdnCount > 0 && !s.env.GetRegion().IsRestricted {
		for _, entry := range s.listNewestEntries() {
			for index := 0; index < entry.CountSegments() && !entry.IsEnd; index++ {
				bitrate += cdnCount * entry.GetSegment(index).Bitrate
			}
		}
	}
	s.shared.Ledger.SetMaxLivePullRate(pacing.TLSOverheadFactor * float64(bitrate))
}

// resetTimeline ends all sessions after a wipe of every origin replica. Their sequence numbers now name other segments.
func (s *server) resetTimeline() {
	s.env.Logger.Warn("the origin has started a new timeline; ending all sessions")
	s.catalog.clearChannels()
	s.https.handler.ResetTimeline(time.Now())
	postCall(s.workers, (*delivery.Engine).ResetTimeline)
}

// evictViewers ends that fraction of the sessions, on all transports.
func (s *server) evictViewers(fraction float64, reason wire.RefusalReason) {
	s.shared.Ledger.Evict(fraction, reason)
	postCall(s.workers, (*delivery.Engine).EndEvictedSessions)
}
