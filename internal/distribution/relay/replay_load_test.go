package relay_test

import (
	"context"
	"flag"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

const replayLength = 20

var hasLoadTests = flag.Bool("replay-load", false, "run the simulations of many replays, whose results depend on the order of goroutines")

func skipWithoutLoadFlag(t *testing.T) {
	if !*hasLoadTests {
		t.Skip("the test needs -replay-load")
	}
}

// startReplays plays replayLength entries for each of viewerCount viewers, at different positions and in at most real time. It counts their segments.
func (f *fixture) startReplays(edge *relay.Relay, viewerCount int, chooseRendition func() int) *atomic.Int32 {
	segmentCount, ctx := new(atomic.Int32), f.t.Context()
	entries := f.appendEntries(viewerCount * replayLength)
	for index, replay := range slices.Collect(slices.Chunk(entries, replayLength)) {
		f.group.Go(func() {
			time.Sleep(feedtest.SegmentDuration * time.Duration(index+1) / time.Duration(viewerCount))
			for _, entry := range replay {
				nextTime := time.Now().Add(feedtest.SegmentDuration)
				if fetchUntilServed(ctx, edge, entry, chooseRendition) {
					segmentCount.Add(1)
					time.Sleep(time.Until(nextTime))
				}
			}
		})
	}
	return segmentCount
}

func fetchUntilServed(ctx context.Context, edge *relay.Relay, entry *media.Entry, chooseRendition func() int) bool {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if _, err := edge.GetSegment(ctx, entry, chooseRendition(), relay.Replay); err == nil {
			return true
		}
	}
	return false
}

// measureLiveDelays returns the times in which edge gets the top rendition of count new entries.
func (f *fixture) measureLiveDelays(edge *relay.Relay, count int) (delays []time.Duration) {
	for range count {
		startTime := time.Now()
		if err := f.fetchAndCompare(edge, f.source.AppendRandom(channel, bitrates...), topIndex, relay.Live); err != nil {
			f.t.Error(err)
		}
		delays = append(delays, time.Since(startTime))
		time.Sleep(time.Until(startTime.Add(feedtest.SegmentDuration)))
	}
	return delays
}

func TestReplaysOfOneRegionDoNotDelayLiveSegmentsOfAnother(t *testing.T) {
	skipWithoutLoadFlag(t)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startShields()
		replayEdge := f.startRelay("replay-edge", false, listUpstreams(relay.TierNear, nearShields[0]))
		liveEdge := f.startRelay("live-edge", false, listUpstreams(relay.TierNear, nearShields[1]))
		segmentCount := f.startReplays(replayEdge, 30, func() int { return topIndex })
		f.setLinks(allShields, replicaNames, newNarrowLink(10e6))
		if delays := f.measureLiveDelays(liveEdge, 15); slices.Max(delays) > loadreport.SlowTransferDuration {
			t.Errorf("live segments took %v, expected at most %v", delays, loadreport.SlowTransferDuration)
		}
		// The link carries 187 segments in that time, of which the replays leave up to 40% to live segments.
		if count := segmentCount.Load(); count < 112 {
			t.Errorf("the replays got %d segments, expected at least 112", count)
		}
	})
}

func TestReplaysStepDownToWhatTheirRegionsLinkCarries(t *testing.T) {
	skipWithoutLoadFlag(t)
	synctest.Test(t, func(t *testing.T) {
		const viewerCount, liveCount = 12, 15
		f, edge := startRegion(t)
		segmentCount := f.startReplays(edge, viewerCount, func() (index int) {
			for index < topIndex && float64(bitrates[index+1]) <= edge.GetMaxReplayBitrate(time.Now()) {
				index++
			}
			return index
		})
		f.setLinks(allShields, replicaNames, newNarrowLink(5e6))
		// Each rise of the ceiling can meet a live segment with one transfer of each of the three shields.
		if delays := slices.Sorted(slices.Values(f.measureLiveDelays(edge, liveCount))); delays[liveCount-3] > loadreport.SlowTransferDuration {
			t.Errorf("live segments took %v, expected all but two to take at most %v", delays, loadreport.SlowTransferDuration)
		}
		// In the top rendition the link carries 78 segments of the 180 that are due.
		if count := segmentCount.Load(); count < 144 {
			t.Errorf("the replays got %d segments, expected at least 144", count)
		}
		if edge.HasSlowFetches(time.Now()) {
			t.Error("HasSlowFetches is true, although the edge's own link is fast")
		}
		f.setLinks(allShields, replicaNames, feedtest.Link{})
		if time.Sleep(15 * time.Second); edge.GetMaxReplayBitrate(time.Now()) < float64(bitrates[topIndex]) {
			t.Errorf("the maximum bitrate is %g after the link's recovery, expected at least %d", edge.GetMaxReplayBitrate(time.Now()), bitrates[topIndex])
		}
	})
}

func TestEdgeThatCannotCarryItsReplaysAtTheLowestRenditionHasSlowFetches(t *testing.T) {
	skipWithoutLoadFlag(t)
	// The viewers need 800 kbit/s, and no single transfer is slow.
	for bitsPerSecond, expected := range map[float64]bool{300e3: true, 1.2e6: false} {
		synctest.Test(t, func(t *testing.T) {
			f, edge := startRegion(t)
			f.startReplays(edge, 20, func() int { return 0 })
			time.Sleep(5 * time.Second)
			f.setLinks([]string{"edge"}, allShields, newNarrowLink(bitsPerSecond))
			time.Sleep(10 * time.Second)
			hasSlowTransfer := loadreport.FindLongestTransfer(edge.ListTransfers(time.Now()), "", loadreport.Interval) >= loadreport.SlowTransferDuration
			if isSlow := edge.HasSlowFetches(time.Now()); isSlow != expected || hasSlowTransfer != expected {
				t.Errorf("at %g bit/s, HasSlowFetches is %t and hasSlowTransfer is %t, expected %t", bitsPerSecond, isSlow, hasSlowTransfer, expected)
			}
		})
	}
}

func TestReplaysKeepRealTimeBesideOneSlowShield(t *testing.T) {
	skipWithoutLoadFlag(t)
	for _, slowShield := range nearShields {
		synctest.Test(t, func(t *testing.T) {
			const viewerCount = 20
			f, edge := startRegion(t)
			f.network.SetLink("edge", slowShield, feedtest.Link{ChunkDelay: 100 * time.Millisecond})
			var requestCount atomic.Int32
			segmentCount := f.startReplays(edge, viewerCount, func() int { return int(requestCount.Add(1)) % len(bitrates) })
			if time.Sleep(10 * feedtest.SegmentDuration); segmentCount.Load() < 9*viewerCount || edge.HasSlowFetches(time.Now()) {
				t.Errorf("%s is slow: the replays got %d segments and HasSlowFetches is %t, expected at least %d and false",
					slowShield, segmentCount.Load(), edge.HasSlowFetches(time.Now()), 9*viewerCount)
			}
		})
	}
}
