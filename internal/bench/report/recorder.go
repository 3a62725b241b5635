package report

import (
	"iter"
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// WholeRun is the name of the window that covers the measured time.
const WholeRun = "all"

// minUnfinishedWait is how long a viewer must have waited for its unfinished join to count.
const minUnfinishedWait = time.Second

// minTime precedes every window, and does not overflow when an interval is added.
const minTime = time.Duration(math.MinInt64 / 2)

// Recorder measures any number of viewers. It is not safe for concurrent use.
type Recorder struct {
	plan    *scenario.Scenario
	windows []scenario.Window
	result  *Result
	// unmeasuredSecond absorbs what happens outside the measured time.
	unmeasuredSecond Second
}

// Viewer is the recorder's state for one viewer.
type Viewer struct {
	network *Network
	// These times make a viewer count once in each window.
	lastPlayTime, lastStallTime, lastRefusalTime, lastMoveTime, lastStalledMoveTime, lastRebalanceTime time.Duration
	// unmatchedFrozen is frozen time that no skip has made up for, and
	// unmatchedSkipped is the current interruption's skipped time beyond that.
	unmatchedFrozen, unmatchedSkipped time.Duration
	// uncountedSkipped is skipped time that the next seconds of watch time will count.
	uncountedSkipped time.Duration
	bitrate          int64
}

// NewRecorder returns a recorder for viewers of plan.
func NewRecorder(plan *scenario.Scenario) *Recorder {
	recorder := &Recorder{plan: plan, windows: listWindows(plan), result: NewResult()}
	recorder.result.Networks = make(map[int]*Network)
	recorder.result.Seconds = make([]Second, countSeconds(plan.Duration))
	for range recorder.windows {
		recorder.result.EdgeJoinCounts = append(recorder.result.EdgeJoinCounts, make(map[int]int64))
	}
	return recorder
}

// GetResult returns the recorder's own Result, which later events change.
func (r *Recorder) GetResult() *Result { return r.result }

// Observe measures one step of viewer's session.
func (r *Recorder) Observe(viewer *Viewer, step *history.Step) {
	event := step.Event
	if event.Kind == history.KindJoin {
		*viewer = Viewer{
			network: r.getNetwork(&event.Profile), lastPlayTime: minTime, lastStallTime: minTime,
			lastRefusalTime: minTime, lastMoveTime: minTime, lastStalledMoveTime: minTime, lastRebalanceTime: minTime,
		}
	}
	for index := range step.Intervals {
		r.recordInterval(viewer, step, &step.Intervals[index])
	}
	if step.IsStart {
		r.recordStart(viewer, step)
	}
	r.recordEdgeChange(viewer, step)
	r.recordFailover(viewer, step)
	for totals := range r.findTotals(viewer, event.Time) {
		totals.SentBytes += event.SentBytes
	}
	switch event.Kind {
	case history.KindJoin:
		r.recordJoin(viewer, event)
	case history.KindSegment:
		r.recordSegment(viewer, step)
	case history.KindRetryAfter:
		r.recordRefusal(viewer, step)
	case history.KindStreamLate:
		for totals := range r.findTotals(viewer, event.Time) {
			totals.LateNoticeCount++
		}
	case history.KindFailed:
		r.recordFailure(viewer, event)
	case history.KindLeave:
		r.recordLeave(viewer, step)
	default:
	}
}

func (r *Recorder) recordJoin(viewer *Viewer, event *history.Event) {
	r.result.Health.JoinLateness.AddDuration(event.Lag)
	r.getSecond(event.Time).JoinCount++
	for totals := range r.findTotals(viewer, event.Time) {
		totals.JoinCount++
	}
}

func (r *Recorder) recordStart(viewer *Viewer, step *history.Step) {
	event, session := step.Event, step.Session
	viewer.network.ViewerChanges.RaiseLevel(event.Time, r.plan.Duration, 1)
	startTime := max(session.PlayingSince, event.Time+event.Lag) - session.JoinTime
	r.getSecond(session.JoinTime).Start.addValue(coarseMapping, toMilliseconds(startTime))
	for totals := range r.findTotals(viewer, session.JoinTime) {
		totals.StartedViewerCount++
		totals.Start.AddDuration(startTime)
	}
}

func (r *Recorder) recordSegment(viewer *Viewer, step *history.Step) {
	event, session := step.Event, step.Session
	for totals := range r.findTotals(viewer, event.Time) {
		totals.VerifiedBytes += int64(event.Length)
		if viewer.bitrate != 0 && viewer.bitrate != event.Bitrate {
			totals.RenditionSwitchCount++
		}
	}
	viewer.bitrate = event.Bitrate
	r.result.Health.DeliveryLag.AddDuration(event.Lag)
	if session.SegmentCount > 1 {
		return
	}
	// All renditions of a sequence number have the same size factor.
	lowestBits := 8 * float64(event.Length) * float64(r.plan.Channels[session.Channel].Renditions[0]) / float64(event.Bitrate)
	floor := toMilliseconds(session.JoinFloor) + 1000*lowestBits/session.Goodput
	joinTime := toMilliseconds(event.Time + event.Lag - session.JoinTime)
	r.addJoinSample(viewer, session, joinTime, joinTime-floor)
}

func (r *Recorder) recordLeave(viewer *Viewer, step *history.Step) {
	now, session := step.Event.Time, step.Session
	if session.IsPlaying {
		viewer.network.ViewerChanges.RaiseLevel(now, r.plan.Duration, -1)
	}
	if session.SegmentCount > 0 || now-session.JoinTime < minUnfinishedWait {
		return
	}
	r.addJoinSample(viewer, session, UnfinishedMilliseconds, UnfinishedMilliseconds)
	if !session.IsPlaying {
		r.getSecond(session.JoinTime).Start.addValue(coarseMapping, UnfinishedMilliseconds)
	}
	for totals := range r.findTotals(viewer, session.JoinTime) {
		totals.UnfinishedJoinCount++
		if !session.IsPlaying {
			totals.Start.addValue(fineMapping, UnfinishedMilliseconds)
		}
	}
}

func (r *Recorder) addJoinSample(viewer *Viewer, session *history.ViewerState, joinTime, overFloor float64) {
	r.getSecond(session.JoinTime).Join.addValue(coarseMapping, joinTime)
	for totals := range r.findTotals(viewer, session.JoinTime) {
		totals.Join.addValue(fineMapping, joinTime)
		totals.JoinOverFloor.addValue(fineMapping, overFloor)
	}
}

// recordRefusal assigns the refusal of a measured join to that join's window,
// and any other refusal to the window in which it arrived.
func (r *Recorder) recordRefusal(viewer *Viewer, step *history.Step) {
	event, session := step.Event, step.Session
	r.getSecond(event.Time).RefusalCount++
	assignedTime := event.Time
	if session.SegmentCount == 0 && session.JoinTime >= 0 {
		assignedTime = session.JoinTime
	}
	if session.SegmentCount == 0 && viewer.lastRefusalTime == minTime {
		for totals := range r.findTotals(viewer, session.JoinTime) {
			totals.FirstRefusal.AddDuration(event.Time + event.Lag - session.JoinTime)
		}
	}
	r.countViewerOnce(viewer, &viewer.lastRefusalTime, assignedTime, assignedTime, func(totals *Totals) { totals.RefusedViewerCount++ })
}

func (r *Recorder) recordFailure(viewer *Viewer, event *history.Event) {
	if r.result.Health.FirstError == "" {
		r.result.Health.FirstError = event.Error
	}
	for totals := range r.findTotals(viewer, max(0, event.Time)) {
		totals.FailedViewerCount++
	}
}

func (r *Recorder) recordEdgeChange(viewer *Viewer, step *history.Step) {
	event, session := step.Event, step.Session
	if step.IsFirstAttach {
		for index, window := range r.windows {
			if window.Start <= session.JoinTime && session.JoinTime < window.End {
				r.result.EdgeJoinCounts[index][event.Edge]++
			}
		}
	}
	if step.MovedFrom != history.NoEdge && session.IsPlaying {
		r.getSecond(event.Time).MoveCount++
		r.countViewerOnce(viewer, &viewer.lastMoveTime, event.Time, event.Time, func(totals *Totals) { totals.MovedViewerCount++ })
		r.recordStalledMove(viewer)
	}
	if step.IsRebalancing {
		r.countViewerOnce(viewer, &viewer.lastRebalanceTime, event.Time, event.Time, func(totals *Totals) { totals.RebalancedViewerCount++ })
	}
}

// recordFailover leaves out a viewer that left before its time was up.
func (r *Recorder) recordFailover(viewer *Viewer, step *history.Step) {
	failover := &step.Failover
	if failover.Fault == nil {
		return
	}
	elapsed := step.Event.Time + step.Event.Lag - failover.Fault.At
	sample := toMilliseconds(elapsed)
	if !failover.IsResumed {
		if elapsed <= history.FailoverLimit {
			return
		}
		sample = UnfinishedMilliseconds
	}
	for totals := range r.findTotals(viewer, failover.Fault.At) {
		if failover.WaitsForRegion {
			totals.RegionLossResume.addValue(fineMapping, sample)
		} else {
			totals.Failover.addValue(fineMapping, sample)
		}
	}
}

// findTotals iterates over the viewer's totals in the windows that contain now.
func (r *Recorder) findTotals(viewer *Viewer, now time.Duration) iter.Seq[*Totals] {
	return func(yield func(*Totals) bool) {
		for index := range r.windows {
			if window := &r.windows[index]; window.Start <= now && now < window.End && !yield(&viewer.network.Windows[index]) {
				return
			}
		}
	}
}

// countViewerOnce calls count for each window that [first, last] overlaps and
// that began after the previous occurrence, and then updates previous.
func (r *Recorder) countViewerOnce(viewer *Viewer, previous *time.Duration, first, last time.Duration, count func(*Totals)) {
	for index := range r.windows {
		if window := &r.windows[index]; *previous < window.Start && window.Start <= last && first < window.End {
			count(&viewer.network.Windows[index])
		}
	}
	*previous = last
}

// The player indexes of a network key. Each scenario.PlatformKind is added to firstPlatformIndex.
const (
	nativeIndex = iota
	browserIndex
	firstPlatformIndex
	playerCount = firstPlatformIndex + len(scenario.PlatformKindNames)
)

// The keys of Window.Players. Each kind of built-in player also has platformPlayers, an underscore and its name.
const (
	nativePlayers   = "native"
	allHLSPlayers   = "hls"
	browserPlayers  = "hls_browser"
	platformPlayers = "hls_platform"
)

// listPlayerGroups maps each key of Window.Players to its elements of players, which is indexed by player index.
func listPlayerGroups(players []*Network) map[string][]*Network {
	groups := map[string][]*Network{
		nativePlayers: {players[nativeIndex]}, allHLSPlayers: players[browserIndex:], browserPlayers: {players[browserIndex]}, platformPlayers: players[firstPlatformIndex:],
	}
	for kind, name := range scenario.PlatformKindNames {
		groups[platformPlayers+"_"+name] = []*Network{players[firstPlatformIndex+kind]}
	}
	return groups
}

// getNetworkKey returns (player index x region count + region index) x link class count + link class index.
func getNetworkKey(plan *scenario.Scenario, profile *history.Profile) int {
	group := profile.Region
	if profile.IsHLS {
		group += len(plan.Regions)
	}
	if profile.IsPlatform {
		group += (1 + int(profile.PlatformKind)) * len(plan.Regions)
	}
	return group*len(plan.Links) + profile.Link
}

func (r *Recorder) getNetwork(profile *history.Profile) *Network {
	key := getNetworkKey(r.plan, profile)
	if r.result.Networks[key] == nil {
		r.result.Networks[key] = newNetwork(r.plan)
	}
	return r.result.Networks[key]
}

func (r *Recorder) getSecond(now time.Duration) *Second {
	if now < 0 || now >= r.plan.Duration {
		return &r.unmeasuredSecond
	}
	return &r.result.Seconds[now/time.Second]
}

func newNetwork(plan *scenario.Scenario) *Network {
	return &Network{
		Windows:          make([]Totals, 1+len(plan.Windows)),
		ViewerChanges:    history.NewSeries(plan.Duration),
		PlayedChanges:    history.NewSeries(plan.Duration),
		ReferenceChanges: history.NewSeries(plan.Duration),
	}
}

func listWindows(plan *scenario.Scenario) []scenario.Window {
	return append([]scenario.Window{{Name: WholeRun, End: plan.Duration}}, plan.Windows...)
}
