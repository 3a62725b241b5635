//go:build linux

package hosts

import (
	"context"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// This is what `spillway watch --from 10s --replay-for 2s --output FILE` does.
func TestClipOfAnEndedChannelHasTheBestRenditionAndEnds(t *testing.T) {
	c := startCluster(t)
	for age := 20; age > 0; age-- {
		entry := media.Entry{
			Channel: "ended", Duration: 2 * time.Second, TargetDuration: 2 * time.Second, SavedAt: time.Now().Add(-time.Duration(30+2*age) * time.Second),
			Renditions: []media.Rendition{{Bitrate: 400e3}, {Bitrate: 2.5e6}, {Bitrate: 8e6}},
		}
		if entry.IsEnd = age == 1; entry.IsEnd {
			c.source.Append(entry)
		} else {
			c.source.Append(entry, make([]byte, 100e3+age), make([]byte, 625e3+age), make([]byte, 2e6+age))
		}
	}
	options := newOptions(c, &tokenBackend{key: c.tokenKey}, "ended")
	options.ReplayOffset, options.ReplayStartDelay = 10*time.Second, 4*time.Second
	stream := testutil.RequireValue(client.OpenStream(t.Context(), options))
	defer stream.Close()
	ctx, cancel := context.WithTimeout(t.Context(), readTimeout)
	defer cancel()
	for isFirst := true; ; {
		event, err := stream.ReadEvent(ctx)
		testutil.RequireSuccess(t, err)
		switch event := event.(type) {
		case client.Segment:
			if isFirst && event.Bitrate != 8e6 {
				t.Errorf("the first segment has %d bit/s, expected 8000000", event.Bitrate)
			}
			isFirst = false
			stream.ReturnToLive()
		case client.End:
			return
		}
	}
}
