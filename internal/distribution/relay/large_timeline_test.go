package relay_test

import (
	"crypto/rand"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/media"
)

// startRelayOnNarrowLink follows one origin with entryCount entries, each with eight renditions, over 1.6 Mbit/s. It must have the timeline within 30 s.
func startRelayOnNarrowLink(t *testing.T, entryCount int, buildEntry func(index int) (channel, keys string)) *relay.Relay {
	f, source := newFixture(t), feedtest.NewSource()
	for index := range entryCount {
		channel, keys := buildEntry(index)
		entry := media.Entry{Channel: channel, Duration: time.Second, TargetDuration: time.Second}
		for range 8 {
			entry.Renditions = append(entry.Renditions, media.Rendition{Bitrate: 8, Keys: keys})
		}
		source.Append(entry)
	}
	go source.SendHeartbeats(t.Context())
	f.serveSource("narrow", source)
	f.setLinks([]string{"shield"}, []string{"narrow"}, feedtest.Link{ChunkDelay: 80 * time.Millisecond})
	started := make(chan *relay.Relay, 1)
	go func() { started <- f.startRelay("shield", true, listUpstreams(relay.TierFar, "narrow")) }()
	select {
	case shield := <-started:
		return shield
	case <-time.After(30 * time.Second):
		t.Fatal("the shield has no timeline after 30 s")
		return nil
	}
}

func formatRandomKeys() string {
	var keys strings.Builder
	for keys.Len() < 2300 {
		keys.WriteString(rand.Text())
	}
	return keys.String()
}

func TestSlowSnapshotIsNotRestarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The keys differ, so the snapshot takes about 12 s even when it is compressed.
		shield := startRelayOnNarrowLink(t, 1600, func(index int) (string, string) { return "channel-" + strconv.Itoa(index/16), formatRandomKeys() })
		if time.Sleep(5 * time.Second); shield.GetStatus().IsStale(time.Now()) {
			t.Error("the shield is stale 5 s after its snapshot, expected it to follow the feed")
		}
	})
}

func TestWindowWithRepeatedKeysFitsIntoOneLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := formatRandomKeys()
		shield := startRelayOnNarrowLink(t, 1000, func(int) (string, string) { return "final", keys })
		time.Sleep(time.Second)
		if entries, err := shield.ListEntries(t.Context(), "final", 1, feed.MaxListCount); len(entries) != 1000 || entries[999].Renditions[7].Keys != keys {
			t.Errorf("got %d entries and the error %v, expected 1000 with their keys", len(entries), err)
		}
	})
}
