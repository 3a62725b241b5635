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
	// One that uses its controls does so at intervals of up to maxOperationInterval.
	maxOperationInterval = 20 * time.Second
	// maxReadPause exceeds the four segments that a live stream keeps for a slow reader.
	maxReadPause = 14 * time.Second
)

// surgeViewerCounts add to the steady viewers, on edges with 180 slots in all.
var surgeViewerCounts = map[surge]int{fittingSurge: 60, highBitrateSurge: 70, overloadingSurge: 200}

// syntheticChannels lists a channel once for each share of the audience.
var syntheticChannels = []string{"final", "final", "final", "final", "studio"}

// browsers holds the option "transport" of each browser's player, and its link.
var browsers = []struct {
	transport string
	isLossy   bool
}{{record.TransportWebTransport, false}, {"auto", false}, {"auto", true}}

// listVideoChannels returns the channels that ffmpeg encodes.
func (o Options) listVideoChannels() map[string]workload.Container {
	channels := map[string]workload.Container{"video-ts": workload.MPEGTS, "video-fmp4": workload.FMP4}
	if o.WithAllHosts {
		channels[workload.TracksChannel] = workload.FMP4WithTracks
	}
	// The previous version refuses an encrypted stream.
	if o.WithAllHosts && o.PreviousExecutable == "" {
		channels[workload.EncryptedChannel] = workload.EncryptedMPEGTS
	}
	return channels
}

func (o Options) listChannels() []string {
	return append(slices.Sorted(maps.Keys(o.listVideoChannels())), syntheticChannels...)
}

// audience draws and runs viewers.
type audience struct {
	workload *workload.Workload
	recorder *record.Recorder
	channels []string
	// maxReplayAge leaves a replay time to survive a fault before its segments expire.
	maxReplayAge time.Duration
	lossyAddress netip.Addr
	withAllHosts bool
}

// drawViewer returns, of 20 viewers: 2 on HLS, 1 on the HTTPS tunnel, 3 in replay, 4 on a lossy link, and 10 others.
// Half of those that use the client package play parts. With service addresses, HLS players that keep their URLs replace a quarter of all.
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
	if a.withAllHosts {
		drawHost(random, &viewer)
	}
	if a.workload.FindServingEdge != nil && random.IntN(4) == 0 {
		return workload.Viewer{Channel: viewer.Channel, Transport: record.TransportHLS, Choice: viewer.Choice, KeepsURLs: true}
	}
	return viewer
}

// drawHost changes, of 8 viewers of the client package, 1 to the gateway and 1 to the mobile API, and 1 of 8 live ones on a clean
// link to Content Steering, as it does half of the HLS viewers. The backend places a third of those. Half of the remaining ones adjust their speed.
func drawHost(random *rand.Rand, viewer *workload.Viewer) {
	// The mobile API has no option for the transport or the source address.
	usesDefaults := viewer.Transport == "udp" && !viewer.LossyAddress.IsValid()
	switch draw := random.IntN(8); {
	case viewer.Transport == record.TransportHLS && draw < 4:
		return
	case viewer.Transport == record.TransportHLS, draw == 0 && usesDefaults && viewer.ReplayOffset == 0:
		viewer.Host, viewer.Transport = record.HostSteeredHLS, record.TransportHLS
		viewer.IsPlacedByBackend = random.IntN(3) == 0
	case draw == 1:
		viewer.Host = record.HostGateway
	case draw == 2 && usesDefaults:
		viewer.Host = record.HostMobile
	default:
		viewer.AdjustsSpeed = random.IntN(2) == 0
	}
	if drawTracks(random, viewer); viewer.Channel == workload.TracksChannel {
		viewer.MultiplexesAudio = viewer.Host == record.HostGateway || viewer.Host == record.HostMobile || viewer.Host == "" && random.IntN(2) == 0
	}
}

