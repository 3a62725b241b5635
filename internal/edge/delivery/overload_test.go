package delivery

import (
	"cmp"
	"net/netip"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

// slowWorker runs the engine in steps, as the edge's worker does, on a processor that takes time.
type slowWorker struct {
	*simulation
	// messageCost is the time to send a message. Receiving a datagram takes a third of it.
	messageCost                time.Duration
	pauseEndTime               time.Duration
	socketBuffer, attachBuffer []func()

	// estimator is optional. The other fields cover the time since its latest sample.
	estimator *admission.ProcessorEstimator
	busyTime  time.Duration
	hasWaited bool
}

func (w *slowWorker) limitLoad(sample admission.ProcessorSample) {
	if w.estimator == nil {
		return
	}
	if sample.ProcessTime = w.busyTime; !w.hasWaited {
		sample.SaturatedTime, sample.HasBacklog = sample.Interval, true
	}
	w.busyTime, w.hasWaited = 0, false
	sample.FollowsPause = w.now < w.shared.Clock.GetListeningEndTime(w.now)
	w.estimator.Update(sample)
	w.shared.IsBehind.Store(w.estimator.IsBehind())
	load := w.shared.Ledger.GetLoad()
	limits := w.estimator.LimitLoad(load, load.Capacity, load.MaxViewers)
	w.shared.Ledger.SetLimits(limits.Capacity, limits.MaxViewers)
	w.shared.Ledger.Evict(w.shared.Ledger.GetExcess(), wire.RefusalFull)
}

func (w *slowWorker) queueDatagram(from netip.AddrPort, datagram []byte) {
	buffer, capacity := &w.socketBuffer, 1000
	if datagram[0] == wire.AttachFirstByte {
		buffer, capacity = &w.attachBuffer, capacity/AttachQueueDivisor
	}
	if len(*buffer) < capacity {
		*buffer = append(*buffer, func() { w.engine.HandleDatagram(w.now, from, datagram) })
	}
}

// handleDatagrams takes up to maxCount datagrams from buffer, and returns their number.
func handleDatagrams(buffer *[]func(), maxCount int) int {
	count := min(len(*buffer), maxCount)
	for _, handleDatagram := range (*buffer)[:count] {
		handleDatagram()
	}
	*buffer = (*buffer)[count:]
	return count
}

func (w *slowWorker) runStep() {
	const maxDatagramsPerStep = 192
	w.messageCount = 0
	datagramCount := handleDatagrams(&w.socketBuffer, maxDatagramsPerStep)
	datagramCount += handleDatagrams(&w.attachBuffer, w.engine.GetAttachQuota(w.now, datagramCount == maxDatagramsPerStep))
	w.engine.Advance(w.now)
	w.flushDatagrams()
	cost := w.messageCost * time.Duration(3*w.messageCount+datagramCount) / 3
	w.busyTime += cost
	w.hasWaited = w.hasWaited || w.engine.GetDeadline() > w.now
	w.scheduleAt(max(w.now+max(cost, time.Millisecond), w.pauseEndTime), w.runStep)
}

func TestBusyEdgeRecoversFromAPause(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runWithSeeds(t, func(t *testing.T, random netem.Random) {
		const viewerCount = 3000
		// A segment is one message and one report, so the processor is 60% busy.
		result := measureAfterPause(t, random, viewerCount, 0.6, 300*time.Microsecond)
		requireAtMost(t, "stall ratio 10 s after the pause", result.stallRatio, 0.001)
		requireAtLeast(t, "segments in 6 s", result.segmentCount, 3*viewerCount*99/100)
	}, 1, 2)
}

func TestSaturatedEdgeRecoversFromAPause(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runWithSeeds(t, func(t *testing.T, random netem.Random) {
		const viewerCount = 1000
		result := measureAfterPause(t, random, viewerCount, 0.8, 1200*time.Microsecond)
		requireAtLeast(t, "segments from 10 to 16 s after the pause", result.segmentCount, 3*viewerCount*99/100)
	}, 1, 2, 3)
}

// startBusyEdge returns an edge whose processor has served viewerCount viewers until 11 s.
func startBusyEdge(t *testing.T, random netem.Random, viewerCount int, utilization float64, messageCost time.Duration) (*simulation, []*testViewer) {
	s := newSimulation(t, 1e9, viewerCount, 4e3)
	s.random = random
	viewers := s.addViewers(viewerCount, 2*time.Second, newFixedLink(20e6, 0))
	s.shared.SetUtilization(utilization)
	s.runUntil(5 * time.Second)
	s.worker = &slowWorker{simulation: s, messageCost: messageCost, estimator: admission.NewProcessorEstimator()}
	s.worker.runStep()
	requireAtMost(t, "stall ratio before the fault", s.measurePlayback(11*time.Second, viewers...).stallRatio, 0)
	return s, viewers
}

// measureAfterPause pauses the edge for 3 s, and summarizes the period from 10 to 16 s after the pause.
func measureAfterPause(t *testing.T, random netem.Random, viewerCount int, utilization float64, messageCost time.Duration) playback {
	s, viewers := startBusyEdge(t, random, viewerCount, utilization, messageCost)
	s.worker.pauseEndTime = s.now + 3*time.Second
	s.runUntil(24 * time.Second)
	return s.measurePlayback(30*time.Second, viewers...)
}

func TestViewerOfAnOverloadedEdgeReportsLostSymbols(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, 4e3)
	s.shared.IsBehind.Store(true)
	viewer := s.addViewer(0, newFixedLink(20e6, 0))
	s.runUntil(5 * time.Second)
	// Only the announcement of one segment arrives.
	var lossEndTime time.Duration
	viewer.filterDownstream = func(datagram []byte) bool {
		if header, _ := wire.ParseHeader(datagram); header.Type != wire.TypeSymbol {
			return true
		}
		lossEndTime = cmp.Or(lossEndTime, s.now+50*time.Millisecond)
		return s.now > lossEndTime
	}
	s.runUntil(7 * time.Second)
	for s.now < lossEndTime+time.Second {
		s.runUntil(s.now - simulationStart + 10*time.Millisecond)
	}
	segments := viewer.listEvents(playout.EventSegment)
	requireAtLeast(t, "time of the latest segment, 1 s after the loss", segments[len(segments)-1].Time, lossEndTime)
}

