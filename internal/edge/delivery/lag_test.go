package delivery

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/testutil"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

const (
	// firstLateTime is when the first late segment of an irregularSource is due, after simulationStart.
	firstLateTime = 6 * time.Second
)

// irregularSource returns the delays of consecutive saves, from the one that is due at firstLateTime. The last delay lasts.
type irregularSource func(random *rand.Rand) []time.Duration

// statusFault keeps the status of saves from viewers between start and end.
type statusFault func(s *simulation, viewers []*testViewer, start, end time.Duration)

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}

// listBacklogDelays ends an outage with saves that are interval apart.
func listBacklogDelays(outage, interval time.Duration) (delays []time.Duration) {
	for delay := outage; delay > 0; delay -= testSegmentDuration - interval {
		delays = append(delays, delay)
	}
	return append(delays, 0)
}

func drawLateSave(random *rand.Rand) []time.Duration {
	return []time.Duration{drawDuration(random, 500*time.Millisecond, testSegmentDuration), 0}
}

func drawBacklog(random *rand.Rand) []time.Duration {
	return listBacklogDelays(drawDuration(random, 2*time.Second, 12*time.Second), drawDuration(random, 10*time.Millisecond, 300*time.Millisecond))
}

func drawSlowUploads(random *rand.Rand) []time.Duration {
	delays := make([]time.Duration, 6)
	for index := range len(delays) - 1 {
		delays[index] = drawDuration(random, 300*time.Millisecond, 1700*time.Millisecond)
	}
	return delays
}

func cutTimeline(s *simulation, _ []*testViewer, start, end time.Duration) {
	s.channel.cutStart, s.channel.cutEnd = start, end
}

func silenceEdge(s *simulation, viewers []*testViewer, start, end time.Duration) {
	for _, viewer := range viewers {
		viewer.filterDownstream = func([]byte) bool { return s.now < start || s.now >= end }
		viewer.filterUpstream = viewer.filterDownstream
	}
}

func dropHalfOfDatagrams(s *simulation, viewers []*testViewer, start, end time.Duration) {
	for _, viewer := range viewers {
		viewer.filterDownstream = func([]byte) bool { return s.now < start || s.now >= end || s.random.Uint64()%2 == 0 }
	}
}

// runIrregularSource plays source to viewers that join before and during its late saves. A fault,
// if not nil, begins within a segment duration after one of those saves.
func runIrregularSource(t *testing.T, seed uint64, source irregularSource, fault statusFault) (*simulation, []*testViewer) {
	random := rand.New(rand.NewPCG(seed, 0))
	s := newSimulation(t, 10e9, 100, 40e3, 120e3)
	s.random = netem.NewRandom(seed, 1)
	viewers := s.addViewers(4, testSegmentDuration, mobileLinks)
	s.runUntil(firstLateTime - testSegmentDuration)
	s.channel.isPaused = true
	delays := source(random)
	var saveTimes []time.Duration
	for index := range len(delays) + 8 {
		saveTimes = append(saveTimes, simulationStart+firstLateTime+time.Duration(index)*testSegmentDuration+delays[min(index, len(delays)-1)])
		s.scheduleAt(saveTimes[index], s.channel.saveEntry)
	}
	for range 8 {
		viewers = append(viewers, s.addViewer(drawDuration(random, s.now, saveTimes[len(delays)-1]+time.Second)-simulationStart, mobileLinks))
	}
	if fault != nil {
		start := saveTimes[random.IntN(max(1, len(delays)-1))] + drawDuration(random, 0, testSegmentDuration)
		fault(s, viewers, start, start+drawDuration(random, 750*time.Millisecond, 3*time.Second))
	}
	s.runUntil(saveTimes[len(saveTimes)-1] + time.Second - simulationStart)
	return s, viewers
}

