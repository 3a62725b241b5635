package campaign

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
	"github.com/bolero-sports/spillway/test/campaign/workload"
)

const (
	steadyViewerCount = 40
	// A steady viewer is replaced after a session of this length.
	minSessionDuration = 5 * time.Second
	maxSessionDuration = 2 * time.Minute
	minReplayOffset    = 8 * time.Second
)

// surgeViewerCounts add to the steady viewers, on edges with 180 slots in all.
var surgeViewerCounts = map[surge]int{fittingSurge: 60, overloadingSurge: 200}

// videoChannels are encoded by ffmpeg.
var videoChannels = map[string]workload.Container{"video-ts": workload.MPEGTS, "video-fmp4": workload.FMP4}

// A channel is listed once for each share of the audience.
var (
	syntheticChannels = []string{"final", "final", "final", "final", "studio"}
	allChannels       = append(slices.Sorted(maps.Keys(videoChannels)), syntheticChannels...)
)

// audience draws and runs viewers.
type audience struct {
	workload *workload.Workload
	recorder *record.Recorder
	channels []string
	// maxReplayAge leaves a replay time to survive a fault before its segments expire.
	maxReplayAge time.Duration
	lossyAddress netip.Addr
}

// drawViewer returns, of 20 viewers: 2 on HLS, 1 on the HTTPS tunnel, 3 in replay, 4 on a lossy link, and 10 others.
// Half of those that use the client package play parts.
func (a *audience) drawViewer(random *rand.Rand) workload.Viewer {
	viewer := workload.Viewer{Channel: a.channels[random.IntN(len(a.channels))], Transport: "udp", Choice: random.IntN(1 << 16)}
	viewer.PlaysParts = viewer.Choice >= 1<<15
	maxOffset := a.measureReplayWindow(viewer.Channel)
	switch draw := random.IntN(20); {
	case draw < 2:
		viewer.Transport = record.TransportHLS
	case draw < 3:
		viewer.Transport = "https"
	case draw < 6 && maxOffset > minReplayOffset:
		viewer.ReplayOffset = drawDuration(random, minReplayOffset, maxOffset)
	case draw < 10:
		viewer.LossyAddress = a.lossyAddress
	}
	return viewer
}

// measureReplayWindow returns the duration of the media that channel has saved within maxReplayAge. An outage shortens it.
func (a *audience) measureReplayWindow(channel string) time.Duration {
	sequences := map[uint64]bool{}
	for _, upload := range a.workload.ListAcknowledged(a.recorder.GetTime() - a.maxReplayAge) {
		if upload.Channel == channel {
			sequences[upload.Sequence] = true
		}
	}
	// An edge with a stale timeline counts from an older live point.
	return time.Duration(len(sequences))*segmentDuration - minReplayOffset
}

// runSteady keeps steadyViewerCount viewers joining and leaving until ctx ends.
func (a *audience) runSteady(ctx context.Context, seed uint64) {
	runViewers(steadyViewerCount, seed, func(random *rand.Rand) {
		for ctx.Err() == nil {
			sessionContext, cancel := context.WithTimeout(ctx, drawDuration(random, minSessionDuration, maxSessionDuration))
			a.workload.Watch(sessionContext, a.drawViewer(random))
			<-sessionContext.Done()
			cancel()
		}
	})
}

// runSurge adds viewers within surgeDuration, who stay until ctx ends.
func (a *audience) runSurge(ctx context.Context, size surge, seed uint64) {
	runViewers(surgeViewerCounts[size], seed, func(random *rand.Rand) {
		if workload.Sleep(ctx, drawDuration(random, 0, surgeDuration)) {
			a.workload.Watch(ctx, a.drawViewer(random))
		}
	})
}

func runViewers(viewerCount int, seed uint64, runViewer func(*rand.Rand)) {
	var viewers sync.WaitGroup
	for index := range viewerCount {
		viewers.Go(func() { runViewer(rand.New(rand.NewPCG(seed, uint64(index)+1))) })
	}
	viewers.Wait()
}
