package feed_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
)

// A mirror that merges delayed and overlapping updates holds exactly the origin's
// newest entries at its position, and so does a mirror of that mirror.
func TestMirrorsConvergeThroughDelayedStreams(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		origin, shield, edge := feed.NewWindow(), feed.NewWindow(), feed.NewWindow()
		timelines := map[string][]*media.Entry{}
		var position uint64
		publish := func(entry *media.Entry) { position++; origin.Publish(position, feed.Record{Entry: entry}) }
		drawChannel := func(t *rapid.T) string { return rapid.SampledFrom([]string{"a", "b"}).Draw(t, "channel") }
		var streams [2]struct {
			known    feed.Status
			inFlight []feed.Update
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				channel := drawChannel(t)
				for range rapid.IntRange(1, 2*feed.WindowLength).Draw(t, "count") {
					entry := &media.Entry{Channel: channel, Sequence: uint64(len(timelines[channel]) + 1)}
					timelines[channel] = append(timelines[channel], entry)
					publish(entry)
				}
			},
			"revise": func(t *rapid.T) {
				if entries := timelines[drawChannel(t)]; len(entries) > 0 {
					index := len(entries) - 1 - rapid.IntRange(0, len(entries)-1).Draw(t, "distance")
					revision := *entries[index]
					revision.Revision++
					entries[index] = &revision
					publish(&revision)
				}
			},
			"send": func(t *rapid.T) {
				stream := &streams[rapid.IntRange(0, 1).Draw(t, "stream")]
				update := origin.GetUpdate(stream.known)
				stream.known, stream.inFlight = update.Status, append(stream.inFlight, update)
			},
			"receive": func(t *rapid.T) {
				if stream := &streams[rapid.IntRange(0, 1).Draw(t, "stream")]; len(stream.inFlight) > 0 {
					shield.Apply(stream.inFlight[0])
					stream.inFlight = stream.inFlight[1:]
				}
			},
			"forward": func(*rapid.T) { edge.Apply(shield.GetUpdate(edge.GetStatus())) },
		})
		shield.Apply(origin.GetUpdate(shield.GetStatus()))
		edge.Apply(shield.GetUpdate(edge.GetStatus()))
		for channel, entries := range timelines {
			if expected := entries[max(0, len(entries)-feed.WindowLength):]; !slices.Equal(edge.ListRecent(channel), expected) {
				t.Fatalf("channel %s has %v, expected %v", channel, edge.ListRecent(channel), expected)
			}
		}
	})
}

func TestWindowEvictsLeastRecentlyUpdatedChannel(t *testing.T) {
	window := feed.NewWindow()
	for index := range uint64(feed.MaxChannelCount) {
		window.Publish(2*index+1, feed.Record{Entry: &media.Entry{Channel: "busy", Sequence: index + 1}})
		window.Publish(2*index+2, feed.Record{Entry: &media.Entry{Channel: fmt.Sprint(index), Sequence: 1}})
	}
	if count := len(window.ListChannels()); count != feed.MaxChannelCount || window.ListRecent("0") != nil || window.ListRecent("busy") == nil {
		t.Errorf("the window has %d channels, expected %d with \"busy\" and without \"0\"", count, feed.MaxChannelCount)
	}
}

func TestFullMirrorEvictsTheChannelWithTheOldestSave(t *testing.T) {
	origin, mirror, startTime := feed.NewWindow(), feed.NewWindow(), time.Now()
	for index := range feed.MaxChannelCount + 1 {
		if index == feed.MaxChannelCount {
			mirror.Apply(origin.GetUpdate(mirror.GetStatus()))
		}
		origin.Publish(uint64(index+1), feed.Record{Entry: &media.Entry{Channel: fmt.Sprint(index), Sequence: 1}, SavedTime: startTime.Add(time.Duration(index) * time.Second)})
	}
	mirror.Apply(origin.GetUpdate(mirror.GetStatus()))
	for _, channel := range origin.ListChannels() {
		if mirror.ListRecent(channel) == nil {
			t.Errorf("the mirror has evicted channel %s, expected channel 0", channel)
		}
	}
}
