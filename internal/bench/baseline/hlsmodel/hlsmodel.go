// Package hlsmodel compares the benchmark's HLS viewer with hls.js in Chromium, on the same cluster and links.
package hlsmodel

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// concurrentViewerCount viewers make one round. Its figures are their means.
	concurrentViewerCount = 4
	// A viewer's edge goes silent silenceDelay after the join, plus up to one segment duration.
	silenceDelay    = 6 * time.Second
	segmentDuration = 2 * time.Second
	// freezeWatchDuration outlasts two timeouts of hls.js after the edge goes silent.
	freezeWatchDuration = 40 * time.Second
	linkBandwidth       = 20e6
	linkQueueDepth      = 100 * time.Millisecond
)

// Options configures Run.
type Options struct {
	// LibraryPath is the file hls.min.js.
	LibraryPath string
	RoundCount  int
	RTT         time.Duration
	Loss        float64
	// MeasuresFreeze drops all packets between each playing viewer and its edge.
	MeasuresFreeze bool
}

// observation is what one viewer measured.
type observation struct {
	// FirstSegmentMilliseconds ends with the first segment's last byte, and StartMilliseconds with the start of playback.
	FirstSegmentMilliseconds float64 `json:"firstSegmentMilliseconds"`
	StartMilliseconds        float64 `json:"startMilliseconds"`
	FrozenMilliseconds       float64 `json:"frozenMilliseconds"`
}

// playFunc runs one cold viewer on path, for watchDuration after its start of playback.
type playFunc func(ctx context.Context, path *path, watchDuration time.Duration) (observation, error)

// Run prints both players' figures. It needs ffmpeg, Chromium and what tcppath needs.
func Run(ctx context.Context, output io.Writer, options Options) (err error) {
	deployment, err := video.Start(ctx, video.Options{
		EdgeCount: 3, EdgeCapacity: 1e9, MaxViewers: 1000, Container: media.ContainerMPEGTS, LogOutput: io.Discard,
		Renditions: []media.Rendition{{Width: 256, Height: 144, Bitrate: 400e3}, {Width: 320, Height: 180, Bitrate: 1e6}, {Width: 448, Height: 252, Bitrate: 2.5e6}},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, deployment.Close()) }()
	browser, err := startPageServer(ctx, deployment, options.LibraryPath)
	if err != nil {
		return err
	}
	defer browser.server.Close()
	return testbed.Compare(ctx, output, options.RoundCount,
		newContender("hls.js", deployment, &options, browser.play), newContender("model", deployment, &options, newModel(deployment)))
}

// newContender gives the nth viewer of every contender the same link.
func newContender(name string, deployment *video.Deployment, options *Options, play playFunc) testbed.Contender {
	class := &netem.LinkClass{
		Bandwidth: netem.NewConstant(linkBandwidth), RTT: netem.NewConstant(options.RTT), Loss: netem.NewConstant(options.Loss), QueueDepth: linkQueueDepth,
	}
	var seed uint64
	return testbed.Contender{Name: name, Measure: func(ctx context.Context) (testbed.Figures, error) {
		var mutex sync.Mutex
		figures := testbed.Figures{}
		group, ctx := errgroup.WithContext(ctx)
		for index := range concurrentViewerCount {
			seed++
			viewerPath := newPath(deployment, class, seed)
			group.Go(func() error {
				observed, err := viewerPath.runViewer(ctx, index, options.MeasuresFreeze, play)
				mutex.Lock()
				defer mutex.Unlock()
				figures["first segment, ms"] += observed.FirstSegmentMilliseconds / concurrentViewerCount
				figures["start of playback, ms"] += observed.StartMilliseconds / concurrentViewerCount
				if options.MeasuresFreeze {
					figures["frozen, ms"] += observed.FrozenMilliseconds / concurrentViewerCount
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		return figures, nil
	}}
}
