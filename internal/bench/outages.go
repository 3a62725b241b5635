package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

const (
	heartbeatInterval = 50 * time.Millisecond
	// outageSilence is below the time after which a viewer leaves a silent edge,
	// so the checker learns of an outage before it sees the viewers move.
	outageSilence = 350 * time.Millisecond
)

// ExternalOutage announces that something other than bench will destroy or cut off a machine.
// Machines with viewers find the start of the outage from its heartbeats.
type ExternalOutage struct {
	MachineIndex int
	// Duration is 0 for a machine that does not return.
	Duration time.Duration
}

func (r *run) sendHeartbeats(ctx context.Context) error {
	defer r.heartbeats.Close()
	if !slices.ContainsFunc(r.ExternalOutages, func(outage ExternalOutage) bool { return outage.MachineIndex == r.Cluster.MachineIndex }) {
		return nil
	}
	for r.getTime() < r.Scenario.Duration {
		r.heartbeats.Append(struct{}{})
		if err := r.sleepUntil(ctx, r.getTime()+heartbeatInterval); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) watchExternalOutages(ctx context.Context) error {
	if !slices.Contains(r.cluster.Layout.ListViewerMachines(scenario.Any), r.Cluster.MachineIndex) {
		return nil
	}
	if err := r.sleepUntil(ctx, scenario.InitialJoinEnd); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, r.start.Add(r.Scenario.Duration))
	defer cancel()
	var group sync.WaitGroup
	for _, outage := range r.ExternalOutages {
		group.Go(func() { r.watchExternalOutage(ctx, outage) })
	}
	group.Wait()
	return nil
}

// watchExternalOutage records the outage as a kill or a pause, neither of which the generator emulates.
func (r *run) watchExternalOutage(ctx context.Context, outage ExternalOutage) {
	watchCtx, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	silence := time.AfterFunc(-scenario.InitialJoinEnd, stopWatching)
	defer silence.Stop()
	lastHeartbeatTime := r.getTime()
	err := followLog(watchCtx, r, outage.MachineIndex, heartbeatLogName, &r.heartbeats, func(struct{}) {
		lastHeartbeatTime = r.getTime()
		silence.Reset(outageSilence)
	})
	if err == nil || ctx.Err() != nil {
		r.invalidateRun("the announced outage of machine %d did not happen", outage.MachineIndex)
		return
	}
	fault := scenario.Fault{At: lastHeartbeatTime, Action: scenario.ActionKill, Duration: outage.Duration, Region: scenario.Any}
	if outage.Duration > 0 {
		fault.Action = scenario.ActionPause
	}
	r.generator.RecordFault(fault, r.cluster.Layout.ListNodes(outage.MachineIndex))
	description := fmt.Sprintf("machine %d went silent at %v", outage.MachineIndex, lastHeartbeatTime.Round(time.Millisecond))
	r.Observer.HandleStep(description)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.partial.Outages = append(r.partial.Outages, ObservedOutage{MachineIndex: outage.MachineIndex, StartSeconds: lastHeartbeatTime.Seconds()})
}
