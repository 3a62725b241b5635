package video_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestFFmpegPlaysThroughTheDeathOfItsEdge(t *testing.T) {
	reserveCores(t)
	d := startDeployment(t, media.ContainerMPEGTS, 2, units.Gbps, 100)
	d.waitForLiveWindow()
	player, edgeIndex := d.startFFmpegPlayer()
	d.startFault(scenario.ActionKill, edgeIndex)
	testutil.ExpectFailure(t, "stock-player-stops-without-its-edge", `has shown no frame`, func() error { return player.checkFreezes(resumeLimit) })
}

func TestVLCAndGStreamerPlayThroughAnEncoderRestartInFMP4(t *testing.T) {
	reserveCores(t)
	c := startMatrixCase(t, matrixFault{}, media.ContainerFMP4, false)
	vlc, gstreamer := c.startPlayer(findStockPlayer("VLC"), c.JoinURL, nil), c.startPlayer(findStockPlayer("GStreamer"), c.JoinURL, nil)
	for _, player := range []*runningPlayer{vlc, gstreamer} {
		testutil.WaitUntil(t, player.name+" plays", func() bool { return player.getOutcome(time.Now()).startDelay > 0 })
	}
	time.Sleep(settlingTime)
	c.Encoder.Kill()
	c.startEncoder()
	gstreamerResult := make(chan error, 1)
	go func() { gstreamerResult <- gstreamer.checkFreezes(2*time.Second + resumeLimit) }()
	testutil.RequireSuccess(t, vlc.checkFreezes(2*time.Second+resumeLimit))
	testutil.RequireSuccess(t, <-gstreamerResult)
}

func TestStockPlayerJoinsDespiteAPausedSteeringNode(t *testing.T) {
	reserveCores(t)
	d := startDeployment(t, media.ContainerMPEGTS, 1, units.Gbps, 100)
	d.StartFault(&cluster.ActiveFault{Fault: scenario.Fault{Action: scenario.ActionPause}, Nodes: d.LocalNodes[len(d.LocalNodes)-len(d.Config.Regions[0].Steering):]})
	player := d.startPlayer(findStockPlayer("ffmpeg"), d.JoinURL, nil)
	testutil.ExpectFailure(t, "paused-steering-hangs-join", `has shown no frame`, func() error { return player.checkFreezes(resumeLimit) })
}

func findStockPlayer(name string) stockPlayer {
	players := listStockPlayers()
	return players[slices.IndexFunc(players, func(player stockPlayer) bool { return player.name == name })]
}

// startFFmpegPlayer returns once ffmpeg has shown a frame and requested a segment from an edge.
func (d *deployment) startFFmpegPlayer() (player *runningPlayer, edgeIndex int) {
	player = d.startPlayer(findStockPlayer("ffmpeg"), d.JoinURL, nil)
	testutil.WaitUntil(d.t, "ffmpeg plays from an edge", func() bool {
		player.mutex.Lock()
		defer player.mutex.Unlock()
		for index, edge := range d.Config.Regions[0].Edges {
			if slices.ContainsFunc(player.messages, func(line string) bool {
				return strings.Contains(line, edge.ViewerAddress+"/") && strings.Contains(line, ".ts")
			}) {
				edgeIndex = index
				return len(player.frameTimes) > 0
			}
		}
		return false
	})
	return player, edgeIndex
}

// checkFreezes returns an error as soon as a freeze exceeds limit, or nil after observationTime.
func (p *runningPlayer) checkFreezes(limit time.Duration) error {
	for startTime := time.Now(); time.Since(startTime) < observationTime; time.Sleep(100 * time.Millisecond) {
		if p.getOutcome(startTime).longestFreeze > limit {
			return fmt.Errorf("%s has shown no frame for %s, %s after the fault", p.name, limit, time.Since(startTime).Round(time.Second))
		}
	}
	return nil
}
