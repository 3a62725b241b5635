package relay_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/media"
)

func TestLookupsCoverTheReplayWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		const oldest, newest = 21, 70
		entries := f.appendEntries(newest)
		f.source.ExpireBefore(channel, oldest)
		for sequence := range uint64(newest + 1) {
			entry, err := edge.GetEntry(t.Context(), channel, sequence)
			offset := time.Duration(newest-sequence)*feedtest.SegmentDuration + time.Second
			found, findErr := edge.FindEntry(t.Context(), channel, offset)
			if sequence < oldest {
				if !errors.Is(err, media.ErrExpired) || !errors.Is(findErr, media.ErrExpired) {
					t.Errorf("errors for sequence %d are %v and %v, expected ErrExpired", sequence, err, findErr)
				}
			} else if err != nil || findErr != nil || entry.Sequence != sequence || found.Sequence != sequence {
				t.Errorf("sequence %d: GetEntry returned %v, %v and FindEntry %v, %v", sequence, entry, err, found, findErr)
			}
		}
		listed, err := edge.ListEntries(t.Context(), channel, 1, 2*feed.MaxListCount)
		if err != nil || len(listed) != newest-oldest+1 || listed[0].Sequence != oldest {
			t.Errorf("ListEntries returned %d entries and %v, expected %d to %d", len(listed), err, oldest, newest)
		}
		if _, err := edge.GetSegment(t.Context(), entries[0], 0, relay.Replay); !errors.Is(err, media.ErrExpired) {
			t.Errorf("error for an expired segment is %v, expected ErrExpired", err)
		}
	})
}

func TestOnlyTheOriginDeniesAChannel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		if _, err := edge.FindEntry(t.Context(), channel, 0); !errors.Is(err, media.ErrUnknownChannel) {
			t.Errorf("error is %v, expected ErrUnknownChannel", err)
		}
		f.setLinks(allShields, replicaNames, blocked)
		f.appendEntries(1)
		if _, err := edge.GetEntry(t.Context(), channel, 1); err == nil || feed.IsDefinite(err) {
			t.Errorf("error while the shields are cut off is %v, expected an indefinite one", err)
		}
	})
}

// laggingSource answers lookups as if it had only the first entry.
type laggingSource struct{ feed.Source }

func (s laggingSource) ListEntries(ctx context.Context, channel string, from uint64, count int) ([]*media.Entry, error) {
	entries, err := s.Source.ListEntries(ctx, channel, from, count)
	return feed.ClipEntries(entries, 1, 1), err
}

func TestShortAnswerOfLaggingReplicaIsIgnored(t *testing.T) {
	for _, current := range replicaNames {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			for _, name := range replicaNames {
				if name != current {
					f.serveSource(name, laggingSource{f.source})
				}
			}
			f.startShields()
			edge := f.startEdge("edge")
			f.appendEntries(40)
			if entries, err := edge.ListEntries(t.Context(), channel, 1, 10); len(entries) != 10 {
				t.Errorf("ListEntries returned %d entries and %v, expected 10", len(entries), err)
			}
		})
	}
}

func TestEdgeCatchesUpWithTrueAgesAfterPartition(t *testing.T) {
	for _, missedCount := range []int{3, 2 * feed.WindowLength} {
		synctest.Test(t, func(t *testing.T) {
			f, edge := startRegion(t)
			entries := f.appendEntries(1)
			f.setLinks([]string{"edge"}, allShields, blocked)
			for range missedCount {
				entries = append(entries, f.appendEntries(1)...)
				time.Sleep(feedtest.SegmentDuration)
			}
			f.setLinks([]string{"edge"}, allShields, feedtest.Link{})
			time.Sleep(time.Second)

			expected := entries[max(0, len(entries)-feed.WindowLength):]
			recent := edge.ListRecent(channel)
			if len(recent) != len(expected) {
				t.Fatalf("the edge has %d entries, expected %d", len(recent), len(expected))
			}
			for index, entry := range recent {
				skew := edge.GetSavedTime(entry).Sub(expected[index].SavedAt).Abs()
				if entry.Sequence != expected[index].Sequence || skew > 100*time.Millisecond {
					t.Errorf("entry %d has sequence %d and a saved time that is off by %v", expected[index].Sequence, entry.Sequence, skew)
				}
			}
		})
	}
}
