package video_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/broadcasttest"
)

// clearKeyScripts start each player with its default settings and a licence server, and select the rendition with a height.
var clearKeyScripts = map[string]struct{ start, selectHeight string }{
	"hls.js": {
		`const generateRequest = (_, __, {decryptdata: {keyId}}) =>
		   ({initDataType: "keyids", initData: new TextEncoder().encode(JSON.stringify({kids: [keyId.toBase64({alphabet: "base64url", omitPadding: true})]})).buffer});
		 const player = new Hls({emeEnabled: true, drmSystems: {"org.w3.clearkey": {licenseUrl: %q, generateRequest}}}); player.attachMedia(video); player.loadSource(url)`,
		`$.player.loadLevel = $.player.levels.findIndex(({height}) => height === %d)`,
	},
	"Shaka Player": {
		`const player = new shaka.Player(); player.configure({drm: {servers: {"org.w3.clearkey": %q}}, manifest: {ignoreDrmInfo: IS_CENC}}); player.attach(video).then(() => player.load(url))`,
		`$.player.configure("abr.enabled", false); $.player.selectVideoTrack($.player.getVideoTracks().find(({height}) => height === %d))`,
	},
}

// expectDecoding waits until each viewer has played seconds more, and has decoded pictures and sound.
func expectDecoding(t *testing.T, viewers []*stockViewer, seconds float64, situation string) {
	t.Helper()
	for _, v := range viewers {
		v.WaitUntil(v.expandScript("$.video.played.length > 0 || $.errors.length > 0"))
		v.RunScript(v.expandScript("$.mark = [$.video.currentTime, $.video.getVideoPlaybackQuality().totalVideoFrames, $.video.webkitAudioDecodedByteCount]"))
	}
	for _, v := range viewers {
		v.WaitUntil(v.expandScript(fmt.Sprintf(`/* %s, %s */ $.errors.length > 0 || $.video.currentTime > $.mark[0] + %v &&
			$.video.getVideoPlaybackQuality().totalVideoFrames > $.mark[1] + 20 * %[3]v && $.video.webkitAudioDecodedByteCount > $.mark[2] + 4000 * %[3]v`, v.name, situation, seconds)))
		if errors := v.getText("$.errors.join()"); errors != "" {
			t.Fatalf("%s, %s: the errors %q, expected none", v.name, situation, errors)
		}
	}
}

func TestStockPlayersDecodeEncryptedBroadcast(t *testing.T) {
	t.Parallel()
	for _, method := range []broadcasttest.Method{broadcasttest.AES128, broadcasttest.SampleAES, broadcasttest.CENC, broadcasttest.CBCS} {
		t.Run(string(method), func(t *testing.T) {
			reserveCores(t)
			// Shaka Player tells edges apart by their hosts alone.
			d := startDeploymentWithOptions(t, video.Options{
				Cluster: cluster.Options{SharesEdgePort: true}, EdgeCount: 2, EdgeCapacity: units.Gbps, MaxViewers: 100, FirstEdgeFactor: 100, OmitsEncoder: true,
			})
			b := d.newBroadcast(t, video.Channel)
			keyURL, _ := b.startEncryptedBroadcast(broadcasttest.Options{Method: method, Duration: 3 * time.Minute, ClearLead: 2 * time.Second})
			testutil.WaitUntil(t, "four segments are saved", func() bool {
				entries, _ := d.ListSavedEntries(t.Context())
				return len(entries) >= 4
			})
			if method == broadcasttest.AES128 {
				gatewayURL, _ := d.startGateway()
				b.runFFmpeg("-analyzeduration 1 -i", gatewayURL, "-t 3 -c copy out.ts")
				if picture, sound := b.probeStream("out.ts", "video"), b.probeStream("out.ts", "audio"); picture.FrameCount < 70 || sound.FrameCount < 130 {
					t.Errorf("ffmpeg has decoded %d video and %d audio frames from the gateway, expected 3 s of each", picture.FrameCount, sound.FrameCount)
				}
			}
			page, viewerCount := d.openStockPage(), 0
			startViewers := func(path string, getURL func() string) (viewers []*stockViewer) {
				for name, scripts := range clearKeyScripts {
					// Shaka Player has no SAMPLE-AES in MPEG-TS.
					if name == "hls.js" || method != broadcasttest.SampleAES {
						code := strings.Replace(fmt.Sprintf(scripts.start, keyURL+broadcasttest.LicencePath), "IS_CENC", fmt.Sprint(method != broadcasttest.AES128), 1)
						page.RunScript(fmt.Sprintf("startViewer(%q, %q)", code, getURL()))
						viewers = append(viewers, &stockViewer{Page: page, name: name + ", " + path, variable: fmt.Sprintf("viewers[%d]", viewerCount)})
						viewerCount++
					}
				}
				return viewers
			}
			direct := startViewers("direct", func() string { return d.JoinURL })
			// The replay begins in the clear lead.
			viewers := slices.Concat(direct, startViewers("replay", func() string { return b.getJoinURL("?from=" + beforeFirstSegment) }),
				startViewers("gateway", func() string { url, _ := d.startGateway(); return url + "?audio=es" }))
			expectDecoding(t, viewers, 1, "start")
			d.changeRenditionAndLanguage(direct)
			expectDecoding(t, viewers, broadcasttest.KeyPeriod.Seconds(), "key rotation")
			expectNoFreeze(t, viewers, "change of rendition, language and key")

			edge := slices.Index(d.ViewerAddresses, netip.MustParseAddrPort(direct[0].getHost()))
			d.StartFault(&cluster.ActiveFault{Fault: scenario.Fault{Action: scenario.ActionKill}, Nodes: []int{edge}})
			expectDecoding(t, viewers, 9, "death of an edge")
			for _, v := range viewers {
				if freeze := v.takeLongestFreeze(); freeze > 5*time.Second {
					t.Errorf("%s froze for %s after the death of its edge, expected at most 5s", v.name, freeze)
				}
			}
		})
	}
}

func (d *deployment) changeRenditionAndLanguage(viewers []*stockViewer) {
	spanishURL := expectMatch(d.t, "the multivariant playlist", string(d.fetchWithCacheControl(d.JoinURL, "no-store")), `LANGUAGE="es".*/(audio-\w+)/`)[1]
	d.waitUntilOnEdges(viewers)
	for _, v := range viewers {
		name, _, _ := strings.Cut(v.name, ",")
		otherHeight := renditions[1].Height + renditions[2].Height - int(v.getNumber("$.video.videoHeight"))
		v.RunScript(v.expandScript(fmt.Sprintf("%s; %s; $.height = %d", fmt.Sprintf(clearKeyScripts[name].selectHeight, otherHeight), playerScripts[name].selectSpanish, otherHeight)))
	}
	for _, v := range viewers {
		v.WaitUntil(v.expandScript(fmt.Sprintf("$.audioURL?.includes(%q) && $.video.videoHeight === $.height", spanishURL)))
	}
}
