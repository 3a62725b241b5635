// Players measures real players behind an emulated link: stock players with and without the gateway, and the
// player page. It needs root, ffmpeg, Chromium, `npm ci && npm run build` and a release build. Run it from the repository's root:
//
//	go build -tags release ./cmd/spillway && go run ./test/players -rtt 60ms -loss 0.05
package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/bolero-sports/spillway/internal/bench/baseline/lossylinks"
	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

// trialVariable holds a trial for the process that runs it in the client namespace.
const trialVariable = "SPILLWAY_PLAYER_TRIAL"

const (
	edgeCount = 2
	// firstVisitDuration lets the page find that its link is lossy, and download the viewer.
	firstVisitDuration = 14 * time.Second
)

// renditions are small pictures that are padded to the bitrates of a broadcast. The height identifies the rendition.
var renditions = []media.Rendition{
	{Width: 128, Height: 72, Bitrate: 300_000}, {Width: 192, Height: 108, Bitrate: 900_000}, {Width: 256, Height: 144, Bitrate: 2_400_000},
	{Width: 320, Height: 180, Bitrate: 4_800_000}, {Width: 448, Height: 252, Bitrate: 7_700_000},
}

var (
	executable    = flag.String("executable", "./spillway", "the release build that runs the nodes")
	contenders    = flag.String("players", "hls.js,hls.js+gateway,shaka,shaka+gateway,ffmpeg,ffmpeg+gateway,page,page+udp", "the players, which take turns; client is the package with Parts, and has only joins")
	roundTrip     = flag.Duration("rtt", 60*time.Millisecond, "the link's round-trip time")
	loss          = flag.Float64("loss", 0.05, "the share of packets that the link loses in each direction")
	burstLoss     = flag.Float64("burst-loss", 0, "the share of time in which the link loses every packet, in bursts of 50 ms on average")
	bandwidth     = flag.Float64("bandwidth", 12e6, "the link's rate in bit/s")
	joinCount     = flag.Int("joins", 10, "the number of joins of each player")
	playDuration  = flag.Duration("play", time.Minute, "the duration of one long playback of each player; 0 omits it")
	viewerCount   = flag.Int("viewers", 1, "the number of players that share the link in the long playback")
	failsEdge     = flag.Bool("fail-edge", false, "pause the player's edge in the middle of the long playback")
	isFirstVisit  = flag.Bool("first-visit", false, "give the page an empty browser profile for each visit")
	usesFragments = flag.Bool("fmp4", false, "use fMP4 instead of MPEG-TS")
	method        = flag.String("broadcast", "", "push two languages and subtitles as tracks, with this encryption: clear, aes-128, sample-aes, cenc or cbcs")
	audio         = flag.String("audio", "", "the language that the client, the gateway and the page select: en or es")
	subtitles     = flag.String("subtitles", "", "the subtitles that they select: en")
	seed          = flag.Uint64("seed", 1, "the seed of the link's losses")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	var err error
	if encodedTrial, isClient := os.LookupEnv(trialVariable); isClient {
		err = runTrial(ctx, encodedTrial)
	} else if err = checkPrograms(); err == nil {
		err = testbed.RunInServerNamespace(ctx, os.Stdout, func(pair testbed.Pair) error { return comparePlayers(ctx, &pair) })
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// checkPrograms names a missing program, which would otherwise fail every trial by a timeout.
func checkPrograms() error {
	if _, err := exec.LookPath(browserProgram); err != nil && regexp.MustCompile(`hls\.js|shaka|page`).MatchString(*contenders) {
		return fmt.Errorf("the players %s need Debian's package %s: %w", *contenders, browserProgram, err)
	}
	return nil
}

// benchmark is the state of the process inside the server namespace.
type benchmark struct {
	*video.Deployment
	pair     *testbed.Pair
	template trial
}

func comparePlayers(ctx context.Context, pair *testbed.Pair) (err error) {
	b := &benchmark{pair: pair}
	if b.Deployment, err = video.Start(ctx, video.Options{
		Cluster:   cluster.Options{Executable: *executable, Hosts: []netip.Addr{pair.Server.Address}},
		EdgeCount: edgeCount, EdgeCapacity: units.Gbps, MaxViewers: 1000, Renditions: renditions, HasConstantBitrate: true,
		Container: map[bool]media.Container{false: media.ContainerMPEGTS, true: media.ContainerFMP4}[*usesFragments], OmitsEncoder: *method != "",
	}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.Close()) }()
	if *method != "" {
		stopBroadcast, err := b.startBroadcast(ctx)
		defer stopBroadcast()
		if err != nil {
			return err
		}
	}
	stopLink, err := lossylinks.StartLink(pair, *bandwidth, *roundTrip, *loss, *burstLoss, *seed)
	if err != nil {
		return err
	}
	defer stopLink()
	if err := b.prepareTemplate(ctx); err != nil {
		return err
	}
	players := strings.Split(*contenders, ",")
	for _, player := range players {
		if strings.HasPrefix(player, "page") && !*isFirstVisit {
			b.visitPage(player)
		}
		if *playDuration > 0 {
			b.reportPlayback(player)
		}
	}
	b.reportJoins(players)
	return ctx.Err()
}

func (b *benchmark) prepareTemplate(ctx context.Context) error {
	pageURL, err := url.Parse(b.PageURL)
	if err != nil {
		return err
	}
	b.template = trial{JoinURL: b.JoinURL, PageURL: b.PageURL + "&audio=" + *audio + "&subtitles=" + *subtitles, Steering: pageURL.Host, Audio: *audio, Subtitles: *subtitles}
	if b.template.KeyDigest, err = browsertest.FetchKeyDigest(pageURL.Host); err != nil {
		return err
	}
	entries, err := b.ListSavedEntries(ctx)
	if err != nil {
		return err
	}
	newest := entries[len(entries)-1]
	b.template.Bitrates = map[int]float64{}
	for index, rendition := range renditions {
		b.template.Bitrates[rendition.Height] = 8 * float64(newest.Renditions[index].Length) / newest.Duration.Seconds()
	}
	fmt.Printf("%s, %.0f%% loss; renditions in bit/s: %.0f\n", *roundTrip, 100**loss, slices.Sorted(maps.Values(b.template.Bitrates)))
	b.template.Token, err = b.MintToken(auth.AudienceUDP, video.Channel)
	return err
}

// startTrial runs a player in the client namespace, and returns its result.
func (b *benchmark) startTrial(player string, viewerIndex int, duration time.Duration) (outcome result) {
	next := b.template
	next.Player, next.Duration = player, duration
	if strings.HasPrefix(player, "page") && !*isFirstVisit {
		next.ProfileDirectory = fmt.Sprintf("%s/profile-%s-%d", b.GetDirectory(), player, viewerIndex)
	}
	encodedTrial, _ := json.Marshal(next) // It has only strings and numbers.
	self, _ := os.Executable()
	command := b.pair.Client.NewCommand(self)
	command.Env, command.Stderr = append(os.Environ(), trialVariable+"="+string(encodedTrial)), os.Stderr
	output, err := command.StdoutPipe()
	if err != nil || command.Start() != nil {
		return result{Error: "the trial did not start"}
	}
	// The trial prints its edge in the middle of a playback, and its result at the end.
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if address, err := netip.ParseAddrPort(lines.Text()); err != nil {
			_ = json.Unmarshal(lines.Bytes(), &outcome) // Without a result, the trial counts as failed.
		} else if *failsEdge && duration == *playDuration {
			fault := &cluster.ActiveFault{Fault: scenario.Fault{Action: scenario.ActionPause}, Nodes: []int{slices.Index(b.ViewerAddresses, address)}}
			b.StartFault(fault)
			defer func() { _ = b.EndFault(fault) }() // A paused process always continues.
		}
	}
	if err := command.Wait(); err != nil {
		outcome.Error = err.Error()
	}
	return outcome
}

