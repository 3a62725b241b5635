package hls

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay/relaytest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func (e *testEdge) expectFirstReplaySequence(expected uint64) {
	e.t.Helper()
	synctest.Wait()
	if text := e.getText(e.issueTicket(), "0/replay.m3u8"); !strings.Contains(text, fmt.Sprintf("#EXT-X-MEDIA-SEQUENCE:%d\n", expected)) {
		e.t.Errorf("expected the first sequence number %d in:\n%.200s", expected, text)
	}
}

func TestReplayPlaylistBeginsAtTheOriginsOldestEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// These entries span twice the replay window, as when the origin has had no leader for half of that time.
		source := newTestSource(int(2*testReplayWindow/feedtest.SegmentDuration), media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		edge.expectFirstReplaySequence(1)
		// A backlog expires all at once.
		for _, firstSequence := range []uint64{2, 5, 50, 51} {
			time.Sleep(feedtest.SegmentDuration)
			source.ExpireBefore(testChannel, firstSequence)
			appendEntry(source, media.ContainerMPEGTS, 0)
			edge.expectFirstReplaySequence(firstSequence)
		}
	})
}

func TestReplayPlaylistIsLongerThanOneTimelineRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		entry := media.Entry{Channel: testChannel, Duration: time.Second, TargetDuration: time.Second}
		const entryCount = 2*feed.MaxListCount + 100
		for range entryCount {
			entry.Renditions = []media.Rendition{{Bitrate: 8}}
			source.Append(entry, []byte{0})
		}
		source.ExpireBefore(testChannel, 7)
		edge := startTestEdge(t, source, ampleCapacity)
		edge.expectFirstReplaySequence(7)
		if count := strings.Count(edge.getText(edge.issueTicket(), "0/replay.m3u8"), "#EXTINF"); count != entryCount-6 {
			t.Errorf("the playlist has %d entries, expected %d", count, entryCount-6)
		}
	})
}

func TestReplayPlaylistOmitsRecentEntriesFromBeforeALongPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(30, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		edge.expectFirstReplaySequence(1)
		time.Sleep(testReplayWindow + time.Second)
		entry := appendEntry(source, media.ContainerMPEGTS, 1)
		source.ExpireBefore(testChannel, entry.Sequence)
		edge.expectFirstReplaySequence(entry.Sequence)
	})
}

func (e *testEdge) expectReplayGapCount(expected int) {
	e.t.Helper()
	synctest.Wait()
	if count := strings.Count(e.getText(e.issueTicket(), "0/replay.m3u8"), "#EXT-X-GAP"); count != expected {
		e.t.Errorf("the replay playlist has %d gaps, expected %d", count, expected)
	}
}

func TestReplayHasLateSegmentWithoutNewEntry(t *testing.T) {
	for _, laterCount := range []int{1, feed.WindowLength - 1, 2 * feed.WindowLength} {
		synctest.Test(t, func(t *testing.T) {
			source := feedtest.NewSource()
			gap := appendEntry(source, media.ContainerMPEGTS, 0, 0)
			for range laterCount {
				appendEntry(source, media.ContainerMPEGTS, 0)
			}
			edge := startTestEdge(t, source, ampleCapacity)
			edge.expectReplayGapCount(1)
			edge.getText(edge.issueTicket(), "0/1.ts")
			source.AddLateSegment(gap, 0, []byte("late"))
			edge.expectReplayGapCount(0)
			if body := edge.getText(edge.issueTicket(), "0/1.ts"); body != "late" {
				t.Errorf("with %d later entries, the late segment has the body %q", laterCount, body)
			}
		})
	}
}

func TestReplayPlaylistMarksLostSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(120, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		edge.expectReplayGapCount(0)
		for _, entry := range testutil.RequireValue(source.ListEntries(t.Context(), testChannel, 21, 100)) {
			source.LoseSegments(entry)
		}
		edge.expectReplayGapCount(100)
	})
}

func TestReplayPlaylistOfStoppedChannelDropsExpiredEntries(t *testing.T) {
	for _, entryCount := range []uint64{10, 60} {
		synctest.Test(t, func(t *testing.T) {
			source := newTestSource(int(entryCount), media.ContainerMPEGTS)
			edge := startTestEdge(t, source, ampleCapacity)
			for _, firstSequence := range []uint64{1, 2, entryCount / 2, entryCount - 3, entryCount} {
				source.ExpireBefore(testChannel, firstSequence)
				time.Sleep(5 * time.Second)
				edge.expectFirstReplaySequence(firstSequence)
			}
			source.RemoveChannel(testChannel)
			time.Sleep(5 * time.Second)
			edge.expectStatus(edge.issueTicket(), "0/replay.m3u8", http.StatusNotFound)
		})
	}
}

