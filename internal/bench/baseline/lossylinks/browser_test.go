package lossylinks

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/renameio/v2"

	"github.com/bolero-sports/spillway/internal/bench/baseline/nginx"
	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

var (
	executablePath  = flag.String("spillway", "", "the absolute path of the spillway program for BenchmarkBrowser")
	browserCount    = flag.Int("browsers", 6, "concurrent browsers of BenchmarkBrowser, each on its own link")
	browserDuration = flag.Duration("browser-duration", 90*time.Second, "the measured time of BenchmarkBrowser")
	playDuration    = flag.Duration("play", 0, "how long each join of BenchmarkBrowser plays")
	lossFraction    = flag.Float64("loss", 0.05, "the loss of BenchmarkBrowser's links, in each direction")
)

// browserPage joins once with the default settings of hls.js, and passes its figures to the next page. Every
// page has its own address, for which Chromium keeps separate connections and TLS sessions.
const browserPage = `<!doctype html><video muted autoplay width=128></video><script src="/hls.js"></script><script>
setTimeout(() => {
  const video = document.querySelector("video"), player = new Hls(), startTime = performance.now();
  const trace = [];
  player.on(Hls.Events.FRAG_LOADED, (_, {frag: {sn, level, stats: {loading, loaded}}}) =>
    trace.push(sn + "/" + level + "@" + (loading.start - startTime).toFixed() + ":" + (8e-3 * loaded / (loading.end - loading.first)).toFixed(1)));
  const finish = (figures) => { player.destroy(); location = "%s&" + new URLSearchParams({...figures, trace: trace.join(" ")}); };
  const timeout = setTimeout(() => finish({start: 20000, bitrate: 0, frozen: 0}), 20000);
  video.addEventListener("playing", () => {
    clearTimeout(timeout);
    const start = performance.now() - startTime, position = video.currentTime, bitrates = [];
    setInterval(() => bitrates.push(player.levels[player.currentLevel]?.averageBitrate ?? 0), 100);
    setTimeout(() => finish({
      start, bitrate: bitrates.reduce((sum, bitrate) => sum + bitrate / bitrates.length, 0),
      frozen: Math.max(performance.now() - startTime - start - 1000 * (video.currentTime - position), 0),
    }), %d);
  }, {once: true});
  player.attachMedia(video);
  player.loadSource(%q);
}, 100 + 200 * Math.random());
</script>`

// BenchmarkBrowser compares stock hls.js on a cluster and on plain nginx, over links of 12 Mbit/s and 60 ms.
// It needs root, iproute2, nginx, ffmpeg, Chromium and `npm ci`.
func BenchmarkBrowser(b *testing.B) {
	if *executablePath == "" {
		b.Skip("-spillway must name the program")
	}
	testutil.RequireSuccess(b, testbed.RunInServerNamespace(b.Context(), os.Stdout, func(pair testbed.Pair) error {
		compareInBrowser(b, &pair)
		return nil
	}))
}

func compareInBrowser(b *testing.B, pair *testbed.Pair) {
	options := video.Options{
		Cluster:   cluster.Options{Executable: *executablePath, Hosts: []netip.Addr{pair.Server.Address}},
		EdgeCount: 2, EdgeCapacity: units.Gbps, MaxViewers: 1000, Container: media.ContainerMPEGTS, HasConstantBitrate: true, LogOutput: io.Discard,
	}
	for index, bitrate := range bitrates {
		// The encoder's audio and the MPEG-TS headers add about 90 kbit/s.
		options.Renditions = append(options.Renditions, media.Rendition{Width: 128 + 32*index, Height: 72 + 18*index, Bitrate: bitrate - 90e3})
	}
	deployment := testutil.RequireValue(video.Start(b.Context(), options))
	defer deployment.Close()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	peerAddress := deployment.GetSpareAddress(0)
	peer := testutil.RequireValue(nginx.Start(ctx, nginx.Options{
		Address: peerAddress, Certificate: testutil.RequireValue(deployment.GetSecrets().ReadViewerCertificate()), IsLive: true,
	}))
	defer peer.Close()
	mirrorStream(ctx, deployment, peer.GetFileDirectory())

	links := testutil.RequireValue(newEmulator(pair, 1, cell{
		bandwidth: 12e6, roundTrip: 60 * time.Millisecond, loss: *lossFraction, queueDepth: 100 * time.Millisecond, congestionControl: "bbr",
	}, uint64(time.Now().UnixNano())))
	go forwardPackets(ctx, []*emulator{links})
	pages := &pageServer{
		names: []string{"nginx", "spillway"}, joinURLs: []string{"https://" + peerAddress.String() + "/index.m3u8", deployment.JoinURL},
		figures: map[string][]float64{},
	}
	testutil.RequireSuccess(b, pair.Client.Enter(func() (err error) {
		pages.listener, err = net.Listen("tcp4", ":8000")
		return err
	}))
	defer pages.listener.Close()
	go func() { _ = http.Serve(pages.listener, pages) }() // ends with the listener
	for index := range *browserCount {
		defer startBrowser(b, pair, links, index).Kill()
	}
	time.Sleep(*browserDuration)
	pages.printFigures()
	fmt.Printf("late packets: %d of %d\n", links.lateCount.Load(), links.packetCount.Load())
}