func (b *benchmark) getEdgeCPUSeconds() (seconds float64) {
	for edge := range edgeCount {
		seconds += getCPUSeconds(procfs.NewProc(b.GetProcessID(edge)))
	}
	return seconds
}

// visitPage fills the browser's profiles, so that the measured visits are repeat visits.
func (b *benchmark) visitPage(player string) {
	var visits sync.WaitGroup
	for index := range *viewerCount {
		visits.Go(func() { b.startTrial(player, index, firstVisitDuration) })
	}
	visits.Wait()
}

// reportPlayback measures the edges during the second half, when every player has reached its rendition.
func (b *benchmark) reportPlayback(player string) {
	results := make([]result, *viewerCount)
	var trials sync.WaitGroup
	for index := range results {
		trials.Go(func() { results[index] = b.startTrial(player, index, *playDuration) })
	}
	time.Sleep(*playDuration / 2)
	edgeSeconds := b.getEdgeCPUSeconds()
	time.Sleep(*playDuration / 2)
	edgeShare := (b.getEdgeCPUSeconds() - edgeSeconds) / (*playDuration / 2).Seconds()
	trials.Wait()
	for _, r := range results {
		fmt.Printf("%-15s %.2f Mbit/s, %d stalls of %.1f s, added lag %s, player CPU %.0f%%, CPU of the edges %.1f%% %s\n",
			player, r.Bitrate/1e6, r.StallCount, r.StallSeconds, r.AddedLag, 100*r.CPUShare, 100*edgeShare, r.Error)
	}
}

func (b *benchmark) reportJoins(players []string) {
	times, licenceTimes := map[string][]int{}, map[string][]int{}
	for range *joinCount {
		for _, player := range players {
			outcome := b.startTrial(player, 0, 0)
			times[player] = append(times[player], int(cmp.Or(outcome.FirstFrame, firstFrameTimeout).Milliseconds()))
			if outcome.LicenceTime > 0 {
				licenceTimes[player] = append(licenceTimes[player], int(outcome.LicenceTime.Milliseconds()))
			}
		}
	}
	for _, player := range players {
		printTimes(player, "first frame", times[player])
		printTimes(player, "first keys", licenceTimes[player])
	}
}

func printTimes(player, name string, milliseconds []int) {
	if sorted := slices.Sorted(slices.Values(milliseconds)); len(sorted) > 0 {
		fmt.Printf("%-15s %s: median %d ms, p90 %d ms, p99 %d ms of %v\n", player, name, sorted[len(sorted)/2], sorted[len(sorted)*9/10], sorted[len(sorted)*99/100], sorted)
	}
}
