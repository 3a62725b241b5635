package video_test

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

// testCDN is nginx with the shipped configuration, in front of a deployment with one edge.
type testCDN struct {
	overflow.CDN
	directory string
	nginx     *process.Process
}

func startDeploymentWithCDN(t *testing.T, slotCount int, settings ...string) (*deployment, *testCDN) {
	testutil.SkipWithoutPrograms(t, "nginx")
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	cdn := &testCDN{CDN: overflow.CDN{Address: listener.Addr().String(), SigningKey: rand.Text(), PullKey: rand.Text()}, directory: t.TempDir()}
	var writeKeys sync.Once
	d := startDeploymentWithOptions(t, video.Options{
		EdgeCount: 1, EdgeCapacity: units.Gbps, MaxViewers: slotCount, Container: media.ContainerFMP4,
		Cluster: cluster.Options{Directory: filepath.Join(cdn.directory, "cluster"), Settings: append(settings, "overflow.address="+cdn.Address), PrepareCommand: func(scenario.Node, *exec.Cmd) {
			writeKeys.Do(func() {
				for name, key := range map[string]string{secrets.CDNSigningKeyFileName: cdn.SigningKey, secrets.CDNPullKeyFileName: cdn.PullKey} {
					testutil.RequireSuccess(t, os.WriteFile(filepath.Join(cdn.directory, "cluster", "secrets", name), []byte(key+"\r\n"), 0o600))
				}
			})
		}},
	})
	testutil.RequireSuccess(t, listener.Close())
	cdn.startNginx(t, d.GetSecrets(), d.ViewerAddresses[0].String())
	testutil.WaitUntil(t, "steering lists the CDN", func() bool {
		time.Sleep(time.Second)
		playlist, _, _ := d.fetchURL(d.JoinURL)
		return strings.Contains(string(playlist), cdn.Address)
	})
	return d, cdn
}

// startNginx lists the edge twice, because nginx counts no failures of a single server.
func (c *testCDN) startNginx(t *testing.T, directory secrets.Directory, edgeAddress string) {
	template := string(testutil.RequireValue(os.ReadFile(repositoryRoot + "/packaging/nginx/overflow.conf")))
	template = regexp.MustCompile(`.*EDGE_ADDRESS.*\n`).ReplaceAllStringFunc(template, func(line string) string {
		return strings.Repeat(strings.ReplaceAll(line, "EDGE_ADDRESS", edgeAddress), 2)
	})
	server := strings.NewReplacer(
		"CACHE_DIRECTORY", c.directory+"/cache", "CDN_ADDRESS", c.Address,
		"CDN_CERTIFICATE", string(directory)+"/viewer.crt", "CDN_PRIVATE_KEY", string(directory)+"/viewer.key",
		"SIGNING_KEY", c.SigningKey, "PULL_KEY", c.PullKey, "EDGE_CERTIFICATE_NAME", "localhost", "EDGE_AUTHORITIES", directory.GetTrustPath(),
	).Replace(template)
	configuration := `daemon off; master_process off; pid nginx.pid; events { worker_connections 4096; } http { log_format cache "$upstream_cache_status $status $http_origin"; access_log access.log cache;
		client_body_temp_path t1; proxy_temp_path t2; fastcgi_temp_path t3; uwsgi_temp_path t4; scgi_temp_path t5;` + "\n" + server + "}"
	testutil.RequireSuccess(t, os.WriteFile(c.directory+"/nginx.conf", []byte(configuration), 0o600))
	command := exec.Command("nginx", "-p", c.directory, "-c", "nginx.conf", "-e", "stderr")
	command.Stderr = t.Output()
	c.nginx = testutil.RequireValue(process.Start(command))
	t.Cleanup(c.nginx.Kill)
}

// followPlaylist fetches a live playlist and its newest segment once per segment duration, until the test ends.
func (d *deployment) followPlaylist(playlistURL string) {
	for d.t.Context().Err() == nil {
		if playlist, _, err := d.fetchURL(playlistURL); err == nil {
			uris := listURIs(playlist)
			_, _, _ = d.fetchURL(strings.TrimSuffix(playlistURL, "live.m3u8") + uris[len(uris)-1]) // the real players report failures
		}
		time.Sleep(2 * time.Second)
	}
}

// countRequests counts the lines of nginx's log that match pattern. Each has the cache status, the HTTP status and the header Origin.
func (c *testCDN) countRequests(pattern string) int {
	return len(regexp.MustCompile(pattern).FindAll(testutil.RequireValue(os.ReadFile(c.directory+"/access.log")), -1))
}

