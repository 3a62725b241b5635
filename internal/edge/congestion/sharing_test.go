package congestion

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const sharedBandwidth = 10e6

var seedCount = flag.Int("seeds", 4, "number of seeds that each test of a shared link simulates")

func newBottleneck(queue string, seed uint64) *bottleneck {
	class := &netem.LinkClass{Bandwidth: netem.NewConstant(sharedBandwidth), RTT: netem.NewConstant(40 * time.Millisecond), QueueDepth: time.Second}
	b := &bottleneck{usesECN: queue == "pie+ecn" || queue == "codel+ecn"}
	switch queue {
	case "pie", "pie+ecn":
		b.discipline = netem.NewPIE(seed)
	case "codel", "codel+ecn":
		b.discipline = &netem.CoDel{}
	default:
		class.QueueDepth, _ = time.ParseDuration(queue)
	}
	b.link = netem.NewLink(class, seed, 0)
	return b
}

func isViewerFirst(seed uint64) bool { return seed%2 == 0 }

// measureShares returns each side's share of the link in each 10 s of a minute, from 10 s after the second flow's start.
func measureShares(queue string, isBBR bool, seed uint64) (viewerShares, tcpShares []float64) {
	b := newBottleneck(queue, seed)
	var viewer *testViewer
	var tcp *tcpFlow
	for _, isViewer := range []bool{isViewerFirst(seed), !isViewerFirst(seed)} {
		if isViewer {
			viewer = b.addViewer()
		} else {
			tcp = b.addTCPFlow(isBBR)
		}
		b.runFor(10*time.Second + time.Duration(seed)*137*time.Millisecond)
	}
	var totals [][2]int
	for second := range 61 {
		if totals = append(totals, [2]int{viewer.receivedBytes, tcp.receivedBytes}); second >= 10 {
			const windowBytes = 10 * sharedBandwidth / 8
			viewerShares = append(viewerShares, float64(totals[second][0]-totals[second-10][0])/windowBytes)
			tcpShares = append(tcpShares, float64(totals[second][1]-totals[second-10][1])/windowBytes)
		}
		b.runFor(time.Second)
	}
	return viewerShares, tcpShares
}

func TestViewerAndCUBICEachKeepAFifthOfTheLink(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, queue := range []string{"30ms", "100ms", "400ms", "pie", "codel", "pie+ecn", "codel+ecn"} {
		t.Run(queue, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(*seedCount) {
				if viewerShares, tcpShares := measureShares(queue, false, seed); min(slices.Min(viewerShares), slices.Min(tcpShares)) < 0.2 {
					t.Errorf("seed %d: the lowest shares are %.2f for the viewer and %.2f for TCP", seed, slices.Min(viewerShares), slices.Min(tcpShares))
				}
			}
		})
	}
}

// The viewer has to yield for some seconds before it can tell BBR from other viewers, so this test takes its median share.
func TestViewerRegainsAFifthOfTheLinkFromBBR(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, queue := range []string{"30ms", "100ms", "400ms", "pie", "codel"} {
		t.Run(queue, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(*seedCount) {
				// A viewer that joins a full 30 ms queue takes its delay for the path's, and may need over a minute.
				if queue == "30ms" && !isViewerFirst(seed) {
					continue
				}
				viewerShares, tcpShares := measureShares(queue, true, seed)
				slices.Sort(viewerShares)
				if median := viewerShares[len(viewerShares)/2]; min(median, slices.Min(tcpShares)) < 0.2 {
					t.Errorf("seed %d: the viewer's median share is %.2f, and TCP's lowest %.2f", seed, median, slices.Min(tcpShares))
				}
			}
		})
	}
}

// A fit that counts dropped packets overestimates the link by what the queue drops, which then drops more.
func TestViewersBehindPIEDoNotOverloadIt(t *testing.T) {
	for seed := range uint64(*seedCount) {
		b := newBottleneck("pie", seed)
		for range 3 {
			b.addViewer()
			b.runFor(5 * time.Second)
		}
		b.offered, b.dropped = 0, 0
		b.runFor(time.Minute)
		loss, utilization := float64(b.dropped)/float64(b.offered), float64(b.offered-b.dropped)/(60*sharedBandwidth/8)
		if loss > 0.08 || utilization < 0.5 {
			t.Errorf("seed %d: the queue drops %.3f of the bytes, and the link carries %.2f of its rate", seed, loss, utilization)
		}
	}
}

func TestRandomLossChangesNeitherRenditionNorBursts(t *testing.T) {
	for _, jitter := range []time.Duration{0, time.Millisecond, 10 * time.Millisecond} {
		for seed := range uint64(*seedCount) {
			b := &bottleneck{link: netem.NewLink(&netem.LinkClass{
				Bandwidth: netem.NewConstant(12e6), RTT: netem.NewConstant(testRTT), QueueDepth: 100 * time.Millisecond,
				Loss: netem.Range[float64]{Min: 0.005, Max: 0.08}, Jitter: jitter,
			}, seed, 0)}
			viewer := b.addViewer()
			b.runFor(4 * time.Second)
			viewer.receivedBytes, viewer.burstCount = 0, 0
			b.runFor(30 * time.Second)
			rate := NewRate(ByteCount(viewer.receivedBytes), 30*time.Second)
			if rate < 0.98*slices.Max(testRenditions) || viewer.burstCount > int(30*time.Second/burstDuration) {
				t.Errorf("jitter %v, seed %d: got %.3g bit/s in %d bursts", jitter, seed, rate, viewer.burstCount)
			}
		}
	}
}

func TestECNIsUsedUnlessThePathDropsIt(t *testing.T) {
	for _, dropsECN := range []bool{false, true} {
		b := newBottleneck("100ms", 1)
		b.dropsECN = dropsECN
		viewer := b.addViewer()
		b.runFor(10 * time.Second)
		if viewer.controller.UsesECN() == dropsECN || viewer.rendition != len(testRenditions)-1 {
			t.Errorf("dropsECN=%t: UsesECN is %t at rendition %d", dropsECN, viewer.controller.UsesECN(), viewer.rendition)
		}
	}
}