func TestEdgeThatIsBehindKeepsASessionWhoseFeedbackItDrops(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, 4e3)
	s.shared.IsBehind.Store(true)
	viewer := s.addViewer(0, newFixedLink(20e6, 0))
	s.runUntil(5 * time.Second)
	viewer.filterUpstream = func([]byte) bool { return false }
	s.runUntil(14 * time.Second)
	requireAtLeast(t, "sessions after 9 s without feedback", len(s.engine.sessions), 1)
	s.runUntil(17 * time.Second)
	requireAtMost(t, "sessions after 12 s", len(s.engine.sessions), 0)
}

// measureDeathDetection returns the longest time until a viewer asks steering, if a busy edge dies at delay after the save of a large segment.
func measureDeathDetection(t *testing.T, delay time.Duration) (longest time.Duration) {
	const viewerCount, bitrate = 300, 150e3
	s := newSimulation(t, 1.25*viewerCount*bitrate, viewerCount, bitrate)
	viewers := s.addViewers(viewerCount, 8*time.Second, newFixedLink(20e6, 0))
	s.runUntil(15 * time.Second)
	s.channel.editEntry = func(entry *media.Entry) {
		content := make([]byte, 2*entry.Renditions[0].Length)
		entry.Renditions[0].Length, entry.Renditions[0].Digest = len(content), media.ComputeDigest(content)
		s.channel.contents[entry.Renditions[0].Digest], s.channel.editEntry = content, nil
	}
	s.runUntil(16*time.Second + delay)
	deathTime, hasAskedSteering := s.now, map[*testViewer]bool{}
	for _, viewer := range viewers {
		viewer.filterDownstream = func([]byte) bool { return false }
		viewer.filterUpstream = func(datagram []byte) bool {
			if header, _ := wire.ParseHeader(datagram); header.Type != wire.TypeFeedback && !hasAskedSteering[viewer] {
				hasAskedSteering[viewer], longest = true, s.now-deathTime
			}
			return false
		}
	}
	s.runUntil(21*time.Second + delay)
	requireAtLeast(t, "viewers that have asked steering", len(hasAskedSteering), viewerCount)
	return longest
}

func TestBacklogOfALargeSegmentDoesNotDelayFailover(t *testing.T) {
	t.Parallel()
	// The next transfer is due within a segment duration, and four missed probes take under 750 ms more.
	for _, delay := range []time.Duration{2 * time.Second, 3 * time.Second} {
		requireAtMost(t, "time until the last viewer asks steering", measureDeathDetection(t, delay), testSegmentDuration+750*time.Millisecond)
	}
}

func TestEdgeRecoversAfterSharingItsCore(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const viewerCount, processCount = 1000, 4
	s, viewers := startBusyEdge(t, netem.NewRandom(1, 1), viewerCount, 0.6, 900*time.Microsecond)
	s.worker.messageCost *= processCount
	s.runUntil(21 * time.Second)
	s.worker.messageCost /= processCount
	s.runUntil(41 * time.Second)
	requireAtLeast(t, "segments from 20 to 26 s after the core became free", s.measurePlayback(47*time.Second, viewers...).segmentCount, 3*viewerCount*9/10)
}

// The simulated steering refuses nobody, as if it had no load report.
func TestEdgeRecoversFromTenTimesItsAudience(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const viewerCount = 1000
	s, viewers := startBusyEdge(t, netem.NewRandom(1, 1), viewerCount, 0.8, 1200*time.Microsecond)
	excess := s.addViewers(9*viewerCount, 2*time.Second, newFixedLink(20e6, 0))
	requireAtLeast(t, "segments during the overload", s.measurePlayback(17*time.Second, viewers...).segmentCount, 3*viewerCount*9/10)
	for _, viewer := range excess {
		viewer.filterUpstream = func([]byte) bool { return false }
	}
	s.runUntil(21 * time.Second)
	result := s.measurePlayback(33*time.Second, viewers...)
	requireAtLeast(t, "segments from 4 to 16 s after the overload", result.segmentCount, 6*viewerCount*99/100)
	requireAtMost(t, "stall ratio in that time", result.stallRatio, 0)
}