// expectNoCacheBypass requests a cached segment with other queries, headers and spellings.
func (d *deployment) expectNoCacheBypass(cdn *testCDN) {
	base := cdn.SignBaseURL(video.Channel, time.Now().Add(time.Hour))
	uri := slices.Max(listURIs(d.fetchWithCacheControl(base+"0/live.m3u8", "max-age=1")))
	d.fetchWithCacheControl(base+"0/"+uri, "max-age=7200, immutable")
	paths := []string{
		"0/" + uri + "&replay=1s", "0/" + uri + "&max_bitrate=1", "00/" + uri, "0/0" + uri, "0/" + strings.Replace(uri, "?", "x?", 1), "0/" + strings.Replace(uri, ".", "-0.", 1),
		"0/" + uri + "0", // This version is that of another segment with the same sequence number.
	}
	for _, path := range paths {
		request := testutil.RequireValue(http.NewRequest(http.MethodGet, base+path, nil))
		request.Header = http.Header{"Origin": {"https://bypass.test"}, "Accept-Encoding": {rand.Text()}, "Cache-Control": {"no-cache"}}
		testutil.SendRequest(d.client, request)
	}
	testutil.WaitUntil(d.t, "nginx has logged the requests", func() bool { return cdn.countRequests("bypass") == len(paths) })
	if hitCount, refusalCount := cdn.countRequests("HIT 200 .*bypass"), cdn.countRequests("404 .*bypass"); hitCount != 2 || refusalCount != len(paths)-2 {
		d.t.Errorf("got %d hits and %d refusals for %q, expected a hit for each query and a refusal for each spelling", hitCount, refusalCount, paths)
	}
}

// expectPlacementOnCDN has a backend place viewers until one is sent to the CDN.
func (d *deployment) expectPlacementOnCDN(cdn *testCDN) {
	var placement hlsformat.Placement
	testutil.WaitUntil(d.t, "a placement names no edge", func() bool {
		request := testutil.RequireValue(http.NewRequest(http.MethodPost, strings.Replace(d.JoinURL, "index.m3u8", "placement?address=127.0.0.1&replay=6s", 1), nil))
		request.Header.Set("Authorization", "Bearer "+testutil.RequireValue(d.MintToken(auth.AudienceBackend, video.Channel)))
		_, body := testutil.SendRequest(d.client, request)
		testutil.RequireSuccess(d.t, json.Unmarshal([]byte(body), &placement))
		return !strings.Contains(placement.URL, d.ViewerAddresses[0].String())
	})
	playlistURL := listURIs(d.fetchWithCacheControl(placement.URL, "no-store"))[0]
	expectMatch(d.t, "the placed viewer's playlist", playlistURL, "^https://"+cdn.Address+"/.*/replay-0-0.m3u8$")
	d.fetchWithCacheControl(playlistURL, "max-age=1")
}

