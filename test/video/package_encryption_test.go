package video_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/broadcasttest"
)

func formatDRMScript(keyURL string) string {
	return fmt.Sprintf(`window.extraOptions = {subtitles: "en", drm: {drmSystems: {"org.w3.clearkey": {licenseUrl: %q}}}};`, keyURL+broadcasttest.LicencePath)
}

// expectDecoding waits until the page has decoded seconds of video, and audio, with subtitles and without another start of its decoder.
func (p *playerPage) expectDecoding(seconds float64) {
	p.d.t.Helper()
	p.WaitUntil(fmt.Sprintf("video.webkitDecodedFrameCount > %v && video.webkitAudioDecodedByteCount > %v && %s",
		p.getNumber("video.webkitDecodedFrameCount")+25*seconds, p.getNumber("video.webkitAudioDecodedByteCount"), fmt.Sprintf(hasActiveCue, "video")))
	p.expectTrue("startCount === 1")
}

func TestPackagePlaysEncryptedChannels(t *testing.T) {
	t.Parallel()
	for _, method := range []broadcasttest.Method{broadcasttest.AES128, broadcasttest.SampleAES, broadcasttest.CENC, broadcasttest.CBCS} {
		t.Run(string(method), func(t *testing.T) {
			reserveCores(t)
			d := startDeploymentWithOptions(t, video.Options{EdgeCount: 3, EdgeCapacity: units.Gbps, MaxViewers: 100, OmitsEncoder: true})
			// The pages start within the clear lead of one scheme.
			options := broadcasttest.Options{Method: method, Duration: 3 * time.Minute, ClearLead: map[broadcasttest.Method]time.Duration{broadcasttest.CENC: 8 * time.Second}[method]}
			keyURL, _ := d.newBroadcast(t, video.Channel).startEncryptedBroadcast(options)
			formatURL := d.servePackedApplication()
			d.waitForFirstSegments(3)
			pages := map[string]*playerPage{}
			for _, transport := range []string{"hls", "webtransport"} {
				pages[transport] = d.openApplication(formatURL(transport), formatDRMScript(keyURL)+`
					window.startCount = 0;
					window.heights = new Set();
					addEventListener("loadedmetadata", () => startCount++, true);
					addEventListener("resize", () => heights.add(video.videoHeight), true);`)
			}
			for transport, page := range pages {
				page.waitForTransport(transport)
				page.WaitUntil("heights.size === 2")
				page.RunScript(`player.selectAudioTrack(player.listAudioTracks().find(({language}) => language === "es").name)`)
				page.expectDecoding(1)
			}
			for edge := range map[int]bool{pages["hls"].findEdge(): true, pages["webtransport"].findEdge(): true} {
				d.startFault(scenario.ActionKill, edge)
			}
			for transport, page := range pages {
				// Both pages together outlast the buffer and a key.
				page.expectDecoding(broadcasttest.KeyPeriod.Seconds())
				page.expectTrue(fmt.Sprintf("player.getStatus().transport === %q && player.listAudioTracks().find(({isSelected}) => isSelected).language === 'es'", transport))
			}
			for _, page := range pages {
				page.expectDecoding(0.2)
				page.RunScript("startCount = 0; player.seekBehindLive(15)")
				page.WaitUntil("startCount > 0")
				page.expectDecoding(1)
			}
			if method == broadcasttest.CBCS {
				pages["hls"].checkLicenceErrors(formatURL("hls"))
				pages["webtransport"].checkEarlyLicenceRequests(formatURL("webtransport"))
			}
		})
	}
}

func (p *playerPage) checkLicenceErrors(url string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.WriteHeader(http.StatusForbidden)
	}))
	defer server.Close()
	for code, setupScript := range map[string]string{
		"license_denied": formatDRMScript(server.URL), "invalid_options": "window.extraOptions = {}",
		"unsupported": strings.Replace(formatDRMScript(server.URL), "org.w3.clearkey", "com.microsoft.playready", 1),
	} {
		p.Navigate(url, setupScript)
		p.WaitUntil(fmt.Sprintf("player.getStatus().error?.code === %q", code))
	}
}

// checkEarlyLicenceRequests requires that the player connects before it has media, and that the audio's request does not wait for the video's licence.
func (p *playerPage) checkEarlyLicenceRequests(url string) {
	var headCount, postCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead {
			headCount.Add(1)
			return
		}
		postCount.Add(1)
		defer postCount.Add(-1)
		_, _ = io.Copy(io.Discard, request.Body) // The server detects an aborted request only after its body.
		<-request.Context().Done()
	}))
	defer func() { _ = server.Config.Close() }()
	p.Navigate(url, formatDRMScript(server.URL))
	testutil.WaitUntil(p.d.t, "one HEAD request is answered and two licence requests are open", func() bool { return headCount.Load() == 1 && postCount.Load() == 2 })
}

func (d *deployment) waitForFirstSegments(count int) {
	testutil.WaitUntil(d.t, fmt.Sprint(count, " segments are saved"), func() bool {
		entries, _ := d.ListSavedEntries(d.t.Context())
		return len(entries) >= count
	})
}