func drawTracks(random *rand.Rand, viewer *workload.Viewer) {
	if viewer.Audio, viewer.Subtitles = "", ""; viewer.Channel != workload.TracksChannel && viewer.Channel != workload.EncryptedChannel {
		return
	}
	if viewer.Audio = workload.Languages[random.IntN(len(workload.Languages))]; viewer.Host == "" && random.IntN(2) == 0 {
		viewer.Subtitles = workload.SubtitleLanguage
	}
}

// watchWithOperations seeks, changes the channel or the tracks, or reads slowly, until ctx ends. Each operation begins a session of the record.
func (a *audience) watchWithOperations(ctx context.Context, viewer workload.Viewer) {
	random := rand.New(rand.NewPCG(uint64(viewer.Choice), 0))
	viewer.Stream, viewer.MultiplexesAudio = new(workload.SharedStream), false
	defer viewer.Stream.Close()
	subject := a.newSubject()
	for ctx.Err() == nil {
		sessionContext, cancel := context.WithTimeout(ctx, drawDuration(random, 0, maxOperationInterval))
		subject.Watch(sessionContext, viewer)
		<-sessionContext.Done()
		cancel()
		switch draw, maxOffset := random.IntN(4), a.measureReplayWindow(viewer.Channel); {
		case draw == 0:
			viewer.Channel, viewer.ReplayOffset = a.channels[random.IntN(len(a.channels))], 0
		case draw == 1:
			viewer.ReplayOffset = 0
		case draw == 2 && maxOffset > minReplayOffset:
			viewer.ReplayOffset = drawDuration(random, minReplayOffset, maxOffset)
		}
		drawTracks(random, &viewer)
		if viewer.ReadPause = 0; random.IntN(5) == 0 {
			viewer.ReadPause = drawDuration(random, segmentDuration, maxReadPause)
		}
	}
}

// runBrowsers keeps one page for each of browsers on the video channels until ctx ends.
func (a *audience) runBrowsers(ctx context.Context, options Options) {
	if options.PlayerDirectory == "" {
		return
	}
	channels := slices.Sorted(maps.Keys(options.listVideoChannels()))
	var pages sync.WaitGroup
	for index, settings := range browsers {
		pages.Go(func() {
			browser, err := a.workload.StartBrowser(options.PlayerDirectory, settings.isLossy)
			if err != nil {
				a.recorder.AddFailure("start a browser: %v", err)
				return
			}
			defer browser.Close()
			a.repeatSessions(ctx, newRandom(options.Seed+uint64(index)), func(random *rand.Rand) workload.Viewer {
				viewer := workload.Viewer{Host: record.HostBrowser, Browser: browser, Transport: settings.transport, Choice: random.IntN(1 << 16)}
				if viewer.Channel = channels[random.IntN(len(channels))]; settings.isLossy {
					viewer.LossyAddress = a.lossyAddress
				}
				return viewer
			})
		})
	}
	pages.Wait()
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
	runViewers(steadyViewerCount, seed, func(random *rand.Rand) { a.repeatSessions(ctx, random, a.drawViewer) })
}

func (a *audience) repeatSessions(ctx context.Context, random *rand.Rand, drawViewer func(*rand.Rand) workload.Viewer) {
	for ctx.Err() == nil {
		sessionContext, cancel := context.WithTimeout(ctx, drawDuration(random, minSessionDuration, maxSessionDuration))
		if viewer := drawViewer(random); a.withAllHosts && viewer.Host == "" && viewer.Transport != record.TransportHLS && random.IntN(4) == 0 {
			a.watchWithOperations(sessionContext, viewer)
		} else {
			a.newSubject().Watch(sessionContext, viewer)
		}
		<-sessionContext.Done()
		cancel()
	}
}

// runSurge adds viewers within surgeDuration, who stay until ctx ends.
func (a *audience) runSurge(ctx context.Context, size surge, seed uint64) {
	viewers := *a
	if size == highBitrateSurge {
		viewers.channels = syntheticChannels
	}
	runViewers(surgeViewerCounts[size], seed, func(random *rand.Rand) {
		if workload.Sleep(ctx, drawDuration(random, 0, surgeDuration)) {
			a.newSubject().Watch(ctx, viewers.drawViewer(random))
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
