package video_test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/broadcasttest"
)

func TestStartPathwayOfChunkedEncryptedBroadcastIsDecoded(t *testing.T) {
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
			page := d.openStockPage()
			// No built-in player with Content Steering runs here, so hls.js gets the playlist of one, and keeps its rendition as they do.
			platform := &stockViewer{Page: page, name: "built-in player", variable: "viewers[0]"}
			if entries := d.playFromStartPathway(platform, keyURL, http.Header{}, "player.autoLevelCapping = 0"); entries != "0/0/2.0,0/0/2.0,0/0/2.0" {
				t.Errorf("the first entries are %s, expected three whole segments of the lowest rendition", entries)
			}
			platform.RunScript(platform.expandScript("$.player.destroy()"))
			script := &stockViewer{Page: page, name: "hls.js", variable: "viewers[1]"}
			if entries := d.playFromStartPathway(script, keyURL, http.Header{"Origin": {"https://page.test"}}, stepUpScript); entries != "0/0/2.0,1/0/2.0,1/0/2.0" {
				t.Errorf("the first entries are %s, expected a whole segment of the lowest rendition, and then two of a higher one", entries)
			}
		})
	}
}

// stepUpScript does what the adaptation of hls.js does on a link of over 1.5 Mbit/s, whatever the machine's load.
const stepUpScript = `player.on(Hls.Events.FRAG_LOADED, (_, {frag}) => { if (frag.type === "main" && frag.sn !== "initSegment") player.loadLevel = 1; })`

// playFromStartPathway plays the result of a join with header, and returns RENDITION/BYTE_RANGE_LENGTH/SECONDS for each of the first three entries.
func (d *deployment) playFromStartPathway(v *stockViewer, keyURL string, header http.Header, setupScript string) string {
	origin, _, _ := strings.Cut(d.JoinURL, "/hls/")
	request := testutil.RequireValue(http.NewRequestWithContext(d.t.Context(), http.MethodGet, d.JoinURL, nil))
	request.Header = header
	_, playlist := testutil.SendRequest(d.client, request)
	playlist = regexp.MustCompile(`([\n"])/hls/`).ReplaceAllString(playlist, "${1}"+origin+"/hls/")
	code := fmt.Sprintf(clearKeyScripts["hls.js"].start, keyURL+broadcasttest.LicencePath) + `; player.startLevel = 0; window.entries = [];
		// The steering manifest would end the start pathway 2 s after the join, however slowly the page has started.
		const hasEntries = new Promise((resolve) => setInterval(() => entries.length >= 3 && resolve(), 50));
		queueMicrotask(() => player.config.xhrSetup = (_, url) => url.includes("steering.json") ? hasEntries : undefined);
		player.on(Hls.Events.FRAG_BUFFERED, (_, {frag}) => frag.type === "main" && frag.sn !== "initSegment" &&
			entries.push([frag.url.split("/").at(-2), frag.byteRange.length, frag.duration.toFixed(1)].join("/")));
		window.firstOrigin = undefined; player.on(Hls.Events.FRAG_LOADED, (_, {frag}) => { if (frag.type === "main") firstOrigin ??= new URL(frag.url).origin; });` + setupScript
	v.RunScript(fmt.Sprintf("startViewer(%q, %q)", code, "data:application/vnd.apple.mpegurl;base64,"+base64.StdEncoding.EncodeToString([]byte(playlist))))
	expectDecoding(d.t, []*stockViewer{v}, 9, "start")
	expectNoFreeze(d.t, []*stockViewer{v}, "start and move to the edge")
	if firstOrigin := v.getText("firstOrigin"); firstOrigin != origin {
		d.t.Errorf("%s has loaded its first segment from %s, expected the start pathway at %s", v.name, firstOrigin, origin)
	}
	d.waitUntilOnEdges([]*stockViewer{v})
	return v.getText("entries.slice(0, 3).join()")
}