func TestExcessViewersOverflowToCDN(t *testing.T) {
	reserveCores(t)
	const slotCount = 400
	d, cdn := startDeploymentWithCDN(t, slotCount)
	var followers sync.WaitGroup
	t.Cleanup(followers.Wait)
	overflowCount, manifestURL := 0, expectMatch(t, "the multivariant playlist", string(d.fetchWithCacheControl(d.JoinURL, "no-store")), `SERVER-URI="(.*?)"`)[1]
	expectMatch(t, "the steering manifest", string(d.fetchWithCacheControl(manifestURL, "no-store")), overflow.PathwayID+`"\]`)
	// Steering's estimate runs ahead of a surge, so the edge's last slots fill later.
	edgeCount := 0
	testutil.WaitUntil(t, "the audience is 1.5 times the slots, and the edge nearly full", func() bool {
		playlistURL := listURIs(d.fetchWithCacheControl(d.JoinURL, "no-store"))[0]
		d.fetchWithCacheControl(playlistURL, "max-age=1")
		if strings.Contains(playlistURL, cdn.Address) {
			overflowCount++
		} else {
			edgeCount++
		}
		followers.Go(func() { d.followPlaylist(playlistURL) })
		time.Sleep(10 * time.Millisecond)
		return edgeCount >= slotCount*9/10 && edgeCount+overflowCount >= slotCount*3/2
	})
	if edgeCount > slotCount*95/100 {
		t.Errorf("HLS viewers took %d of %d slots, expected some to stay free for native viewers", edgeCount, slotCount)
	}

	viewers := d.openStockViewers()
	page := d.openApplication(d.PageURL, "")
	waitUntilAllPlay(viewers, 8)
	page.WaitUntil(fmt.Sprintf("Array.from(video.played, (_, index) => video.played.end(index) - video.played.start(index)).some((seconds) => seconds > 8) && player.getStatus().edge === %q", cdn.Address))
	page.expectTrue(`notices.filter(({kind}) => kind === "jump").length >= video.played.length - 1`)
	firstRangeSeconds := browsertest.Evaluate[float64](page.Page, "video.played.end(0) - video.played.start(0)")
	t.Run("page plays its first 8 s without a jump", func(t *testing.T) {
		if firstRangeSeconds > 8 {
			t.Skip("the intermittent bug did not show")
		}
		// The first playlist from the CDN has no age, so the page can start too far behind.
		testutil.ExpectFailure(t, "page-jumps-after-start-on-cdn", `jumped after`, func() error { return fmt.Errorf("the page jumped after %.1f s", firstRangeSeconds) })
	})
	expectNoFreeze(t, viewers, "on the CDN")
	for _, v := range viewers {
		if host := v.getHost(); host != cdn.Address {
			t.Errorf("%s plays from %s, expected the CDN at %s", v.name, host, cdn.Address)
		}
	}
	hitCount, missCount := cdn.countRequests("HIT|UPDATING"), cdn.countRequests("MISS|EXPIRED")
	if t.Logf("%d viewers on the CDN had %d hits and %d misses", overflowCount, hitCount, missCount); hitCount <= 19*missCount {
		t.Error("expected a hit ratio of over 95%")
	}
	traffic := d.ReadTraffic(t.Context())
	if t.Logf("the origin sent %d segments %.0f times", len(traffic.NewSegments), traffic.Origin.SegmentCount); traffic.Origin.SegmentCount > 1.5*float64(len(traffic.NewSegments)) {
		t.Error("expected each segment once, apart from the shield's hedged fetches")
	}
	d.expectNoCacheBypass(cdn)
	d.expectPlacementOnCDN(cdn)

	for _, url := range []string{
		cdn.SignBaseURL(video.Channel, time.Now().Add(-time.Minute)), strings.Replace(cdn.SignBaseURL("other", time.Now().Add(time.Hour)), ".other/", "."+video.Channel+"/", 1),
		fmt.Sprintf("https://%s%s%s/", d.ViewerAddresses[0], overflow.PullPrefix, video.Channel),
	} {
		if _, header, err := d.fetchURL(url + "0/live.m3u8"); !strings.Contains(fmt.Sprint(err), "status 403") || header.Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("%s gives the error %v and the headers %v, expected status 403 with Access-Control-Allow-Origin", url, err, header)
		}
	}

	cdn.nginx.Kill()
	testutil.WaitUntil(t, "a join is refused", func() bool {
		playlist, header, err := d.fetchURL(d.JoinURL)
		if err == nil && !strings.Contains(listURIs(playlist)[0], cdn.Address) {
			followers.Go(func() { d.followPlaylist(listURIs(playlist)[0]) })
		}
		return header.Get("Retry-After") != ""
	})
}

func TestFixedShareOfJoinsGoesToCDN(t *testing.T) {
	reserveCores(t)
	d, cdn := startDeploymentWithCDN(t, 2000, "overflow.share=50%")
	overflowCount := 0
	for range 100 {
		if strings.Contains(listURIs(d.fetchWithCacheControl(d.JoinURL, "no-store"))[0], cdn.Address) {
			overflowCount++
		}
	}
	// The bounds are 6 standard deviations.
	if overflowCount < 20 || overflowCount > 80 {
		t.Errorf("%d of 100 joins went to the CDN while the edge had room, expected about half", overflowCount)
	}
}

func TestFailedPullLeavesCDNWorking(t *testing.T) {
	reserveCores(t)
	d, cdn := startDeploymentWithCDN(t, 100)
	endTime := time.Now().Add(time.Hour)
	// Every edge answers with status 503 for a channel that it does not know. nginx does not count the last attempt of a request as a failure.
	for range 3 {
		if _, _, err := d.fetchURL(cdn.SignBaseURL("other", endTime) + "0/live.m3u8"); err == nil {
			t.Fatal("got a playlist of an unknown channel")
		}
	}
	d.fetchWithCacheControl(cdn.SignBaseURL(video.Channel, endTime)+"0/live.m3u8", "max-age=1")
}

