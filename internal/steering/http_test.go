package steering

import (
	"context"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestHLSJoinParameters(t *testing.T) {
	query, _ := url.ParseQuery("replay=10m&max_bitrate=2+Mbps&exclude=0a,ff&region=north&CMCD=x")
	join, replayOffset, err := parseHLSJoin("final", query)
	if err != nil || replayOffset != 10*time.Minute || join.Bitrate != 2e6 || len(join.Excluded) != 2 || join.Excluded[1] != 255 || join.RegionHint != "north" {
		t.Errorf("join %+v, replay offset %s, error %v", join, replayOffset, err)
	}
	for name, value := range map[string]string{
		"replay": "-1s", "max_bitrate": "fast", "exclude": "1,2,3,4,5,6,7,8,9", "network": strings.Repeat("x", wire.MaxHintLength+1),
	} {
		if _, _, err := parseHLSJoin("final", url.Values{name: {value}}); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s=%s: error %v, expected one that names the parameter", name, value, err)
		}
	}
}

func FuzzParseHLSJoin(f *testing.F) {
	f.Add("final", "replay=10m&max_bitrate=2Mbps&exclude=0a,ff")
	f.Fuzz(func(t *testing.T, channel, rawQuery string) {
		query, _ := url.ParseQuery(rawQuery)
		join, replayOffset, err := parseHLSJoin(channel, query)
		if err == nil && (replayOffset < 0 || join.Bitrate < 0 || len(join.Excluded) > wire.MaxExcludedEdgeCount) {
			t.Errorf("%q gives %+v and replay offset %s", rawQuery, join, replayOffset)
		}
	})
}

func TestRenditionCacheMergesFetchesAndOutlivesShields(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fetchCount atomic.Int64
		cache := newRenditionCache(t.Context(), func(context.Context, string) (*media.Entry, error) {
			time.Sleep(shieldTimeout)
			if fetchCount.Add(1) > 1 {
				return nil, feed.ErrUnavailable
			}
			return &media.Entry{Renditions: make([]media.Rendition, 5)}, nil
		})
		expectRenditions := func(expectedDelay time.Duration) {
			startTime := time.Now()
			renditions, err := cache.getRenditions(t.Context(), "final")
			if delay := time.Since(startTime); len(renditions) != 5 || err != nil || delay != expectedDelay {
				t.Errorf("%d renditions and error %v after %s, expected 5 after %s", len(renditions), err, delay, expectedDelay)
			}
		}
		for range 10 {
			go expectRenditions(shieldTimeout)
		}
		for range 3 {
			time.Sleep(time.Minute)
			expectRenditions(0)
		}
		time.Sleep(time.Minute)
		if count := fetchCount.Load(); count != 4 {
			t.Errorf("%d fetches, expected one for the first joins and one for each later join", count)
		}
	})
}
