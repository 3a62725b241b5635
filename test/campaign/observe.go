package campaign

import (
	"context"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
	"github.com/bolero-sports/spillway/test/campaign/workload"
)

// observedSurgeDuration is the length of a surge in Observe, and of the pause between two.
const observedSurgeDuration = 10 * time.Second

// ObserveOptions configures Observe.
type ObserveOptions struct {
	Executable, ConfigPath string
	// EventsPath is the --events file of a publisher of the channels final and studio, with 2 s segments.
	EventsPath string
	Seed       uint64
	Duration   time.Duration
}

// Observe records an audience with repeated surges on a running deployment, whose faults someone else
// injects. It then waits until every node is ready, and reads back the replay window.
func Observe(ctx context.Context, options ObserveOptions) (*record.Record, error) {
	run := &record.Record{SegmentDuration: segmentDuration}
	recorder := record.NewRecorder(run)
	clients, err := workload.New(options.Executable, options.ConfigPath, recorder)
	if err != nil {
		return run, err
	}
	stopProbes := startTasks(ctx, clients.ProbeScheduler, func(ctx context.Context) { clients.FollowUploads(ctx, options.EventsPath) })
	defer stopProbes()
	viewers := &audience{workload: clients, recorder: recorder, channels: syntheticChannels, maxReplayAge: run.Retention / 2}
	stopAudience := startTasks(ctx, func(ctx context.Context) { viewers.runSteady(ctx, options.Seed) })
	defer stopAudience()
	for random := newRandom(options.Seed); recorder.GetTime() < options.Duration && workload.Sleep(ctx, observedSurgeDuration); {
		surgeContext, cancel := context.WithTimeout(ctx, observedSurgeDuration)
		viewers.runSurge(surgeContext, fittingSurge, random.Uint64())
		cancel()
	}
	if err := clients.WaitUntilReady(recoveryTimeout); err != nil {
		return run, err
	}
	clients.ReadBack(ctx)
	return run, nil
}
