package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/usage"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var (
	pinnedViewerCount = flag.Int("pinned-viewers", 500, "viewers of each edge in BenchmarkCheckpointCost and BenchmarkEdgeRestart")
	pinnedBitrate     = flag.String("pinned-bitrate", "1Mbps", "the bitrate of those viewers")
	baselineEdge      = flag.String("baseline-edge", "", "another spillway executable, whose edge BenchmarkCheckpointCost measures too")
)

// pinnedAudience is viewers that never connect again. Each requests a playlist and a segment every 2 s, on a connection for each.
type pinnedAudience struct {
	segmentCount, failureCount atomic.Int64
	mutex                      sync.Mutex
	maxDelay                   time.Duration
}

// startBenchmarkDeployment runs only the first edge.
func startBenchmarkDeployment(b *testing.B) *testDeployment {
	d := initDeployment(b)
	d.replaceInConfig("log_level: debug", "log_level: info")
	d.replaceInConfig("capacity: 1Gbps", "capacity: 20Gbps")
	d.replaceInConfig("max_viewers: 1000", fmt.Sprint("max_viewers: ", 2**pinnedViewerCount))
	d.replaceInConfig("cpu_budget: true", "cpu_budget: false")
	d.cluster = d.startCommand("cluster", "origin", "shield", "steering", "edge-1", "--hang-timeout", "1s")
	d.requireCommand("status", "origin", "edge-1", "--wait", "1m")
	d.startCommand("publish", "--channel", testChannel, "--renditions", *pinnedBitrate, "--history", "6s")
	return d
}

func (d *testDeployment) startPinnedAudience(edgeName string) *pinnedAudience {
	audience, config := &pinnedAudience{}, d.newViewerTLSConfig()
	edge, _ := d.config.FindNode(edgeName)
	d.requireCommand("status", edgeName, "--wait", "1m")
	for _, directory := range d.joinPinnedPlayers(*pinnedViewerCount) {
		go func() {
			if audience.playSegments(d.t.Context(), edge.ViewerAddress, directory, config) != nil {
				audience.failureCount.Add(1)
			}
		}()
	}
	return audience
}

func (a *pinnedAudience) playSegments(ctx context.Context, address, directory string, config *tls.Config) error {
	const interval = 2 * time.Second
	time.Sleep(rand.N(2 * interval))
	var connections [2]*bufio.ReadWriter
	for index := range connections {
		connection, err := tls.Dial("tcp", address, config)
		if err != nil {
			return err
		}
		defer connection.Close()
		connections[index] = bufio.NewReadWriter(bufio.NewReader(connection), bufio.NewWriter(connection))
	}
	fetchFile := func(connection *bufio.ReadWriter, name string, output io.Writer) error {
		fmt.Fprintf(connection, pinnedRequestFormat, directory+name)
		_ = connection.Flush() // The read fails too.
		response, err := http.ReadResponse(connection.Reader, nil)
		if err == nil && response.StatusCode != http.StatusOK {
			return fmt.Errorf("status %s", response.Status)
		} else if err == nil {
			_, err = io.Copy(output, response.Body)
		}
		return err
	}
	for dueTime := time.Now(); wait.Sleep(ctx, time.Until(dueTime)) == nil; dueTime = dueTime.Add(interval) {
		var playlist strings.Builder
		if err := fetchFile(connections[0], "live.m3u8", &playlist); err != nil {
			return err
		}
		names := strings.Fields(playlist.String())
		if err := fetchFile(connections[1], names[len(names)-1], io.Discard); err != nil {
			return err
		}
		a.segmentCount.Add(1)
		a.mutex.Lock()
		a.maxDelay = max(a.maxDelay, time.Since(dueTime))
		a.mutex.Unlock()
	}
	return nil
}

// takeMaxDelay returns the longest time from a playlist's due time to the end of its segment, since the previous call.
func (a *pinnedAudience) takeMaxDelay() (delay time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delay, a.maxDelay = a.maxDelay, 0
	return delay
}

// BenchmarkCheckpointCost loads a supervised edge and one without checkpoints at the same time, and reports their CPU time per segment.
func BenchmarkCheckpointCost(b *testing.B) {
	d := startBenchmarkDeployment(b)
	processIDs := map[string]int{"edge-1": d.listProcessIDs("edge-1")[0], "edge-2": d.startCommand("edge", "--name", "edge-2").GetID()}
	if *baselineEdge != "" {
		command := d.newCommand("edge", "--name", "edge-3")
		command.Path = *baselineEdge
		baseline := testutil.RequireValue(process.Start(command))
		defer baseline.Kill()
		processIDs["edge-3"] = baseline.GetID()
	}
	audiences := map[string]*pinnedAudience{}
	for name := range processIDs {
		audiences[name] = d.startPinnedAudience(name)
	}
	time.Sleep(8 * time.Second)
	var measurements sync.WaitGroup
	for name, unit := range map[string]string{"edge-1": "supervised", "edge-2": "alone", "edge-3": "baseline"} {
		if audience := audiences[name]; audience != nil {
			measurements.Go(func() {
				startTime, startCount := testutil.RequireValue(usage.GetCPUTime(processIDs[name])), audience.segmentCount.Load()
				time.Sleep(20 * time.Second)
				elapsed := testutil.RequireValue(usage.GetCPUTime(processIDs[name])) - startTime
				b.Logf("%s: %v per segment, %d failed viewers", unit, elapsed/time.Duration(audience.segmentCount.Load()-startCount), audience.failureCount.Load())
			})
		}
	}
	measurements.Wait()
}

// BenchmarkEdgeRestart reports the slowest segment and the failed viewers at each fault of a loaded edge.
func BenchmarkEdgeRestart(b *testing.B) {
	d := startBenchmarkDeployment(b)
	audience := d.startPinnedAudience("edge-1")
	time.Sleep(8 * time.Second)
	for index, fault := range []string{"none", "crash", "hang", "restart"} {
		audience.takeMaxDelay()
		switch fault {
		case "crash":
			d.signalWhenReady("edge-1", index-1, syscall.SIGKILL)
		case "hang":
			d.signalWhenReady("edge-1", index-1, syscall.SIGSTOP)
		case "restart":
			d.requireCommand("restart", "edge-1", "--pause", "0s")
		}
		time.Sleep(12 * time.Second)
		b.Logf("%s: the slowest segment took %v, and %d viewers have failed", fault, audience.takeMaxDelay().Round(time.Millisecond), audience.failureCount.Load())
	}
}
