package campaign

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
	"github.com/bolero-sports/spillway/test/campaign/sandbox"
	"github.com/bolero-sports/spillway/test/campaign/workload"
)

const (
	segmentDuration = 2 * time.Second
	// recoveryTimeout is long, so that only a deployment that is stuck exceeds it.
	recoveryTimeout = 90 * time.Second
	// settleTime separates the effects of two rounds, and ages the backup that an old disk restores.
	settleTime = 4 * time.Second
	// hlsReleaseTime is how long an edge keeps the slot of an HLS viewer who has left.
	hlsReleaseTime = 4 * segmentDuration
)

// Options configures Run.
type Options struct {
	sandbox.Options
	Seed uint64
	// The run ends after the first round that reaches both MinFaultCount and MinDuration.
	MinFaultCount int
	MinDuration   time.Duration
	// RoundGroup, if set, limits the plan to one of roundGroups.
	RoundGroup string
	// WithAllHosts adds the gateway, the mobile API, Content Steering, alternate audio and changed playback speed to the audience.
	WithAllHosts bool
	// PlayerDirectory, if set, adds three browsers. It is a repository root in which `npm ci && npm run build` has run.
	PlayerDirectory string
	// KeepFirstNodes never restarts the first process of each role, so that a leak would accumulate in it.
	KeepFirstNodes bool
	// RecordPath receives the record so far about once a minute, between two rounds. It lacks the sessions that have not ended.
	RecordPath string
	Log        func(format string, arguments ...any)
}

type runner struct {
	options  Options
	recorder *record.Recorder
	sandbox  *sandbox.Sandbox
	workload *workload.Workload
	audience *audience
	// stopEncoders is set by startEncoders.
	stopEncoders func()
}

// Run performs a campaign inside the namespaces of sandbox.NewIsolatedCommand. An error means that
// the campaign could not continue; the record then covers the time before it.
func Run(ctx context.Context, options Options) (run *record.Record, err error) {
	run = &record.Record{SegmentDuration: segmentDuration, EgressSamples: map[string][]record.EgressSample{}, EdgeRegions: map[string]string{}}
	plan, err := newPlanner(options.Seed, options.IsLongForm, options.HasServiceAddresses, options.RoundGroup)
	if err != nil {
		return run, err
	}
	r := &runner{options: options, recorder: record.NewRecorder(run)}
	options.StopEncoders = func() (restart func()) {
		r.stopEncoders()
		return func() { r.startEncoders(ctx) }
	}
	r.sandbox, err = sandbox.Start(options.Options, r.recorder)
	defer func() { err = errors.Join(err, r.sandbox.Close()) }()
	if err != nil {
		return run, err
	}
	r.recorder.Update(func(run *record.Record) {
		for _, edge := range r.sandbox.ListNodes(record.RoleEdge) {
			run.EdgeRegions[edge.Name] = edge.Region
		}
		run.SteeringRegions = map[string]string{}
		for _, steering := range r.sandbox.ListNodes(record.RoleSteering) {
			run.SteeringRegions[steering.Name] = steering.Region
		}
	})
	if r.workload, err = workload.New(r.sandbox.GetExecutable(), r.sandbox.GetConfigPath(), r.recorder); err != nil {
		return run, err
	}
	if options.HasServiceAddresses {
		r.workload.FindServingEdge = r.sandbox.FindServingEdge
	}
	followUploads := func(ctx context.Context) { r.workload.FollowUploads(ctx, r.sandbox.ListEventPaths()...) }
	stopProbes := startTasks(ctx, r.workload.ProbeScheduler, followUploads, r.sampleEgress, r.sandbox.RecordHolders)
	defer stopProbes()
	r.startEncoders(ctx)
	defer func() { r.stopEncoders() }()
	if options.PreviousExecutable != "" {
		if err := r.runUpgrade(ctx); err != nil {
			return run, err
		}
		options.PreviousExecutable = ""
		r.options = options
		r.restartEncoders(ctx)
	}
	if err := r.waitForRecovery(ctx); err != nil {
		return run, err
	}
	r.audience = &audience{
		workload: r.workload, recorder: r.recorder, channels: options.listChannels(), withAllHosts: options.WithAllHosts,
		maxReplayAge: options.Retention / 2, lossyAddress: netip.MustParseAddr(sandbox.LossyViewerAddress),
	}
	stopAudience := startTasks(ctx, func(ctx context.Context) { r.audience.runSteady(ctx, options.Seed) },
		func(ctx context.Context) { r.audience.runBrowsers(ctx, options) }, func(ctx context.Context) { r.audience.runSubjects(ctx, options.Seed) })
	defer stopAudience()
	return run, r.runRounds(ctx, plan)
}

