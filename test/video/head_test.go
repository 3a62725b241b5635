package video_test

import (
	"encoding/base64"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/broadcasttest"
)

// No built-in player with Content Steering runs here, so hls.js gets the playlist of one, and keeps its rendition as they do.
func TestShortFirstEntryOfEncryptedBroadcastIsDecoded(t *testing.T) {
	t.Parallel()
	for _, method := range []broadcasttest.Method{broadcasttest.CENC, broadcasttest.CBCS} {
		t.Run(string(method), func(t *testing.T) {
			reserveCores(t)
			d := startDeploymentWithOptions(t, video.Options{EdgeCount: 2, EdgeCapacity: 10 * units.Gbps, MaxViewers: 1000, OmitsEncoder: true})
			keyURL, _ := d.newBroadcast(t, video.Channel).startEncryptedBroadcast(broadcasttest.Options{Method: method, Duration: 2 * time.Minute, ChunkDuration: 400 * time.Millisecond})
			testutil.WaitUntil(t, "four segments are saved", func() bool {
				entries, _ := d.ListSavedEntries(t.Context())
				return len(entries) >= 4
			})
			v := &stockViewer{Page: d.openStockPage(), name: "hls.js", variable: "viewers[0]"}
			origin, _, _ := strings.Cut(d.JoinURL, "/hls/")
			var playlist []byte
			// With the round trip of loopback, only a start at a segment boundary has a head.
			testutil.WaitUntil(t, "a join has a head", func() bool {
				playlist = regexp.MustCompile(`([\n"])/hls/`).ReplaceAll(d.fetchWithCacheControl(d.JoinURL, "no-store"), []byte("${1}"+origin+"/hls/"))
				return strings.Contains(string(playlist), "&head=1")
			})
			code := fmt.Sprintf(clearKeyScripts["hls.js"].start, keyURL+broadcasttest.LicencePath) + `; player.startLevel = player.autoLevelCapping = 0; window.entries = [];
				player.on(Hls.Events.FRAG_BUFFERED, (_, {frag}) => frag.type === "main" && frag.sn !== "initSegment" && entries.push(frag.byteRange.length + "/" + frag.duration.toFixed(1)))`
			v.RunScript(fmt.Sprintf("startViewer(%q, %q)", code, "data:application/vnd.apple.mpegurl;base64,"+base64.StdEncoding.EncodeToString(playlist)))
			expectDecoding(t, []*stockViewer{v}, 9, "start")
			expectNoFreeze(t, []*stockViewer{v}, "start and move to the edge")
			if entries := v.getText("entries.slice(0, 3).join()"); entries != "2/0.8,2/1.2,0/2.0" {
				t.Errorf("the first entries are %s, expected byte ranges of 0.8 and 1.2 s, and then a whole segment", entries)
			}
		})
	}
}
