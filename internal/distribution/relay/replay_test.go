package relay_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/media"
)

var topIndex = len(bitrates) - 1

func newNarrowLink(bitsPerSecond float64) feedtest.Link {
	return feedtest.Link{Bottleneck: &feedtest.Bottleneck{BitsPerSecond: bitsPerSecond}}
}

// measureReplay returns the time in which edge gets one rendition of entry.
func (f *fixture) measureReplay(edge *relay.Relay, entry *media.Entry, index int) time.Duration {
	startTime := time.Now()
	if err := f.fetchAndCompare(edge, entry, index, relay.Replay); err != nil {
		f.t.Error(err)
	}
	return time.Since(startTime)
}

// topTransferDuration is that of the top rendition on the link of startEdgeOnFullLink.
const topTransferDuration = 800 * time.Millisecond

// startEdgeOnFullLink returns at the moment of a save, with an edge that has measured its link and two entries that it has not fetched.
func startEdgeOnFullLink(t *testing.T) (*fixture, *relay.Relay, []*media.Entry) {
	f, edge := startRegion(t)
	entries := f.appendEntries(3)
	time.Sleep(time.Second)
	f.setLinks([]string{"edge"}, allShields, newNarrowLink(float64(bitrates[topIndex])*feedtest.SegmentDuration.Seconds()/topTransferDuration.Seconds()))
	f.measureReplay(edge, entries[0], topIndex)
	f.source.AppendRandom(channel, bitrates...)
	return f, edge, entries[1:]
}

func TestOnAFullLinkOnlyALongReplayWaitsForTheLiveSegment(t *testing.T) {
	const elapsed, yieldEnd = 100 * time.Millisecond, 3 * feedtest.SegmentDuration / 10
	for index, expected := range map[int]time.Duration{0: topTransferDuration / 20, topIndex: yieldEnd - elapsed + topTransferDuration} {
		synctest.Test(t, func(t *testing.T) {
			f, edge, entries := startEdgeOnFullLink(t)
			time.Sleep(elapsed)
			if duration := f.measureReplay(edge, entries[0], index); (duration - expected).Abs() > elapsed {
				t.Errorf("rendition %d took %v, expected %v", index, duration, expected)
			}
		})
	}
}

func TestReplaysCrossAFullLinkOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge, entries := startEdgeOnFullLink(t)
		time.Sleep(feedtest.SegmentDuration * 4 / 10)
		f.group.Go(func() {
			time.Sleep(time.Millisecond)
			_, _ = edge.GetSegment(t.Context(), entries[1], topIndex, relay.Replay)
		})
		if duration := f.measureReplay(edge, entries[0], topIndex); duration > topTransferDuration*5/4 {
			t.Errorf("the first replay took %v, expected %v", duration, topTransferDuration)
		}
	})
}

func TestLateReplayLowersTheMaxBitrateUntilTheLinkRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		entry, topBitrate := f.appendEntries(1)[0], float64(bitrates[topIndex])
		time.Sleep(time.Second)
		// The transfer takes 1.4 s, which is late but starts no hedge.
		f.setLinks(allShields, replicaNames, newNarrowLink(topBitrate*feedtest.SegmentDuration.Seconds()/1.4))
		f.measureReplay(edge, entry, topIndex)
		if bitrate := edge.GetMaxReplayBitrate(time.Now()); bitrate < topBitrate/2 || bitrate >= topBitrate {
			t.Errorf("the maximum bitrate is %g, expected half of %g", bitrate, topBitrate)
		}
		if edge.HasSlowFetches(time.Now()) {
			t.Error("HasSlowFetches is true, although the edge's own link is fast")
		}
		if time.Sleep(7 * time.Second); edge.GetMaxReplayBitrate(time.Now()) < topBitrate {
			t.Errorf("the maximum bitrate is %g after 7 s, expected at least %g", edge.GetMaxReplayBitrate(time.Now()), topBitrate)
		}
	})
}

func TestEdgeWhoseReplayTransfersAreBelowTheLowestBitrateHasSlowFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		entry := f.source.AppendRandom(channel, 2e6, 4e6)
		time.Sleep(time.Second)
		f.setLinks([]string{"edge"}, allShields, newNarrowLink(3e6))
		for index := range 2 {
			f.group.Go(func() { _, _ = edge.GetSegment(t.Context(), entry, index, relay.Replay) })
		}
		if time.Sleep(1200 * time.Millisecond); !edge.HasSlowFetches(time.Now()) {
			t.Error("HasSlowFetches is false, expected true")
		}
	})
}

func TestLowestRenditionIsReplayedWhileALiveFetchIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		entries := f.appendEntries(2)
		f.setLinks(allShields, replicaNames, newNarrowLink(1e6))
		edge.PrefetchSegment(entries[1], 0)
		edge.PrefetchSegment(entries[1], topIndex)
		time.Sleep(time.Second)
		for index, expected := range []error{nil, feed.ErrOverloaded} {
			if _, err := edge.GetSegment(t.Context(), entries[0], index, relay.Replay); !errors.Is(err, expected) {
				t.Errorf("rendition %d has the error %v, expected %v", index, err, expected)
			}
		}
	})
}