// startTasks runs tasks concurrently, and returns a function that cancels them and waits for them.
func startTasks(ctx context.Context, tasks ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(func() { task(ctx) })
	}
	return func() {
		cancel()
		group.Wait()
	}
}

func (r *runner) startEncoders(ctx context.Context) {
	var encoders []func(context.Context)
	for channel, container := range r.options.listVideoChannels() {
		encoders = append(encoders, func(ctx context.Context) {
			if err := workload.Encode(ctx, r.sandbox.GetIngestURL(channel), container); err != nil && ctx.Err() == nil {
				r.recorder.AddFailure("start the encoder of %s: %v", channel, err)
			}
		})
	}
	r.stopEncoders = startTasks(ctx, encoders...)
}

func (r *runner) runRounds(ctx context.Context, plan *planner) error {
	var lastAudit time.Duration
	for faultCount := 0; faultCount < r.options.MinFaultCount || r.recorder.GetTime() < r.options.MinDuration; {
		// Each segment is read back several times before it expires.
		if r.recorder.GetTime()-lastAudit > r.options.Retention/3 {
			r.auditContent(ctx)
			lastAudit = r.recorder.GetTime()
			if err := r.recorder.CopyRecord().Write(r.options.RecordPath); err != nil {
				return err
			}
		}
		injectedCount, err := r.runRound(ctx, plan.drawRound(), newRandom(plan.random.Uint64()))
		if err != nil {
			return err
		}
		faultCount += injectedCount
	}
	r.auditContent(ctx)
	return nil
}