// startBrowser runs Chromium as a user of its own, whose routing rule selects its link.
func startBrowser(b *testing.B, pair *testbed.Pair, links *emulator, index int) *process.Process {
	user, directory := strconv.Itoa(60000+index), testutil.RequireValue(os.MkdirTemp("", "spillway-browser-")) //nolint:usetesting // only root can enter b.TempDir
	b.Cleanup(func() { _ = os.RemoveAll(directory) })
	testutil.RequireSuccess(b, os.Chmod(directory, 0o777))
	for _, command := range []string{
		fmt.Sprintf("route add %s dev tun%d src %s table %s", pair.Server.Address, links.index, links.getAddress(1+index), user),
		fmt.Sprintf("rule add uidrange %[1]s-%[1]s table %[1]s", user),
	} {
		testutil.RequireSuccess(b, pair.Client.Run("ip", strings.Fields(command)...))
	}
	command := pair.Client.NewCommand("setpriv", strings.Fields(fmt.Sprintf("--reuid %[1]s --regid %[1]s --clear-groups --pdeathsig KILL %s --user-data-dir=%s "+
		"--headless --no-sandbox --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update --disable-sync "+
		"--no-proxy-server --ignore-certificate-errors --disable-features=BackForwardCache --remote-debugging-port=0 http://127.%d.0.1:8000/?browser=%[4]d&join=0",
		user, browsertest.FindChromium(b), directory, 1+index))...)
	command.Env = append(os.Environ(), "HOME="+directory)
	return testutil.RequireValue(process.Start(command))
}

// mirrorStream copies the live stream to directory as a packager would write it, until ctx is done.
func mirrorStream(ctx context.Context, deployment *video.Deployment, directory string) {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: testutil.RequireValue(deployment.GetSecrets().ReadTrustedAuthorities())}}}
	download := func(url string) string {
		response, err := client.Get(url)
		if err != nil {
			return ""
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body) // a short body shows in the figures
		return string(body)
	}
	writeFile := func(name, content string) {
		_ = renameio.WriteFile(filepath.Join(directory, name), []byte(content), 0o644)
	}
	multivariant := []byte("#EXTM3U\n#EXT-X-INDEPENDENT-SEGMENTS\n")
	for index := range bitrates {
		variant := regexp.MustCompile(`(#EXT-X-STREAM-INF:.*),STABLE.*\n(.*)`).FindAllStringSubmatch(download(deployment.JoinURL), -1)[index]
		multivariant = fmt.Appendf(multivariant, "%s\n%d/live.m3u8\n", variant[1], index)
		_ = os.MkdirAll(filepath.Join(directory, strconv.Itoa(index)), 0o755)
		go func() {
			for copiedSequence := 0; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				playlist := download(variant[2])
				for _, match := range regexp.MustCompile(`(?m)^(\d+)\.ts$`).FindAllStringSubmatch(playlist, -1) {
					if sequence, _ := strconv.Atoi(match[1]); sequence > copiedSequence {
						writeFile(path.Join(strconv.Itoa(index), match[0]), download(strings.TrimSuffix(variant[2], "live.m3u8")+match[0]))
						copiedSequence = sequence
					}
				}
				writeFile(path.Join(strconv.Itoa(index), "live.m3u8"), regexp.MustCompile("#EXT-X-SERVER-CONTROL.*\n").ReplaceAllString(playlist, ""))
			}
		}()
	}
	writeFile("index.m3u8", string(multivariant))
}

// pageServer leads each browser through joins that alternate between the contenders, and collects their figures.
type pageServer struct {
	listener        net.Listener
	names, joinURLs []string
	mutex           sync.Mutex
	figures         map[string][]float64
}

func (s *pageServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path != "/" {
		http.ServeFile(writer, request, "../../../../node_modules/hls.js/dist/hls.min.js")
		return
	}
	query := request.URL.Query()
	browser, _ := strconv.Atoi(query.Get("browser"))
	join, _ := strconv.Atoi(query.Get("join"))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, figure := range []string{"start", "bitrate", "frozen"} {
		// The first join of a browser competes with its start.
		if value, err := strconv.ParseFloat(query.Get(figure), 64); err == nil && (join > 1 || *playDuration > 0) {
			key := s.names[(browser+join-1)%2] + " " + figure
			s.figures[key] = append(s.figures[key], value)
		}
	}
	if testing.Verbose() && join > 0 {
		fmt.Println(s.names[(browser+join-1)%2], "sequence/level@ms:Mbit/s", query.Get("trace"))
	}
	nextURL := fmt.Sprintf("http://127.%d.%d.1:8000/?browser=%[1]d&join=%[3]d", browser, (join+1)%256, join+1)
	fmt.Fprintf(writer, browserPage, nextURL, playDuration.Milliseconds(), s.joinURLs[(browser+join)%2])
}

func (s *pageServer) printFigures() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range s.names {
		starts := slices.Sorted(slices.Values(s.figures[name+" start"]))
		computeMean := func(figure string) (mean float64) {
			for _, value := range s.figures[name+" "+figure] {
				mean += value / float64(len(starts))
			}
			return mean
		}
		if len(starts) > 0 {
			fmt.Printf("%-8s %d joins: first frame p50 %.0f ms, p95 %.0f ms, mean %.0f ms; played %.2f Mbit/s, frozen %.0f ms per join\n", name, len(starts),
				starts[len(starts)/2], starts[len(starts)*95/100], computeMean("start"), computeMean("bitrate")/1e6, computeMean("frozen"))
		}
	}
}
