package checker

import (
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
)

// The limits of the promises, with history.FailoverLimit. They are not imported
// from the product, so that a change in it cannot move them.
const (
	silenceLimit     = 5 * time.Second
	minCopyCount     = 2
	liveLagSegments  = 3
	capacityInterval = 2 * time.Second
	replayWindow     = 2 * time.Hour
)

// Checker evaluates the events of any number of viewers. It is not safe for
// concurrent use: each thread has its own, and Finish combines them.
type Checker struct {
	run    *history.Run
	result Result
	// deliveries and missingRanges are compared with the publisher's record by
	// Finish, because that record can reach the checker after a viewer's.
	// Their size follows the number of segments, not of viewers.
	deliveries    map[delivery]*observationCounter
	missingRanges map[missingRange]*observationCounter
	// slotCounts caches countServingSlots. Its size follows the run's duration.
	slotCounts map[slotCountKey]float64
}

// observationCounter counts equal observations and describes the first.
type observationCounter struct {
	count               int64
	firstTime, lastTime time.Duration
	viewer              string
}

// Viewer is the checker's state for one viewer. The zero value is ready for a join.
type Viewer struct {
	// nextSequence is 0 before the first segment or skip.
	nextSequence uint64
	// heldLength is the length of the parts of segment nextSequence that have arrived, which have partBitrate.
	heldLength  int
	partBitrate int64
	// starvedSince is the latest segment, refusal or time at which the link was too slow.
	starvedSince   time.Duration
	rebalance      rebalancingMove
	lastNoticeTime time.Duration
	// lastReportTime is like lastNoticeTime, but also counts the notices that no server has answered.
	lastReportTime time.Duration
	// lastAnswerTime is like lastNoticeTime, without the notices of a late stream.
	lastAnswerTime time.Duration
	lag            lagMeter
	// isUnanswered is Event.IsUnanswered of the notice at lastNoticeTime.
	isUnanswered bool
	// hasPlayer is set from the start of a player's playback until its failure.
	hasPlayer bool
	// Each of these violations counts a viewer once.
	hasSilentStall, hasStockSilence, hasFailoverViolation, hasLiveLag bool
}

// New returns a checker for the viewers of run.
func New(run *history.Run) *Checker {
	return &Checker{
		run: run, deliveries: make(map[delivery]*observationCounter), missingRanges: make(map[missingRange]*observationCounter),
		slotCounts: make(map[slotCountKey]float64),
	}
}

// Observe evaluates one step of viewer's session.
func (c *Checker) Observe(viewer *Viewer, step *history.Step) {
	if event := step.Event; event.Kind == history.KindJoin {
		*viewer = Viewer{lastNoticeTime: event.Time, lastReportTime: event.Time, lastAnswerTime: event.Time, starvedSince: event.Time}
		c.result.markChecked(SilentStall)
		return
	}
	c.checkFailover(viewer, step)
	c.checkMove(viewer, step)
	c.checkRebalancing(viewer, step)
	c.checkLiveLag(viewer, step)
	c.checkSilence(viewer, step)
	c.countStockSilence(viewer, step)
	c.checkNotices(viewer, step)
	c.checkStarvation(viewer, step)
	c.checkOrder(viewer, step)
	c.countSegments(step)
	if kind := step.Event.Kind; kind == history.KindFailed || kind == history.KindPart || kind == history.KindSegment {
		viewer.hasPlayer = kind != history.KindFailed
	}
}

// Finish combines the checkers of run after its last event, and evaluates
// integrity and durability. readBacks is nil if another machine reads the
// segments back. CheckCapacity and CheckCopies evaluate what needs the sum of all machines.
func Finish(run *history.Run, checkers []*Checker, readBacks []history.ReadBack) *Result {
	result := &Result{}
	published := indexUploads(run)
	lost := make(lostSegments)
	for _, checker := range checkers {
		result.Merge(&checker.result)
		checker.checkIntegrity(published, result)
		checker.findMissingSegments(published, lost)
	}
	if readBacks != nil && len(published) > 0 {
		result.markChecked(Durability)
		findUnreadableSegments(run, published, readBacks, lost)
	}
	for key, example := range lost {
		result.addViolations(Durability, 1, example.Time, "segment %d of %s was acknowledged, but %s",
			key.sequence, run.Scenario.Channels[key.channel].Name, example.Detail)
	}
	return result
}

func (c *Checker) addViolation(kind Kind, count int64, step *history.Step, format string, arguments ...any) {
	c.result.markChecked(kind)
	c.result.addViolations(kind, count, step.Event.Time, "%s "+format, append([]any{c.describeViewer(step)}, arguments...)...)
}

func (c *Checker) describeViewer(step *history.Step) string {
	plan, session := c.run.Scenario, step.Session
	kind := "viewer"
	if session.IsHLS {
		kind = "HLS viewer"
	}
	return fmt.Sprintf("%s %d (%s, %s, %s, joined at %s, %d segments, edge %s)", kind, step.Event.Viewer,
		plan.Regions[session.Region].Name, plan.Links[session.Link].Name, plan.Channels[session.Channel].Name,
		formatTime(session.JoinTime), session.SegmentCount, c.getEdgeName(session.LastEdge))
}

func (c *Checker) getEdgeName(edge int) string {
	if edge == history.NoEdge {
		return "none"
	}
	return c.run.Scenario.Nodes[edge].Name
}
