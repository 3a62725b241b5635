package relay_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/media"
)

func TestEarlyRequestsAreWokenBySaveAndShareOneFetch(t *testing.T) {
	const edgeCount, viewerCount = 8, 10
	for mergeMisses, expectedCount := range map[bool]int{true: 1, false: edgeCount * viewerCount} {
		t.Run(fmt.Sprint("merge_misses=", mergeMisses), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				f.cache.MergeMisses = mergeMisses
				f.startShields()
				next := f.appendEntries(1)[0].Sequence + 1
				const originDelay = 5 * time.Millisecond
				f.setLinks(nearShields, replicaNames, feedtest.Link{ChunkDelay: originDelay})
				var group sync.WaitGroup
				for index := range edgeCount {
					edge := f.startEdge(fmt.Sprint("edge-", index))
					for range viewerCount {
						group.Go(func() {
							entry, err := edge.GetEntry(t.Context(), channel, next)
							if err == nil {
								_, err = edge.GetSegment(t.Context(), entry, 0, relay.Live)
							}
							if err != nil {
								t.Error(err)
							}
						})
					}
				}
				time.Sleep(1234 * time.Millisecond)
				saved := f.source.AppendRandom(channel, bitrates...)
				group.Wait()
				if delay := time.Since(saved.SavedAt); delay > 10*originDelay {
					t.Errorf("delay is %v, expected only the network's", delay)
				}
				if count := f.getFetchCount(saved, 0); count != expectedCount {
					t.Errorf("origin fetch count is %d, expected %d", count, expectedCount)
				}
			})
		})
	}
}

func TestGapIsReportedAndLateSegmentIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		var revisions []uint32
		edge.Subscribe(func(entry *media.Entry) { revisions = append(revisions, entry.Revision) })
		gap := f.source.Append(media.Entry{Channel: channel, Renditions: []media.Rendition{{Bitrate: 1}}}, nil)
		synctest.Wait()
		for _, renditionIndex := range []int{-1, 0, 1} {
			if _, err := edge.GetSegment(t.Context(), gap, renditionIndex, relay.Live); !errors.Is(err, relay.ErrGap) {
				t.Errorf("error for rendition %d is %v, expected ErrGap", renditionIndex, err)
			}
		}
		time.Sleep(time.Second)
		late := f.source.AddLateSegment(gap, 0, []byte("late"))
		synctest.Wait()
		if err := f.fetchAndCompare(edge, late, 0, relay.Replay); err != nil {
			t.Error(err)
		}
		if fmt.Sprint(revisions) != "[0 1]" || !edge.GetSavedTime(late).Equal(gap.SavedAt) {
			t.Errorf("revisions are %v and saved time %v, expected [0 1] and %v", revisions, edge.GetSavedTime(late), gap.SavedAt)
		}
	})
}

func TestReplayDoesNotEvictLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.cache.LiveSize, f.cache.ReplaySize = 64*units.KiB, 64*units.KiB
		f.startShields()
		edge := f.startEdge("edge")
		entries := f.appendEntries(40)
		live := entries[len(entries)-1]
		edge.PrefetchSegment(live, 0)
		for _, entry := range entries {
			if err := f.fetchAndCompare(edge, entry, 0, relay.Replay); err != nil {
				t.Fatal(err)
			}
		}
		if !edge.IsSegmentCached(live, 0) || edge.IsSegmentCached(entries[0], 0) {
			t.Error("expected the live segment to be cached and the first replayed one to be evicted")
		}
		if count := f.getFetchCount(live, 0); count != 1 {
			t.Errorf("origin fetch count of the live segment is %d, expected 1", count)
		}
	})
}

func TestReplayFloodIsShedWhileLiveIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.cache.MaxReplayFetches = 2
		f.startShields()
		edge := f.startEdge("edge")
		entries := f.appendEntries(100)
		f.setLinks([]string{"edge"}, nearShields, feedtest.Link{ChunkDelay: 20 * time.Millisecond})
		var group sync.WaitGroup
		var servedCount, shedCount atomic.Int32
		for _, entry := range entries {
			group.Go(func() {
				switch _, err := edge.GetSegment(t.Context(), entry, 1, relay.Replay); {
				case err == nil:
					servedCount.Add(1)
				case errors.Is(err, feed.ErrOverloaded):
					shedCount.Add(1)
				default:
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		// Each of these segments has a replay fetch that is running, queued or shed.
		startTime := time.Now()
		var liveGroup sync.WaitGroup
		for _, entry := range entries[len(entries)-feed.WindowLength:] {
			liveGroup.Go(func() {
				if err := f.fetchAndCompare(edge, entry, 1, relay.Live); err != nil {
					t.Error(err)
				}
			})
		}
		liveGroup.Wait()
		if elapsed := time.Since(startTime); elapsed > 200*time.Millisecond {
			t.Errorf("live fetches took %v, expected only their transfer time", elapsed)
		}
		group.Wait()
		if servedCount.Load() == 0 || shedCount.Load() == 0 {
			t.Errorf("%d replays were served and %d shed, expected some of each", servedCount.Load(), shedCount.Load())
		}
	})
}

func TestReplayIsShedWhileLiveIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		entries := f.appendEntries(2)
		for _, name := range replicaNames {
			f.serveSource(name, hungSource{f.source})
		}
		edge.PrefetchSegment(entries[1], 0)
		time.Sleep(time.Second)
		if _, err := edge.GetSegment(t.Context(), entries[0], 0, relay.Replay); !errors.Is(err, feed.ErrOverloaded) {
			t.Errorf("error is %v, expected ErrOverloaded", err)
		}
		f.startOrigin(f.source)
		time.Sleep(time.Second)
		if err := f.fetchAndCompare(edge, entries[0], 0, relay.Replay); err != nil {
			t.Errorf("after the live fetch finished: %v", err)
		}
	})
}

// refusingSource is a feed.GatedSource without CPU time.
type refusingSource struct {
	feed.Source
	refusalCount atomic.Int64
}

func (s *refusingSource) Admit(time.Time) bool {
	s.refusalCount.Add(1)
	return false
}

func TestOverloadedShieldIsAskedOnceAndThenLeftAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		shield := &refusingSource{Source: f.source}
		f.serveSource("shield", shield)
		edge := f.startRelay("edge", false, listUpstreams(relay.TierNear, "shield"))
		entries := f.appendEntries(3)
		for _, entry := range entries {
			if _, err := edge.GetSegment(t.Context(), entry, 0, relay.Live); !errors.Is(err, feed.ErrOverloaded) || shield.refusalCount.Load() != 1 {
				t.Errorf("error is %v after %d refusals, expected ErrOverloaded after 1", err, shield.refusalCount.Load())
			}
			time.Sleep(time.Second)
		}
		f.serveSource("shield", f.source)
		time.Sleep(5 * time.Second)
		if err := f.fetchAndCompare(edge, entries[2], 0, relay.Live); err != nil {
			t.Errorf("8 s after the refusal: %v", err)
		}
	})
}

func TestReplayLeavesSlowShieldWithinOneSegmentDuration(t *testing.T) {
	for _, slowShield := range nearShields {
		synctest.Test(t, func(t *testing.T) {
			f, edge := startRegion(t)
			entry := f.appendEntries(1)[0]
			f.serveSource(slowShield, stuckShield{hungSource{f.relays[slowShield]}})
			startTime := time.Now()
			if err := f.fetchAndCompare(edge, entry, 0, relay.Replay); err != nil {
				t.Fatal(err)
			}
			if elapsed := time.Since(startTime); elapsed >= feedtest.SegmentDuration {
				t.Errorf("with %s slow, the fetch took %v, expected less than %v", slowShield, elapsed, feedtest.SegmentDuration)
			}
		})
	}
}
