package edge

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay/relaytest"
	"github.com/bolero-sports/spillway/internal/edge/delivery"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var testBitrates = []int64{10e3, 20e3, 40e3}

// runWithChannel calls test with a channel that has more entries than the live window.
func runWithChannel(t *testing.T, test func(*testing.T, *feedtest.Source, delivery.Channel)) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		source.Append(media.Entry{Channel: "final", Duration: feedtest.SegmentDuration, TargetDuration: feedtest.SegmentDuration, Renditions: []media.Rendition{{Bitrate: 1}}, Program: media.Program{Tags: "#EXT-X-CUE-OUT\n"}}, []byte{1})
		for range 2 * feed.WindowLength {
			source.AppendRandom("final", testBitrates...)
		}
		settings := config.CacheSettings{LiveSize: 1 << 20, LiveLifetime: time.Minute, ReplaySize: 1 << 20, ReplayLifetime: time.Minute}
		shared := &delivery.Shared{Epoch: time.Now()}
		shared.Tickets.Store(testutil.RequireValue(auth.NewTicketCipher([][]byte{make([]byte, auth.MinKeyLength)})))
		c := newCatalog(relaytest.Start(t, source), settings, shared, nil)
		synctest.Wait()
		if _, err := c.GetChannel("other"); !errors.Is(err, media.ErrUnknownChannel) {
			t.Errorf("got error %v for another channel, expected %v", err, media.ErrUnknownChannel)
		}
		channel, err := c.GetChannel("final")
		if err != nil {
			t.Fatal(err)
		}
		test(t, source, channel)
	})
}

func getNewestSegment(channel delivery.Channel) *delivery.Segment {
	recent := channel.ListRecent()
	return recent[len(recent)-1]
}

func TestViewersShareOneFetchAndOneEncoding(t *testing.T) {
	runWithChannel(t, func(t *testing.T, source *feedtest.Source, channel delivery.Channel) {
		segment := getNewestSegment(channel)
		for range 100 {
			_, _ = channel.GetEncoding(segment, 1, "")
		}
		synctest.Wait()
		first, _ := channel.GetEncoding(segment, 1, "")
		second, _ := channel.GetEncoding(segment, 1, "")
		if count := source.GetFetchCount(segment.Renditions[1].Digest); first == nil || first != second || count != 1 {
			t.Errorf("got encodings %p and %p from %d fetches, expected one of each", first, second, count)
		}
	})
}

func TestPrefetchCoversTheLowestAndTheUsedRenditions(t *testing.T) {
	runWithChannel(t, func(t *testing.T, source *feedtest.Source, channel delivery.Channel) {
		_, _ = channel.GetEncoding(getNewestSegment(channel), 2, "")
		entry := source.AppendRandom("final", testBitrates...)
		synctest.Wait()
		for rendition, expected := range []int{1, 0, 1} {
			if actual := source.GetFetchCount(entry.Renditions[rendition].Digest); actual != expected {
				t.Errorf("rendition %d was fetched %d times, expected %d", rendition, actual, expected)
			}
		}
	})
}

func TestOlderSegmentIsFetchedOrExpired(t *testing.T) {
	runWithChannel(t, func(t *testing.T, source *feedtest.Source, channel delivery.Channel) {
		source.ExpireBefore("final", 5)
		_, _ = channel.GetOlder(4)
		_, _ = channel.GetOlder(5)
		synctest.Wait()
		if _, err := channel.GetOlder(4); !errors.Is(err, media.ErrExpired) {
			t.Errorf("got error %v for sequence 4, expected %v", err, media.ErrExpired)
		}
		if segment, err := channel.GetOlder(5); segment == nil || segment.Sequence != 5 {
			t.Errorf("got segment %+v and error %v for sequence 5", segment, err)
		}
	})
}

func TestLostSegmentIsSentSoonAfterItsFileIsRestored(t *testing.T) {
	runWithChannel(t, func(t *testing.T, source *feedtest.Source, channel delivery.Channel) {
		segment := channel.ListRecent()[0]
		for _, isLost := range []bool{true, false} {
			source.HasLostFiles.Store(isLost)
			time.Sleep(feedtest.SegmentDuration)
			_, _ = channel.GetEncoding(segment, 0, "")
			synctest.Wait()
			if encoding, err := channel.GetEncoding(segment, 0, ""); errors.Is(err, media.ErrLost) != isLost || (encoding == nil) != isLost {
				t.Errorf("got the encoding %p and the error %v while HasLostFiles is %t", encoding, err, isLost)
			}
		}
	})
}

func TestTagsFromBeforeTheLiveWindowAreFetched(t *testing.T) {
	runWithChannel(t, func(t *testing.T, _ *feedtest.Source, channel delivery.Channel) {
		firstSequence := channel.ListRecent()[0].Sequence
		channel.GetTagBatch(1)
		synctest.Wait()
		if tags := channel.GetTagBatch(1); tags == nil || *tags != wire.TagList("1 #EXT-X-CUE-OUT\n").PrependRange(1, firstSequence-1) {
			t.Errorf("got the tags %v, expected those of entry 1", tags)
		}
	})
}
