package placement_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/departure"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

var shieldSeedCount = flag.Uint64("shield-seeds", 10, "number of seeds for each fault of the links between shields and edges")

const (
	faultStartTime, faultEndTime = 6 * time.Second, 26 * time.Second
	fetchStep                    = 50 * time.Millisecond
	// renditionsPerShield are fetched from each shield every 2 s.
	renditionsPerShield = 3
)

// durationModel draws the duration of a transfer over a faulty link.
type durationModel func(*rand.Rand) time.Duration

// drawLossyDuration has the median of 1 s of a transfer of 100 kB at 20% loss (journal/lossy-edge.md).
func drawLossyDuration(random *rand.Rand) time.Duration {
	return min(time.Duration(random.ExpFloat64()*1.45*float64(time.Second)), 6*time.Second)
}

// drawCongestedDuration models a shared queue that makes a fifth of the transfers slow.
func drawCongestedDuration(random *rand.Rand) time.Duration {
	return time.Duration(500+random.IntN(500)) * time.Millisecond
}

// shieldLink models the transfers from one shield to one edge.
type shieldLink struct {
	history  loadreport.TransferHistory
	running  []runningTransfer
	slowTime time.Time
}

type runningTransfer struct{ startTime, endTime time.Time }

// advanceTransfers ends the transfers that are due, and returns what the edge reports of the link.
func (l *shieldLink) advanceTransfers(now time.Time, shield string) (transfers []loadreport.Transfer) {
	l.running = slices.DeleteFunc(l.running, func(transfer runningTransfer) bool {
		duration := now.Sub(transfer.startTime)
		if duration == loadreport.SlowTransferDuration {
			l.slowTime = now
		}
		if now.Before(transfer.endTime) {
			transfers = append(transfers, loadreport.Transfer{Shield: shield, Duration: duration})
			return false
		}
		l.history.RecordTransfer(now, duration)
		return true
	})
	return append(transfers, l.history.ListTransfers(now, shield)...)
}

// listDepartureTimes applies drawDuration to the links of faultyCount edges between faultStartTime
// and faultEndTime, and returns each time at which an edge sends its viewers away.
func listDepartureTimes(seed uint64, edgeCount, faultyCount int, drawDuration durationModel) (departureTimes []time.Duration) {
	s, random := newSimulation(seed), rand.New(rand.NewPCG(seed, 1))
	region := s.addRegion(2, repeatCapacity(edgeCount, 1000)...)
	s.runFor(3 * time.Second)
	s.runJoins(region, 30*edgeCount, 4*time.Second)
	links, policies := make([][2]shieldLink, edgeCount), make([]departure.Policy, edgeCount)
	for offset := time.Duration(0); offset < faultEndTime+20*time.Second; offset += fetchStep {
		now := time.Unix(1e9, 0).Add(offset)
		for index, edge := range region.edges {
			report := &edge.report
			report.Transfers, report.HasSlowFetches = nil, true
			for shieldIndex, shield := range shieldNames {
				link := &links[index][shieldIndex]
				for count := 0; count < renditionsPerShield && offset%(2*time.Second) == 0; count++ {
					duration := time.Duration(random.IntN(150)) * time.Millisecond
					if index < faultyCount && offset >= faultStartTime && offset < faultEndTime {
						duration = drawDuration(random)
					}
					link.running = append(link.running, runningTransfer{now, now.Add(duration)})
				}
				report.Transfers = append(report.Transfers, link.advanceTransfers(now, shield)...)
				report.HasSlowFetches = report.HasSlowFetches && now.Sub(link.slowTime) < loadreport.SlowTransferMemory
			}
			// An edge updates its policy every 200 ms.
			if (int(offset/fetchStep)+index)%4 == 0 && policies[index].Update(now, departure.Health{HasSlowFetches: report.HasSlowFetches, Transfers: report.Transfers}).ShouldReport {
				s.sendReport(edge)
			}
			if report.HasSlowFetches && edge.lastReply.PeersAhead && edge.lastReply.ArePeersFaster {
				departureTimes = append(departureTimes, offset)
			}
		}
		s.runFor(fetchStep)
	}
	return departureTimes
}

func TestFaultOfAllShieldsMovesNoViewerAtItsStartOrAfterItsEnd(t *testing.T) {
	t.Parallel()
	for name, drawDuration := range map[string]durationModel{"loss": drawLossyDuration, "congestion": drawCongestedDuration} {
		for _, edgeCount := range []int{3, 16} {
			for seed := range *shieldSeedCount {
				if times := listDepartureTimes(seed, edgeCount, edgeCount, drawDuration); len(times) > 0 {
					t.Errorf("%s, %d edges, seed %d: an edge sent its viewers away at %v", name, edgeCount, seed, times[0])
				}
			}
		}
	}
}

func TestEdgeWithALossyLinkLeavesUntilTheLinkRecovers(t *testing.T) {
	t.Parallel()
	var delays []time.Duration
	for seed := range *shieldSeedCount {
		times := listDepartureTimes(seed, 3, 1, drawLossyDuration)
		if len(times) == 0 {
			t.Fatalf("seed %d: the edge kept its viewers", seed)
		}
		first, last := times[0], times[len(times)-1]
		if last < faultEndTime || last > faultEndTime+loadreport.SlowTransferMemory || len(times) != int((last-first)/fetchStep)+1 {
			t.Errorf("seed %d: the edge left in %d steps from %v to %v, expected all until at most 10 s after %v", seed, len(times), first, last, faultEndTime)
		}
		delays = append(delays, first-faultStartTime)
	}
	slices.Sort(delays)
	median := delays[len(delays)/2]
	if t.Logf("the median delay is %v, and the longest %v", median, delays[len(delays)-1]); median > 1500*time.Millisecond {
		t.Error("expected a median delay of at most 1.5 s")
	}
}
