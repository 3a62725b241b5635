package campaign

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
	"github.com/bolero-sports/spillway/test/campaign/workload"
)

const (
	// upgradePlayTime is how long the viewers play before an upgrade, and after it.
	upgradePlayTime = 25 * time.Second
	// upgradeViewerCount is the number of plain HTTP players, and of native clients of the previous version.
	upgradeViewerCount = 24
)

// runUpgrade upgrades the deployment under viewers that joined the previous version and never join again.
func (r *runner) runUpgrade(ctx context.Context) error {
	videoChannels := r.options.listVideoChannels()
	if err := r.waitForRecovery(ctx); err != nil {
		return err
	}
	// A stock player needs three segments in its first playlist.
	workload.Sleep(ctx, 3*segmentDuration)
	stopViewers := startTasks(ctx, r.runUpgradeViewers, r.runPreviousClients, func(ctx context.Context) {
		if err := r.workload.PlayStock(ctx, r.options.PlayerDirectory, slices.Sorted(maps.Keys(videoChannels))); err != nil {
			r.recorder.AddFailure("start the stock players: %v", err)
		}
	})
	defer stopViewers()
	workload.Sleep(ctx, upgradePlayTime)

	period := record.Interval{Start: r.recorder.GetTime()}
	stopTime, err := r.sandbox.Upgrade()
	if err == nil {
		err = r.waitForRecovery(ctx)
	}
	period.End = r.recorder.GetTime()
	r.options.Log("%.1fs: the upgrade took %.1fs", period.End.Seconds(), (period.End - period.Start).Seconds())
	r.recorder.Update(func(run *record.Record) {
		for _, node := range r.sandbox.ListNodes() {
			run.Faults = append(run.Faults, record.Fault{
				Interval: period, Applied: record.Interval{Start: stopTime, End: stopTime}, Kind: record.FaultUpgrade, Node: node.Name, Role: node.Role, Region: node.Region,
			})
		}
	})
	if err == nil {
		r.auditContent(ctx)
		workload.Sleep(ctx, upgradePlayTime)
	}
	return err
}

// restartEncoders follows runUpgrade, and adds the channels that the previous version lacked. The pause becomes filler, so it is recorded as a fault.
func (r *runner) restartEncoders(ctx context.Context) {
	publisher, stopTime := r.sandbox.ListNodes(record.RolePublisher)[0], r.recorder.GetTime()
	r.stopEncoders()
	// The recovery must not count the last segments of the stopped encoders.
	workload.Sleep(ctx, settleTime)
	r.startEncoders(ctx)
	pause := record.Interval{Start: stopTime, End: r.recorder.GetTime()}
	r.recorder.Update(func(run *record.Record) {
		run.Faults = append(run.Faults, record.Fault{Interval: pause, Applied: pause, Kind: record.FaultEncoderEnd, Node: publisher.Name, Role: publisher.Role})
	})
}

func (r *runner) runUpgradeViewers(ctx context.Context) {
	channels := r.options.listChannels()
	runViewers(upgradeViewerCount, r.options.Seed, func(random *rand.Rand) {
		r.workload.Watch(ctx, workload.Viewer{
			Channel: channels[random.IntN(len(channels))], Transport: record.TransportHLS, Choice: random.IntN(1 << 16), KeepsURLs: true,
		})
	})
}

// runPreviousClients plays each channel on both transports.
func (r *runner) runPreviousClients(ctx context.Context) {
	var clients sync.WaitGroup
	channels := r.options.listChannels()
	for index := range upgradeViewerCount {
		viewer := workload.Viewer{Host: record.HostWatch, Executable: r.options.PreviousExecutable, Channel: channels[index%len(channels)], Transport: "udp"}
		if index < len(channels) {
			viewer.Transport = "https"
		}
		if viewer.Channel == workload.TracksChannel {
			viewer.Audio, viewer.MultiplexesAudio = workload.Languages[index/len(channels)%len(workload.Languages)], true
		}
		clients.Go(func() { r.workload.Watch(ctx, viewer) })
	}
	clients.Wait()
}
