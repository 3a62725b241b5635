package check

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

const (
	maxSilence = 5 * time.Second
	// maxRecoveryTime is how long a viewer may lack segments while the deployment should work.
	maxRecoveryTime = 5 * time.Second
)

// forEachPause calls visit with each period of the session that has no event of one of types.
func (c *checker) forEachPause(session *record.Session, visit func(record.Interval), types ...record.EventType) {
	start := session.Start
	for _, event := range listEvents(session, types...) {
		visit(record.Interval{Start: start, End: event.Time})
		start = event.Time
	}
	visit(record.Interval{Start: start, End: session.End})
}

// checkSilence requires a segment or an explanation every maxSilence, under any fault. An end explains the time until the channel starts again.
func (c *checker) checkSilence(session *record.Session) {
	c.forEachPause(session, func(pause record.Interval) {
		c.CaseCounts[SilentStall]++
		if pause.End-pause.Start <= maxSilence {
			return
		}
		if excess := pause.End - c.findRestartTime(session, pause) - maxSilence; excess > 0 {
			c.addTimeViolation(SilentStall, pause, excess, "%s received nothing since %.2fs", describeSession(session), pause.Start.Seconds())
		}
	}, record.EventSegment, record.EventSkip, record.EventSkipNotice, record.EventRetryAfter, record.EventLate, record.EventUnreachable)
}

// checkProgress requires a segment within maxRecoveryTime while the deployment should work. Notices do not satisfy it.
func (c *checker) checkProgress(session *record.Session) {
	c.forEachPause(session, func(pause record.Interval) {
		c.CaseCounts[Progress]++
		if pause.End-pause.Start <= maxRecoveryTime {
			return
		}
		if excess := c.measureUnexcusedWait(session, pause) - maxRecoveryTime; excess > 0 {
			c.addTimeViolation(Progress, pause, excess, "%s received no segment since %.2fs", describeSession(session), pause.Start.Seconds())
		}
	}, record.EventSegment, record.EventSkip, record.EventSkipNotice)
}

// measureUnexcusedWait returns the part of pause during which the deployment should have worked. A recovery is timed from its
// fault, so the time under a fault is reduced by the ordinary wait for the next segment that preceded it.
func (c *checker) measureUnexcusedWait(session *record.Session, pause record.Interval) time.Duration {
	var healthyTime, faultyTime time.Duration
	for instant := pause.Start; instant < pause.End; instant += progressStep {
		step := record.Interval{Start: instant, End: min(instant+progressStep, pause.End)}
		switch {
		case !c.isServiceExpected(session, step):
		case len(c.listFaults(step)) > 0:
			faultyTime += step.End - step.Start
		default:
			healthyTime += step.End - step.Start
		}
	}
	return healthyTime + max(0, faultyTime-min(healthyTime, c.run.SegmentDuration))
}

// isServiceExpected reports whether the edges have room, the publishers work, and at most one node of each other role is faulty.
// A plain HTTP player fails over by its own timeouts, so it is evaluated only without a fault.
func (c *checker) isServiceExpected(session *record.Session, period record.Interval) bool {
	faults := c.listFaults(period)
	isIntolerable := func(fault record.Fault) bool {
		return fault.Role == record.RolePublisher || session.Transport == record.TransportHLS && session.Host != record.HostSteeredHLS && !session.IsPinned
	}
	return !c.isOverloaded(period) && !hasRepeatedRole(faults) && !exceedsHostLimits(session, faults) && !slices.ContainsFunc(faults, isIntolerable)
}

// progressStep is the resolution with which measureUnexcusedWait subtracts overlapping faults.
const progressStep = 10 * time.Millisecond

// checkContinuity requires that one faulty replica, shield or steering node makes no viewer on a clean link skip a segment.
func (c *checker) checkContinuity(session *record.Session) {
	if session.IsLossy {
		return
	}
	for _, event := range listEvents(session, record.EventSegment, record.EventSkip, record.EventSkipNotice) {
		period := record.Interval{Start: event.Time - maxLagSegments*c.run.SegmentDuration, End: event.Time}
		faults := c.listFaults(period)
		isCovered := len(faults) == 0 || len(faults) == 1 && faults[0].Role != record.RoleEdge && faults[0].Role != record.RolePublisher
		if !isCovered || c.isOverloaded(period) {
			continue
		}
		c.CaseCounts[Continuity]++
		// A page reports no reason for a skip.
		saved := c.timeline.firstAcknowledgements[entryKey{session.Channel, event.Sequence}]
		isGap := claimsNoMedia(event) || session.Host == record.HostBrowser && (hasGap(saved) || !hasMedia(saved, 0))
		if event.Type != record.EventSegment && !isGap {
			c.addTimeViolation(Continuity, period, c.run.SegmentDuration,
				"%s skipped segment %d as %q under faults %v", describeSession(session), event.Sequence, event.Detail, faults)
		}
	}
}
