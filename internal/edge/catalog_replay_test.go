package edge

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/edge/delivery"
	"github.com/bolero-sports/spillway/internal/media"
)

// waitForSegment returns the result of findSegment after the fetch that it starts.
func waitForSegment[Key any](findSegment func(Key) (*delivery.Segment, error), key Key) (*delivery.Segment, error) {
	synctest.Wait()
	_, _ = findSegment(key)
	synctest.Wait()
	return findSegment(key)
}

func appendGapEntries(source *feedtest.Source, count int, duration time.Duration) (entries []*media.Entry) {
	for range count {
		entries = append(entries, source.Append(media.Entry{
			Channel: "final", Duration: duration, TargetDuration: feedtest.SegmentDuration, Renditions: []media.Rendition{{Bitrate: 8}},
		}))
		synctest.Wait()
	}
	return entries
}

func TestCachedEntryFollowsLateSaveAndLoss(t *testing.T) {
	runWithChannel(t, func(t *testing.T, source *feedtest.Source, channel delivery.Channel) {
		gap := appendGapEntries(source, 2*feed.WindowLength, time.Second)[0]
		expectEntry := func(expected *media.Entry) {
			t.Helper()
			if segment, err := waitForSegment(channel.GetOlder, gap.Sequence); segment == nil || segment.Renditions[0] != expected.Renditions[0] {
				t.Errorf("got %+v and the error %v, expected revision %d", segment, err, expected.Revision)
			}
		}
		expectEntry(gap)
		expectEntry(source.AddLateSegment(gap, 0, []byte("late")))
		expectEntry(source.LoseSegments(gap))
	})
}

func TestPositionIsFoundWithIrregularDurations(t *testing.T) {
	runWithChannel(t, func(t *testing.T, source *feedtest.Source, channel delivery.Channel) {
		entries := append(appendGapEntries(source, 100, 4*time.Second), appendGapEntries(source, 100, time.Second/2)...)
		source.ExpireBefore("final", entries[0].Sequence)
		for _, entry := range entries {
			if segment, err := waitForSegment(channel.FindByPosition, entry.Start); segment == nil || segment.Sequence != entry.Sequence {
				t.Fatalf("position %v: got %+v and the error %v, expected entry %d", entry.Start, segment, err, entry.Sequence)
			}
		}
		if _, err := waitForSegment(channel.FindByPosition, entries[0].Start-1); !errors.Is(err, media.ErrExpired) {
			t.Errorf("got the error %v before the oldest entry, expected %v", err, media.ErrExpired)
		}
	})
}

func TestResultForFutureTimeIsNotReused(t *testing.T) {
	runWithChannel(t, func(t *testing.T, source *feedtest.Source, channel delivery.Channel) {
		programTime := time.Now().Add(5 * time.Second)
		for range 3 {
			time.Sleep(feedtest.SegmentDuration)
			expected := source.AppendRandom("final", testBitrates...)
			if segment, err := waitForSegment(channel.FindAt, programTime); segment == nil || segment.Sequence != expected.Sequence {
				t.Errorf("got %+v and the error %v, expected entry %d", segment, err, expected.Sequence)
			}
		}
	})
}

func TestEntriesOfFreedChannelNameAreExpired(t *testing.T) {
	runWithChannel(t, func(t *testing.T, source *feedtest.Source, channel delivery.Channel) {
		time.Sleep(time.Minute)
		source.RemoveChannel("final")
		if _, err := waitForSegment(channel.GetOlder, 1); !errors.Is(err, media.ErrExpired) {
			t.Errorf("got the error %v, expected %v", err, media.ErrExpired)
		}
	})
}

func TestExpiryOfOneEntryDoesNotHideTheSameBytesInAnother(t *testing.T) {
	runWithChannel(t, func(t *testing.T, source *feedtest.Source, channel delivery.Channel) {
		for range feed.WindowLength {
			source.Append(media.Entry{Channel: "final", Duration: time.Second, TargetDuration: time.Second, Renditions: []media.Rendition{{Bitrate: 8}}}, []byte("slate"))
		}
		synctest.Wait()
		recent := channel.ListRecent()
		source.ExpireBefore("final", recent[1].Sequence)
		for index, expected := range []error{media.ErrExpired, nil} {
			_, _ = channel.GetEncoding(recent[index], 0, "")
			synctest.Wait()
			if _, err := channel.GetEncoding(recent[index], 0, ""); !errors.Is(err, expected) {
				t.Errorf("entry %d has the error %v, expected %v", recent[index].Sequence, err, expected)
			}
		}
	})
}