func TestReplayPlaylistOfCDNHasTheViewersStart(t *testing.T) {
	reserveCores(t)
	d, _ := startDeploymentWithCDN(t, 100)
	for _, seconds := range []string{"3", "5"} {
		request := testutil.RequireValue(http.NewRequest(http.MethodGet, d.JoinURL+"?start=cdn&replay="+seconds+"s", nil))
		request.Header.Set("Origin", "https://page.test")
		_, multivariant := testutil.SendRequest(d.client, request)
		playlist := d.fetchWithCacheControl(listURIs([]byte(multivariant))[0], "max-age=1")
		expectMatch(t, "the CDN's playlist", string(playlist), "^#EXTM3U\n#EXT-X-START:TIME-OFFSET=-"+seconds+".000\n")
	}
}

// addCDN starts another nginx beside first, writes its keys, and returns a function that reloads the nodes with new weights of the two.
func (d *deployment) addCDN(first *testCDN) (second *testCDN, setWeights func(firstWeight, secondWeight float64)) {
	listener := testutil.RequireValue(net.Listen("tcp", net.JoinHostPort(d.GetHost().String(), "0")))
	second = &testCDN{CDN: overflow.CDN{Address: listener.Addr().String(), SigningKey: rand.Text(), PullKey: rand.Text()}, directory: d.t.TempDir()}
	for name, key := range map[string]string{"cdn-second-signing.key": second.SigningKey, "cdn-second-pull.key": second.PullKey} {
		testutil.RequireSuccess(d.t, os.WriteFile(filepath.Join(string(d.GetSecrets()), name), []byte(key), 0o600))
	}
	testutil.RequireSuccess(d.t, listener.Close())
	second.startNginx(d.t, d.GetSecrets(), d.ViewerAddresses[0].String())
	return second, func(firstWeight, secondWeight float64) {
		d.reloadConfig(func(changed *config.Config) {
			changed.Overflow.Address = ""
			changed.Overflow.CDNs = []config.CDN{{Address: first.Address, Weight: firstWeight}, {Name: "second", Address: second.Address, Weight: secondWeight}}
		})
	}
}

// countJoins returns how many of 400 joins go to cdn.
func (d *deployment) countJoins(cdn *testCDN) (count int) {
	for range 400 {
		if strings.Contains(listURIs(d.fetchWithCacheControl(d.JoinURL, "no-store"))[0], cdn.Address) {
			count++
		}
	}
	return count
}

func TestSeveralCDNsFollowWeightsAndHealth(t *testing.T) {
	reserveCores(t)
	d, first := startDeploymentWithCDN(t, 100, "overflow.share=100%")
	second, setWeights := d.addCDN(first)
	setWeights(0, 1)
	testutil.WaitUntil(t, "steering lists the second CDN", func() bool {
		time.Sleep(200 * time.Millisecond)
		playlist, _, _ := d.fetchURL(d.JoinURL)
		return strings.Contains(string(playlist), second.Address)
	})
	setWeights(4, 1)
	// The bounds are 6 standard deviations.
	if count := d.countJoins(second); count < 32 || count > 128 {
		t.Errorf("%d of 400 joins went to the CDN with a fifth of the weight", count)
	}

	setWeights(1e-12, 1)
	viewers, page := d.openStockViewers(), d.openApplication(d.PageURL, "")
	videoJS := &stockViewer{Page: viewers[0].Page, variable: "viewers.at(-1)"}
	videoJS.RunScript(fmt.Sprintf("startViewer(%q, %q)", `const player = videojs(video, {html5: {vhs: {overrideNative: true}}}); player.src({src: url, type: "application/x-mpegURL"})`, d.JoinURL))
	waitForVideoJS := func(cdn *testCDN) {
		videoJS.WaitUntil(videoJS.expandScript(fmt.Sprintf("$.video.played.length > 0 && $.player.tech(true).vhs.playlists.media().resolvedUri.includes(%q)", cdn.Address)))
	}
	waitUntilAllPlay(viewers, 3)
	waitForVideoJS(second)
	page.WaitUntil(fmt.Sprintf("video.played.length > 0 && player.getStatus().edge === %q", second.Address))
	for _, v := range viewers {
		if hosts := v.getText("[...new Set($.segments.map(({host}) => host))].join()"); hosts != second.Address {
			t.Errorf("%s has played from %s, expected only its first CDN at %s", v.name, hosts, second.Address)
		}
	}

	second.nginx.Kill()
	testutil.WaitUntil(t, "all joins go to the remaining CDN", func() bool { return d.countJoins(first) == 400 })
	page.WaitUntil(fmt.Sprintf("player.getStatus().edge === %q", first.Address))
	waitForVideoJS(first)
	for _, v := range viewers {
		v.WaitUntil(v.expandScript(fmt.Sprintf("$.segments.at(-1).host === %q && $.errors.length === 0", first.Address)))
	}
	waitUntilAllPlay(viewers, 1)
}
