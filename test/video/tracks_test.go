package video_test

import (
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

const hasActiveCue = "[...%s.textTracks].some((track) => track.activeCues?.[0]?.text.startsWith('Second'))"

func TestPageAndGatewaySelectTracks(t *testing.T) {
	reserveCores(t)
	d := startDeploymentWithOptions(t, video.Options{EdgeCount: 1, EdgeCapacity: units.Gbps, MaxViewers: 100, OmitsEncoder: true})
	b := d.newBroadcast(t, video.Channel)
	b.startProgram(b.newFFmpeg(b.encodeBroadcast("fmp4")...))
	var tracks []media.Track
	testutil.WaitUntil(t, "three segments are saved", func() bool {
		entries, _ := d.ListSavedEntries(t.Context())
		if len(entries) >= 3 {
			tracks = entries[2].Tracks
		}
		return tracks != nil
	})
	subtitles := tracks[slices.IndexFunc(tracks, func(track media.Track) bool { return track.Kind == media.TrackSubtitles })]

	udpToken := d.mintToken(auth.AudienceUDP, video.Channel, time.Now().Add(time.Hour))
	page := d.openApplication(d.PageURL+"&transport=webtransport&udp_token="+udpToken, "")
	page.waitForTransport("webtransport")
	page.WaitUntil("audioMenu.length === 2 && subtitleMenu.length === 2")
	page.RunScript(`audioMenu.value = player.listAudioTracks().find(({language}) => language === "es").name; subtitleMenu.selectedIndex = 1;
		[audioMenu, subtitleMenu].forEach((menu) => menu.dispatchEvent(new Event("change")))`)
	isSelected := "player.listAudioTracks().find(({isSelected}) => isSelected)?.language === 'es' && " + fmt.Sprintf(hasActiveCue, "video")
	page.WaitUntil(isSelected)
	page.RunScript("player.seekBehindLive(9)")
	page.WaitUntil("player.getStatus().state === 'playing' && " + isSelected)
	page.expectTrue(`[...audioMenu.options].map(({text}) => text).sort().join() === "English,Español"`)

	// A bookmark has no token, and opens with the fan's language, subtitles and volume.
	page.RunScript("volumeBar.value = 0.5; volumeBar.dispatchEvent(new Event('input'))")
	page.Navigate(browsertest.Evaluate[string](page.Page, "location.href"), "")
	page.WaitUntil("player.getStatus().state === 'playing' && video.volume === 0.5 && " + isSelected)

	gatewayURL, _ := d.startGateway()
	stock := d.openStockPage()
	stock.RunScript(fmt.Sprintf("startViewer(%q, %q)", defaultHLSScript, gatewayURL+"?audio=es&subtitles="+url.QueryEscape(subtitles.Name)))
	stock.WaitUntil("viewers[0].video.webkitAudioDecodedByteCount > 0 && " + fmt.Sprintf(hasActiveCue, "viewers[0].video"))
}
