package video_test

import (
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/clientmap/clientmaptest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// reloadConfig applies modify to the configuration of every node.
func (d *deployment) reloadConfig(modify func(*config.Config)) {
	for _, path := range append(testutil.RequireValue(filepath.Glob(d.GetDirectory()+"/regions/*.yaml")), d.GetConfigPath()) {
		changed := testutil.RequireValue(config.Load(path))
		modify(changed)
		testutil.RequireSuccess(d.t, config.Write(path, changed))
	}
	admin := testutil.RequireValue(node.NewClient(d.Config, pki.RoleAdmin, nil))
	defer admin.CloseIdleConnections()
	for _, entry := range d.Config.ListNodes() {
		request := testutil.RequireValue(http.NewRequest(http.MethodPost, "https://"+entry.Address+node.ReloadPath, nil))
		if status, body := testutil.SendRequest(admin, request); status != http.StatusNoContent {
			d.t.Fatalf("reload of %s: status %d: %s", entry.Name, status, body)
		}
	}
}

func TestPlayersLeaveARestrictedRegionAndPageShowsACountryRule(t *testing.T) {
	reserveCores(t)
	d := startDeploymentWithOptions(t, video.Options{EdgeCount: 2, RemoteEdgeCount: 1, EdgeCapacity: units.Gbps, MaxViewers: 100, Container: media.ContainerFMP4})
	publicHost := d.Config.Regions[1].Edges[0].ViewerAddress
	testutil.WaitUntil(t, "steering lists a reserve", func() bool {
		time.Sleep(500 * time.Millisecond)
		playlist, _, _ := d.fetchURL(d.JoinURL)
		return strings.Contains(string(playlist), publicHost)
	})
	viewers, page := d.openStockViewers(), d.openApplication(d.PageURL, "")
	d.waitUntilOnEdges(viewers)
	page.waitUntilPlaying(0, 1)

	d.reloadConfig(func(changed *config.Config) {
		changed.Regions[0].IsRestricted, changed.Regions[0].ClientPrefixes = true, []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}
	})
	page.WaitUntil(fmt.Sprintf("player.getStatus().edge === %q", publicHost))
	for _, v := range viewers {
		v.WaitUntil(v.expandScript(fmt.Sprintf("$.segments.at(-1).host === %q || $.errors.length > 0", publicHost)))
		if errors := v.getText("$.errors.join()"); errors != "" {
			t.Errorf("%s has the errors %s, expected a move to the public region", v.name, errors)
		}
	}

	path := filepath.Join(t.TempDir(), "countries.mmdb")
	testutil.RequireSuccess(t, os.WriteFile(path, testutil.RequireValue(clientmaptest.EncodeDatabase(clientmaptest.Network{Prefix: "127.0.0.0/8", Country: "FR"})), 0o600))
	d.reloadConfig(func(changed *config.Config) {
		changed.GeoIP = config.GeoIPSettings{Databases: []string{path}, ChannelCountries: map[string][]config.Country{video.Channel: {"GB"}}}
	})
	page.waitForMessage("not available in your country")
}
