package campaign

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
	"github.com/bolero-sports/spillway/test/campaign/workload"
)

const (
	// upgradePlayTime is how long the HLS viewers play before an upgrade, and after it.
	upgradePlayTime = 25 * time.Second
	// upgradeViewerCount is the number of plain HTTP players.
	upgradeViewerCount = 24
)

// runUpgrade upgrades the deployment under HLS viewers that joined the previous version and never join again.
func (r *runner) runUpgrade(ctx context.Context) error {
	// The upgrade steps limit an encoder to the one audio track that the previous version carried.
	videoChannels := r.options.listVideoChannels()
	videoChannels[workload.TracksChannel] = workload.FMP4WithAudio
	stopEncoders := r.startEncoders(ctx, videoChannels)
	defer stopEncoders()
	if err := r.waitForRecovery(ctx); err != nil {
		return err
	}
	// A stock player needs three segments in its first playlist.
	workload.Sleep(ctx, 3*segmentDuration)
	stopViewers := startTasks(ctx, r.runUpgradeViewers, func(ctx context.Context) {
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
		stopViewers()
		stopEncoders()
		// The next recovery must not count the last segments of these encoders.
		workload.Sleep(ctx, settleTime)
	}
	return err
}

func (r *runner) runUpgradeViewers(ctx context.Context) {
	channels := r.options.listChannels()
	runViewers(upgradeViewerCount, r.options.Seed, func(random *rand.Rand) {
		r.workload.Watch(ctx, workload.Viewer{
			Channel: channels[random.IntN(len(channels))], Transport: record.TransportHLS, Choice: random.IntN(1 << 16), KeepsURLs: true,
		})
	})
}