// auditContent reads back the replay window and the session records, and has ffmpeg decode the video channels.
func (r *runner) auditContent(ctx context.Context) {
	r.workload.ReadBack(ctx)
	if err := r.sandbox.RecordSessionLines(); err != nil {
		r.recorder.AddFailure("read the edges' logs: %v", err)
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var decoders sync.WaitGroup
	for channel := range r.options.listVideoChannels() {
		decoders.Go(func() {
			// ffmpeg would fall out of a playlist that advances by a backlog, and report its own skip as corruption.
			for r.isSavingBacklog(channel) && ctx.Err() == nil {
				workload.Sleep(ctx, segmentDuration/2)
			}
			if err := r.workload.DecodeVideo(ctx, channel); err != nil {
				r.recorder.AddFailure("decode %s: %v", channel, err)
			}
		})
	}
	decoders.Wait()
}

// isSavingBacklog reports whether channel has just saved more entries than its cadence explains.
func (r *runner) isSavingBacklog(channel string) bool {
	uploads := r.workload.ListAcknowledged(r.recorder.GetTime() - segmentDuration)
	return len(slices.DeleteFunc(uploads, func(upload record.Upload) bool { return upload.Channel != channel })) > 2
}

// runRound returns the number of faults that it injected. A regional fault counts once.
func (r *runner) runRound(ctx context.Context, planned round, random *rand.Rand) (int, error) {
	targets := r.selectTargets(ctx, planned.faults)
	if err := backUpDisks(targets); err != nil {
		return 0, err
	}
	workload.Sleep(ctx, settleTime)
	if r.options.KeepFirstNodes {
		if err := r.sampleResources(ctx); err != nil {
			return 0, err
		}
	}
	startTime, surgeSeed := r.recorder.GetTime(), random.Uint64()
	stopSurge := startTasks(ctx, func(ctx context.Context) { r.audience.runSurge(ctx, planned.surge, surgeSeed) })
	faultCount, err := min(len(targets), len(planned.faults)), r.runFaults(ctx, targets)
	if err == nil && len(planned.sequel) > 0 {
		targets = r.selectTargets(ctx, planned.sequel)
		faultCount, err = faultCount+len(targets), r.runFaults(ctx, targets)
	}
	stopSurge()
	if planned.surge == overloadingSurge {
		overload := record.Interval{Start: startTime, End: r.recorder.GetTime() + hlsReleaseTime}
		r.recorder.Update(func(run *record.Record) { run.Overloads = append(run.Overloads, overload) })
		workload.Sleep(ctx, hlsReleaseTime-settleTime)
	}
	return faultCount, err
}

// runFaults injects the faults, and records them as lasting until the deployment has recovered.
func (r *runner) runFaults(ctx context.Context, targets map[*sandbox.Node]plannedFault) error {
	faults, err := r.injectFaults(targets)
	if err == nil {
		err = r.waitForRecovery(ctx)
	}
	endTime := r.recorder.GetTime()
	r.recorder.Update(func(run *record.Record) {
		for _, fault := range faults {
			fault.End = endTime
			run.Faults = append(run.Faults, fault)
		}
	})
	r.removeArchives(targets)
	return err
}

func backUpDisks(targets map[*sandbox.Node]plannedFault) (err error) {
	for node, fault := range targets {
		switch fault.kind {
		case record.FaultOldDisk:
			err = errors.Join(err, node.BackUpDisk())
		case record.FaultOtherReplica:
			err = errors.Join(err, node.BackUpPeerDisk())
		default:
		}
	}
	return err
}

func (r *runner) removeArchives(targets map[*sandbox.Node]plannedFault) {
	for node, fault := range targets {
		if !fault.kind.HasForeignLog() {
			continue
		}
		if err := node.RemoveArchive(fault.kind); err != nil {
			r.recorder.AddFailure("%s has no complete archive after %s: %v", node.Name, fault.kind, err)
		}
	}
}

// selectTargets gives each fault its own node, and drops a fault for which none is left.
func (r *runner) selectTargets(ctx context.Context, faults []plannedFault) map[*sandbox.Node]plannedFault {
	targets := map[*sandbox.Node]plannedFault{}
	for _, fault := range faults {
		nodes := r.sandbox.ListTargets(fault.role)
		firstIndex := int(fault.seed % uint64(len(nodes)))
		// Two of three draws select the leader.
		if fault.role == record.RoleOrigin && firstIndex > 0 {
			firstIndex = r.workload.FindLeaderIndex(ctx)
		}
		isFree := func(node *sandbox.Node) bool {
			_, isTaken := targets[node]
			isKept := r.options.KeepFirstNodes && fault.kind.EndsProcess() && node == r.sandbox.ListNodes(node.Role)[0]
			return !isTaken && !isKept
		}
		nodes = slices.Concat(nodes[firstIndex:], nodes[:firstIndex])
		if fault.isRegional {
			for _, node := range r.selectRegion(nodes, isFree) {
				targets[node] = fault
			}
		} else if index := slices.IndexFunc(nodes, isFree); index >= 0 {
			targets[nodes[index]] = fault
		}
	}
	return targets
}

// selectRegion returns the servers of the first region among those of nodes in which all are free.
func (r *runner) selectRegion(nodes []*sandbox.Node, isFree func(*sandbox.Node) bool) []*sandbox.Node {
	for _, node := range nodes {
		members := slices.DeleteFunc(r.sandbox.ListNodes(), func(member *sandbox.Node) bool { return member.Region != node.Region })
		if !slices.ContainsFunc(members, func(member *sandbox.Node) bool { return !isFree(member) }) {
			return members
		}
	}
	return nil
}

func (r *runner) injectFaults(targets map[*sandbox.Node]plannedFault) ([]record.Fault, error) {
	type result struct {
		fault record.Fault
		err   error
	}
	results := make(chan result)
	for node, planned := range targets {
		time.AfterFunc(planned.delay, func() {
			r.options.Log("%.1fs: %s %s for %.1fs", r.recorder.GetTime().Seconds(), planned.kind, node.Name, planned.duration.Seconds())
			fault, err := node.InjectFault(planned.kind, planned.duration, newRandom(planned.seed))
			fault.IsRegional = planned.isRegional
			results <- result{fault, err}
		})
	}
	var faults []record.Fault
	var err error
	for range targets {
		next := <-results
		faults, err = append(faults, next.fault), errors.Join(err, next.err)
	}
	return faults, err
}

// waitForRecovery waits until every node is ready, and every channel has saved a new segment.
func (r *runner) waitForRecovery(ctx context.Context) error {
	startTime := r.recorder.GetTime()
	if err := r.sandbox.RestartExited(); err != nil {
		return err
	}
	if err := r.workload.WaitUntilReady(recoveryTimeout); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return workload.Retry(ctx, func() error {
		uploads := r.workload.ListAcknowledged(startTime)
		for _, channel := range r.options.listChannels() {
			if !slices.ContainsFunc(uploads, func(upload record.Upload) bool { return upload.Channel == channel }) {
				return fmt.Errorf("channel %s saved no segment within %v after the last fault", channel, recoveryTimeout)
			}
		}
		return nil
	})
}
