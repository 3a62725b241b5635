package checker

import (
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// checkOrder requires segments and skip markers to cover consecutive sequence numbers.
func (c *Checker) checkOrder(viewer *Viewer, step *history.Step) {
	event := step.Event
	if event.Kind != history.KindPart && event.Kind != history.KindSegment && event.Kind != history.KindSkip {
		return
	}
	c.result.markChecked(Order)
	c.checkPartOrder(viewer, step)
	first, last := event.Sequence, max(event.Sequence, event.LastSequence)
	switch expected := viewer.nextSequence; {
	case expected == 0 || first == expected:
	case first < expected:
		c.addViolation(Order, 1, step, "got a %s for sequence number %d, expected %d", event.Kind, first, expected)
	default:
		c.addViolation(Order, int64(first-expected), step, "passed sequence numbers %d to %d without a skip marker", expected, first-1)
	}
	if event.Kind != history.KindPart {
		last++
	}
	viewer.nextSequence = max(viewer.nextSequence, last)
}

// checkPartOrder requires the parts of a segment to cover consecutive bytes of one rendition.
func (c *Checker) checkPartOrder(viewer *Viewer, step *history.Step) {
	event, heldLength := step.Event, viewer.heldLength
	if event.Sequence != viewer.nextSequence {
		heldLength = 0
	}
	offset := event.PartOffset
	if event.Kind == history.KindSegment && heldLength > 0 {
		offset = event.Length
	}
	if event.Kind != history.KindSkip && (offset != heldLength || heldLength > 0 && event.Bitrate != viewer.partBitrate) {
		c.addViolation(Order, 1, step, "got a %s of segment %d at offset %d and %d bit/s, after %d bytes at %d bit/s",
			event.Kind, event.Sequence, offset, event.Bitrate, heldLength, viewer.partBitrate)
	}
	viewer.heldLength, viewer.partBitrate = event.PartOffset+event.PartLength, event.Bitrate
}

// checkSilence bounds the time between the events that tell a viewer where it stands.
func (c *Checker) checkSilence(viewer *Viewer, step *history.Step) {
	event := step.Event
	switch event.Kind {
	case history.KindSegment, history.KindSkip, history.KindRetryAfter, history.KindStreamLate, history.KindLeave:
	default:
		if !c.endsRegionWait(viewer, step, viewer.lastNoticeTime) {
			return
		}
	}
	// The client's timer repeats such a notice whatever the servers do, so it would satisfy the check forever.
	if event.IsUnanswered && viewer.isUnanswered {
		return
	}
	start := viewer.lastNoticeTime
	viewer.lastNoticeTime, viewer.isUnanswered = event.Time, event.IsUnanswered
	if !viewer.hasSilentStall && c.isSilentStall(viewer, step, start) {
		viewer.hasSilentStall = true
		c.addViolation(SilentStall, 1, step, "got nothing from %s until this %s", formatTime(start), event.Kind)
	}
}

// isSilentStall reports whether a silence from start until step exceeds silenceLimit while the viewer could reach a server.
func (c *Checker) isSilentStall(viewer *Viewer, step *history.Step, start time.Duration) bool {
	return step.Event.Time-start > silenceLimit && !c.waitsForRegion(viewer, step, start, start+silenceLimit) &&
		findLongestTime(start, step.Event.Time, func(now time.Duration) bool {
			return c.canReachServer(step, now) && !c.waitsForRegion(viewer, step, start, now)
		}) > silenceLimit
}

// countStockSilence is checkSilence for an HLS viewer whose application does not read the notice of a late stream.
func (c *Checker) countStockSilence(viewer *Viewer, step *history.Step) {
	kind, start := step.Event.Kind, viewer.lastAnswerTime
	isAnswer := kind == history.KindSegment || kind == history.KindSkip || kind == history.KindRetryAfter || kind == history.KindLeave
	if !step.Session.IsHLS || viewer.hasStockSilence || !isAnswer && !c.endsRegionWait(viewer, step, start) {
		return
	}
	if viewer.lastAnswerTime, viewer.hasStockSilence = step.Event.Time, c.isSilentStall(viewer, step, start); viewer.hasStockSilence {
		c.result.StockSilentStallCount++
	}
}

// checkNotices bounds the time between a native viewer's segments and notices of any kind, which its client owes under any fault.
func (c *Checker) checkNotices(viewer *Viewer, step *history.Step) {
	event, start := step.Event, viewer.lastReportTime
	switch event.Kind {
	case history.KindSegment, history.KindSkip, history.KindRetryAfter, history.KindStreamLate, history.KindUnreachable, history.KindLeave:
		viewer.lastReportTime = event.Time
		if event.Time-start > silenceLimit && !step.Session.IsHLS && !viewer.hasSilentStall {
			viewer.hasSilentStall = true
			c.addViolation(SilentStall, 1, step, "got no segment and no notice of any kind from %s until this %s", formatTime(start), event.Kind)
		}
	default:
	}
}

// canReachServer reports whether the viewer's link is up, and a steering node is alive or the viewer's own edge is serving.
func (c *Checker) canReachServer(step *history.Step, now time.Duration) bool {
	return c.canReachSteering(step.Session, now) || c.isLinkUp(step.Session, now) && step.FormerEdge != history.NoEdge && c.isServing(step.FormerEdge, now)
}

func (c *Checker) canReachSteering(session *history.ViewerState, now time.Duration) bool {
	return c.isLinkUp(session, now) && c.hasNodeWithout(scenario.RoleSteering, (*history.Fault).IsDeath, now, now)
}

func (c *Checker) isLinkUp(session *history.ViewerState, now time.Duration) bool {
	link := &c.run.Scenario.Links[session.Link]
	loss := link.Loss
	for _, change := range link.Changes {
		if change.At <= now && change.Loss != nil {
			loss = *change.Loss
		}
	}
	return loss.Min < 1
}

// waitsForRegion reports whether a wait since start is excused at now. The part before the region's loss is not.
// Nor is the wait of an application that has joined since, which has other URLs to try.
func (c *Checker) waitsForRegion(viewer *Viewer, step *history.Step, start, now time.Duration) bool {
	return viewer.hasPlayer && c.run.WaitsForRegion(&step.Session.Profile, step.FormerEdge, start, now)
}

// endsRegionWait reports whether step is the failure after which an application joins again.
func (c *Checker) endsRegionWait(viewer *Viewer, step *history.Step, start time.Duration) bool {
	return step.Event.Kind == history.KindFailed && c.waitsForRegion(viewer, step, start, step.Event.Time)
}
