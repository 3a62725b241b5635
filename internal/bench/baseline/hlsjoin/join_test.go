// Package hlsjoin measures cold HLS joins on a cluster and on nginx, side by side over emulated links.
package hlsjoin

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/tcppath"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var (
	executablePath = flag.String("spillway", "", "the absolute path of the spillway program")
	serverList     = flag.String("servers", "spillway+tune,router,router+tune", "spillway, backend, nginx, or router, which redirects to nginx; each with +tune for the kernel settings of spillway tune, and with any ?query")
	playerList     = flag.String("players", "specification,hls.js", "in Chromium hls.js, hls.js+preconnect, shaka and chromium; ffmpeg; or the models browser, specification, media3 and unsteered")
	linkName       = flag.String("link", "lossy", "a key of linkClasses")
	duration       = flag.Duration("duration", time.Minute, "the time in which joins begin")
	joinRate       = flag.Float64("rate", 20, "joins per second of each model on each server")
	instanceCount  = flag.Int("instances", 3, "concurrent real players of each kind on each server")
	playDuration   = flag.Duration("play", 0, "how long each join plays")
	loadRate       = flag.Float64("load", 0, "further joins per second on the steering node, over loopback")
	threadCount    = flag.String("threads", "", "GOMAXPROCS of each node. By default, a steering node has 2.")
	segmentType    = flag.String("container", "mpegts", "mpegts, fmp4 for hls.js, or without nginx: chunks for hls.js, and synthetic for the models")
	usesRSA        = flag.Bool("rsa", false, "give all servers an RSA certificate instead of an ECDSA one")
	isEncrypted    = flag.Bool("encrypt", false, "encrypt with AES-128. The key's request is not delayed.")
)

const (
	isolatedVariable = "SPILLWAY_TEST_IS_ISOLATED"
	// joinTimeout is the start time that a join which has not played counts with.
	joinTimeout = 10 * time.Second
)

// observation is the result of one join. Times are in milliseconds, and Bitrate is the mean in bit/s.
type observation struct {
	Start, Frozen, Bitrate float64
	Trace                  string
}

// cell is one kind of player on one server.
type cell struct {
	player, server string
	getJoinURL     func() string

	mutex        sync.Mutex
	observations []observation
}

// BenchmarkJoin plays a channel with five renditions and two audio tracks. It needs ffmpeg, and for its defaults nginx, Chromium and `npm ci`.
func BenchmarkJoin(b *testing.B) {
	if *executablePath == "" {
		b.Skip("-spillway must name the program")
	}
	if os.Getenv(isolatedVariable) == "" {
		command := exec.Command(os.Args[0], os.Args[1:]...)
		command.Env, command.Stdout, command.Stderr = append(os.Environ(), isolatedVariable+"=1"), os.Stdout, os.Stderr
		tcppath.IsolateCommand(command)
		testutil.RequireSuccess(b, command.Run())
		return
	}
	testutil.RequireSuccess(b, tcppath.StartLoopback())
	setKernelParameter(b, "tcp_no_metrics_save", "1")
	servers, pages := startServers(b), startPageServer(b)
	ctx, cancel := context.WithTimeout(b.Context(), *duration)
	defer cancel()
	var cells []*cell
	var players sync.WaitGroup
	for player := range strings.SplitSeq(*playerList, ",") {
		for server := range strings.SplitSeq(*serverList, ",") {
			c := &cell{player: player, server: server, getJoinURL: func() string { return servers.getJoinURL(server) }}
			if cells = append(cells, c); player == "browser" || slices.Contains(scenario.PlatformKindNames[:], player) {
				n := newNetwork(b, server)
				players.Go(func() { c.runModel(ctx, n) })
				continue
			}
			for range *instanceCount {
				if n := newNetwork(b, server); player == "ffmpeg" {
					players.Go(func() { c.runFFmpeg(ctx, n) })
				} else {
					players.Go(func() { pages.runBrowser(ctx, b, c, n) })
				}
			}
		}
	}
	if *loadRate > 0 {
		servers.generateLoad(ctx)
	}
	players.Wait()
	for _, c := range cells {
		c.printFigures()
	}
}

// setKernelParameter affects only the calling thread's network namespace.
func setKernelParameter(b *testing.B, name, value string) {
	testutil.RequireSuccess(b, os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0))
}

func (c *cell) addObservation(observed observation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.observations = append(c.observations, observed); testing.Verbose() {
		fmt.Printf("%s %s %+v\n", c.player, c.server, observed)
	}
}

func (c *cell) printFigures() {
	var starts []float64
	var frozen, frozenShare, bitrate float64
	weight := 1 / float64(len(c.observations))
	for _, observed := range c.observations {
		if starts, frozen, bitrate = append(starts, observed.Start), frozen+weight*observed.Frozen, bitrate+weight*observed.Bitrate; observed.Frozen > 0 {
			frozenShare += weight
		}
	}
	slices.Sort(starts)
	fmt.Printf("%-13s %-16s %5d joins, start in ms:", c.player, c.server, len(starts))
	for _, percent := range []int{50, 80, 90, 99, 100} {
		if len(starts) > 0 {
			fmt.Printf(" p%d %4.0f", percent, starts[(len(starts)-1)*percent/100])
		}
	}
	if *playDuration > 0 {
		fmt.Printf("; played %.2f Mbit/s; %.1f%% froze, %.1f ms per join", bitrate/1e6, 100*frozenShare, frozen)
	}
	fmt.Println()
}