// checkPlayback returns the longest time for which the viewer played too far behind, and whether it plays at the end.
func (v *testViewer) checkPlayback() (lagExcess time.Duration, isPlaying bool) {
	playback := checker.Playback{SegmentDuration: testSegmentDuration, End: v.simulation.now}
	for _, segment := range v.simulation.channel.segments {
		playback.Saves = append(playback.Saves, history.Save{Time: segment.SavedTime, Sequence: segment.Sequence})
	}
	kinds := map[playout.EventKind]history.Kind{playout.EventSegment: history.KindSegment, playout.EventJump: history.KindJump}
	for _, event := range v.events {
		playback.Events = append(playback.Events, history.Event{
			Kind: kinds[event.Kind], Time: event.Time, Sequence: event.Sequence, StartOffset: event.StartOffset, PlayAt: event.PlayAt, Bitrate: event.Bitrate,
		})
	}
	intervals := playback.ListIntervals()
	return playback.MeasureLagExcess(0, playback.End), len(intervals) > 0 && !intervals[len(intervals)-1].IsFrozen()
}

func TestViewersStayWithinLagLimitWithoutNewsOfEarlySave(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const seedCount = 10
	sources := map[string]irregularSource{"late save": drawLateSave, "backlog": drawBacklog, "slow uploads": drawSlowUploads}
	faults := map[string]statusFault{"cut timeline": cutTimeline, "silent edge": silenceEdge, "lossy links": dropHalfOfDatagrams}
	for sourceName, source := range sources {
		for faultName, fault := range faults {
			t.Run(fmt.Sprintf("%s, %s", sourceName, faultName), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(seedCount) {
					_, viewers := runIrregularSource(t, seed, source, fault)
					for index, viewer := range viewers {
						if excess, isPlaying := viewer.checkPlayback(); excess > checker.LiveLagGracePeriod || !isPlaying {
							t.Errorf("seed %d, viewer %d: over the lag limit for %s, plays at the end: %t", seed, index, excess, isPlaying)
						}
					}
				}
			})
		}
	}
}

func TestLateSavesCauseNoJumpOrStall(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		_, viewers := runIrregularSource(t, seed, drawSlowUploads, nil)
		for _, viewer := range viewers {
			requireAtMost(t, "jumps", len(viewer.listEvents(playout.EventJump)), 0)
			for _, segment := range viewer.listEvents(playout.EventSegment) {
				requireAtMost(t, "stall", segment.Stall, 0)
			}
		}
	}
}

func TestViewersRegainTheirBufferAfterEncoderRestart(t *testing.T) {
	t.Parallel()
	const outage = 7 * time.Second
	s, viewers := runIrregularSource(t, 1, func(*rand.Rand) []time.Duration { return []time.Duration{outage} }, nil)
	firstLateSequence := uint64((simulationStart+firstLateTime)/testSegmentDuration + 1)
	for _, viewer := range viewers {
		requireContiguous(t, viewer)
		for _, jump := range viewer.listEvents(playout.EventJump) {
			requireAtMost(t, "target of a jump", int(jump.Sequence), int(firstLateSequence+1))
		}
		segments := viewer.listEvents(playout.EventSegment)
		last := segments[len(segments)-1]
		requireAtLeast(t, "delay from save to play", last.PlayAt-s.channel.segments[last.Sequence-1].SavedTime, 3400*time.Millisecond)
	}
}

func TestViewersOnVeryBadLinksStayWithinLagLimit(t *testing.T) {
	t.Parallel()
	burstyLinks := *mobileLinks
	burstyLinks.Bandwidth, burstyLinks.MeanBandwidthChangeInterval = netem.Range[float64]{Min: 0.2e6, Max: 3e6}, 3*time.Second
	burstyLinks.BurstTimeFraction, burstyLinks.MeanBurstDuration = 0.15, 1500*time.Millisecond
	for name, class := range map[string]*netem.LinkClass{"long bursts of loss": &burstyLinks, "60% loss": newFixedLink(10e6, 0.6)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, 10e9, 100, 100e3, 400e3)
			viewers := s.addViewers(20, testSegmentDuration, class)
			s.runUntil(time.Minute)
			jumpCount := 0
			for index, viewer := range viewers {
				jumpCount += len(viewer.listEvents(playout.EventJump))
				if excess, _ := viewer.checkPlayback(); excess > checker.LiveLagGracePeriod {
					t.Errorf("viewer %d is over the lag limit for %s", index, excess)
				}
			}
			requireAtLeast(t, "jumps", jumpCount, 1)
		})
	}
}