func TestListedSegmentIsServedWhileTheOriginKeepsItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(40, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		edge.expectFirstReplaySequence(1)
		source.ExpireBefore(testChannel, 5)
		source.KeepsExpiredFiles.Store(true)
		edge.expectStatus(edge.issueTicket(), "0/1.ts", http.StatusOK)
		time.Sleep(5 * time.Second)
		edge.expectFirstReplaySequence(5)
		edge.expectStatus(edge.issueTicket(), "0/2.ts", http.StatusOK)
		source.KeepsExpiredFiles.Store(false)
		edge.expectStatus(edge.issueTicket(), "0/3.ts", http.StatusNotFound)
	})
}

func TestLivePlaylistOmitsEntriesFromBeforeTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(5, media.ContainerMPEGTS)
		time.Sleep(testReplayWindow + time.Second)
		appendStream(source, media.ContainerMPEGTS, 1)
		edge := startTestEdge(t, source, ampleCapacity)
		expectListing(t, edge.getText(edge.issueTicket(), "0/live.m3u8"), "MEDIA-SEQUENCE:6 6.ts 7.ts 8.ts ENDLIST")
	})
}

func TestEarlierFirstEntryAtTheOriginKeepsTheNewestEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(40, media.ContainerMPEGTS)
		timeline := relaytest.Start(t, source)
		synctest.Wait()
		// A restored origin retains entries that it had reported as expired.
		entries, _ := source.ListEntries(t.Context(), testChannel, 5, 36)
		if retained := dropExpiredEntries(t.Context(), timeline, entries, timeline.ListRecent(testChannel)[0]); len(retained) != 36 {
			t.Errorf("expected 36 entries, got %d", len(retained))
		}
	})
}

// restorableTimeline hides the entries before firstSequence.
type restorableTimeline struct {
	Timeline
	firstSequence, epoch uint64
}

func (r *restorableTimeline) GetRevisions(string) feed.Revisions {
	return feed.Revisions{Epoch: r.epoch}
}

func (r *restorableTimeline) ListEntries(ctx context.Context, channel string, from uint64, count int) ([]*media.Entry, error) {
	entries, err := r.Timeline.ListEntries(ctx, channel, from, count)
	return feed.ClipEntries(entries, max(from, r.firstSequence), count), err
}

func TestHistoryRegainsRestoredEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timeline := &restorableTimeline{Timeline: relaytest.Start(t, newTestSource(40, media.ContainerMPEGTS))}
		s := &store{timeline: timeline}
		synctest.Wait()
		for _, firstSequence := range []uint64{20, 1} {
			timeline.firstSequence, timeline.epoch = firstSequence, timeline.epoch+1
			if actual := testutil.RequireValue(s.listHistory(t.Context(), testChannel))[0].Sequence; actual != firstSequence {
				t.Errorf("the history begins at %d, expected %d", actual, firstSequence)
			}
		}
	})
}

// slowTimeline takes 1 s for each 2,000 entries.
type slowTimeline struct{ Timeline }

func (s slowTimeline) ListEntries(ctx context.Context, channel string, from uint64, count int) ([]*media.Entry, error) {
	if err := wait.Sleep(ctx, time.Duration(count)*time.Second/2000); err != nil {
		return nil, err
	}
	return s.Timeline.ListEntries(ctx, channel, from, count)
}

func TestLongHistoryKeepsItsProgressAcrossRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		appendEntries := func(count int) {
			for range count {
				source.Append(media.Entry{Channel: testChannel, Duration: time.Second, TargetDuration: time.Second, Renditions: []media.Rendition{{Bitrate: 8}}}, []byte{0})
			}
			synctest.Wait()
		}
		appendEntries(5 * feed.MaxListCount)
		source.ExpireBefore(testChannel, 100)
		s := &store{timeline: slowTimeline{relaytest.Start(t, source)}}
		var entries []*media.Entry
		for range 3 {
			appendEntries(3)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			entries, _ = s.listHistory(ctx, testChannel)
			cancel()
		}
		if expected := 5*feed.MaxListCount + 9 - 99; len(entries) != expected {
			t.Fatalf("the third request got %d entries, expected %d", len(entries), expected)
		}
		for index, entry := range entries {
			if entry.Sequence != uint64(100+index) {
				t.Fatalf("entry %d has the sequence number %d, expected %d", index, entry.Sequence, 100+index)
			}
		}
	})
}
