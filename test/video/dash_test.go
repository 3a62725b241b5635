package video_test

import (
	"fmt"
	"testing"

	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

// TestBrowserPlayersPlayADASHPushOverDASH judges progress, but not freezes, so that it does not depend on idle cores.
func TestBrowserPlayersPlayADASHPushOverDASH(t *testing.T) {
	// minPlayedSeconds exceeds the first MPD's media, so each player must reload it.
	const minPlayedSeconds = 8
	reserveCores(t)
	c := &matrixCase{deployment: startDeploymentWithOptions(t, video.Options{EdgeCount: 1, EdgeCapacity: units.Gbps, MaxViewers: 100, OmitsEncoder: true})}
	c.startFormatEncoder("dash", c.GetIngestURL())
	browser := c.openStockPage()
	c.waitForEntries(3)
	var players []*runningPlayer
	for _, player := range listDASHPlayers()[:2] {
		players = append(players, c.startPlayer(player, c.getDASHURL(), browser))
	}
	for _, player := range players {
		player.page.WaitUntil(fmt.Sprintf(`(({played}) => [...Array(played.length).keys()].reduce((sum, index) => sum + played.end(index) - played.start(index), 0))(viewers[0].video) > %d`, minPlayedSeconds))
		if !browsertest.Evaluate[bool](player.page, "viewers[0].video.webkitVideoDecodedByteCount > 0 && viewers[0].video.webkitAudioDecodedByteCount > 0") {
			t.Errorf("%s has not decoded both video and audio", player.name)
		}
		if errors := browsertest.Evaluate[string](player.page, "viewers[0].errors.join()"); errors != "" {
			t.Errorf("%s has the errors %q, expected none", player.name, errors)
		}
	}
}
