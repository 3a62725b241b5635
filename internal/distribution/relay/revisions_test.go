package relay_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func (f *fixture) appendGaps(count int) (gaps []*media.Entry) {
	for range count {
		gaps = append(gaps, f.source.Append(media.Entry{
			Channel: channel, Duration: feedtest.SegmentDuration, TargetDuration: feedtest.SegmentDuration, Renditions: []media.Rendition{{Bitrate: 8}},
		}))
	}
	return gaps
}

func TestCachedLookupHasLateSegments(t *testing.T) {
	for _, gapCount := range []int{1, 200} {
		for _, isPartitioned := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				f, edge := startRegion(t)
				gaps := f.appendGaps(gapCount)
				f.appendEntries(feed.WindowLength)
				testutil.RequireValue(edge.ListEntries(t.Context(), channel, 1, gapCount))
				if isPartitioned {
					f.setLinks([]string{"edge"}, allShields, blocked)
				}
				for _, gap := range gaps {
					f.source.AddLateSegment(gap, 0, []byte("late"))
				}
				time.Sleep(time.Second)
				f.setLinks([]string{"edge"}, allShields, feedtest.Link{})
				time.Sleep(time.Second)
				if entries, err := edge.ListEntries(t.Context(), channel, 1, gapCount); len(entries) != gapCount || slices.ContainsFunc(entries, (*media.Entry).HasGap) {
					t.Errorf("isPartitioned %t: got %d entries and the error %v, expected %d without a gap", isPartitioned, len(entries), err, gapCount)
				}
			})
		}
	}
}

// unconfirmedSource is a replica that reaches no other.
type unconfirmedSource struct{ feed.Source }

func (s unconfirmedSource) ListEntries(context.Context, string, uint64, int) ([]*media.Entry, error) {
	return nil, feed.ErrUnavailable
}

func (s unconfirmedSource) ListUnconfirmedEntries(ctx context.Context, channel string, from uint64, count int) ([]*media.Entry, error) {
	return s.Source.ListEntries(ctx, channel, from, count)
}

func TestUnconfirmedGapIsAcceptedOnlyWithoutQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for _, name := range replicaNames {
			f.serveSource(name, unconfirmedSource{f.source})
		}
		f.startShields()
		edge := f.startEdge("edge")
		f.appendGaps(1)
		f.appendEntries(2 * feed.WindowLength)
		if _, err := edge.GetEntry(t.Context(), channel, 1); err == nil {
			t.Error("an unconfirmed gap was accepted while the origin had a quorum")
		}
		f.stopHeartbeats()
		time.Sleep(2 * feed.StaleAge)
		if _, err := edge.GetEntry(t.Context(), channel, 2); err != nil {
			t.Errorf("got the error %v for the entry after a gap, without a quorum", err)
		}
	})
}

func TestSearchByPositionCrossesLongLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		entries := f.appendEntries(2)
		for range 3 * feed.MaxLostEntryCount {
			entries = append(entries, f.source.Append(media.Entry{
				Channel: channel, Revision: feed.LostRevision, Duration: time.Millisecond, TargetDuration: time.Second, Renditions: []media.Rendition{{Bitrate: 8}},
			}))
		}
		f.startShields()
		edge := f.startEdge("edge")
		for _, expected := range []*media.Entry{entries[0], entries[1], entries[2], entries[5000]} {
			if entry, err := edge.FindEntryByPosition(t.Context(), channel, expected.Start); err != nil || entry.Sequence != expected.Sequence {
				t.Errorf("got %+v and the error %v, expected entry %d", entry, err, expected.Sequence)
			}
		}
	})
}

func TestSearchByTimeFindsAnnouncedTimeAndSkipsEarlierEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		startTime := time.Now().Truncate(time.Second)
		for _, offset := range []time.Duration{0, time.Second, 10 * time.Second, time.Minute} {
			f.source.Append(media.Entry{
				Channel: channel, Duration: time.Second, TargetDuration: time.Second, Renditions: []media.Rendition{{Bitrate: 8}},
				Program: media.Program{ProgramTime: startTime.Add(offset + time.Microsecond), IsEnd: offset == 10*time.Second},
			})
		}
		synctest.Wait()
		for offset, expected := range map[time.Duration]uint64{0: 1, time.Second: 2, 5 * time.Second: 4, 10 * time.Second: 4} {
			if entry, err := edge.FindEntryAt(t.Context(), channel, startTime.Add(offset)); err != nil || entry.Sequence != expected {
				t.Errorf("offset %v: got %+v and the error %v, expected entry %d", offset, entry, err, expected)
			}
		}
	})
}
