package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

const (
	maxLagSegments = 3
	// maxNoticeTime is how long the status of a saved segment may take to move a viewer's playhead.
	maxNoticeTime = 500 * time.Millisecond
)

// playhead follows a viewer's position in the stream.
// It advances at the reported speed from the client's PlayAt, stops at the end of the received media and gaps, and moves with jumps.
type playhead struct {
	positions            positions
	time, position       time.Duration
	bufferEnd            time.Duration
	hasStarted, isFrozen bool
	slowRanges           slowRanges
	// hasRelativeJumps is set for a page, which reports only the distance of a jump.
	hasRelativeJumps bool
}

func (p *playhead) advanceTo(now time.Duration) {
	unlimited := p.slowRanges.movePosition(p.position, now-p.time)
	p.time, p.position, p.isFrozen = now, max(p.position, min(unlimited, p.bufferEnd)), unlimited >= p.bufferEnd
}

func (p *playhead) applyEvent(event record.Event) {
	p.advanceTo(event.Time)
	start := p.positions.getStart(event.Sequence)
	if event.Type == record.EventJump {
		if p.hasRelativeJumps {
			start = p.position + event.Distance
		}
		p.position, p.slowRanges = max(p.position, start+event.Offset), nil
		return
	}
	if event.Type == record.EventSkip {
		// A page's samples do not show where its buffer ends, so only other viewers' gaps must adjoin it.
		if p.hasRelativeJumps || start <= max(p.bufferEnd, p.position) {
			p.bufferEnd = max(p.bufferEnd, p.positions.getStart(event.LastSequence+1))
		}
		return
	}
	// The client chooses when a segment plays, but cannot play it before it has arrived.
	p.position = p.slowRanges.movePosition(start+event.Offset, -max(0, event.PlayAt-event.Time))
	p.bufferEnd, p.hasStarted = p.positions.getStart(event.Sequence+1), true
	if event.Type == record.EventPart {
		p.bufferEnd = start + time.Duration(event.EndFraction*float64(p.bufferEnd-start))
	}
	if isSlow(event) {
		p.slowRanges = append(p.slowRanges, record.Interval{Start: start + event.Offset, End: p.bufferEnd})
	}
}

// listPlayedMedia returns the events that extend the viewer's buffer. A page's segments have no play time, so only its picture counts.
func listPlayedMedia(session *record.Session) []record.Event {
	if len(session.Parts) > 0 || session.Host == record.HostBrowser {
		return session.Parts
	}
	return listEvents(session, record.EventSegment)
}

// checkLiveLag requires that, maxNoticeTime after each acknowledgement and each delivered segment, a live viewer is at most
// maxLagSegments behind the live point of that earlier instant.
func (c *checker) checkLiveLag(session *record.Session) {
	if session.ReplayOffset > 0 {
		return
	}
	gaps := slices.DeleteFunc(listEvents(session, record.EventSkip, record.EventSkipNotice), func(skip record.Event) bool { return !c.isGapSkip(session, skip) })
	events := slices.Concat(gaps, listPlayedMedia(session), listEvents(session, record.EventJump))
	slices.SortStableFunc(events, func(a, b record.Event) int { return cmp.Compare(a.Time, b.Time) })
	acknowledgements := c.timeline.acknowledgementsByChannel[session.Channel]
	head := playhead{positions: newPositions(acknowledgements, c.run.SegmentDuration), hasRelativeJumps: session.Host == record.HostBrowser}
	var newestSequence uint64
	for _, instant := range listLagInstants(session, acknowledgements) {
		for ; len(acknowledgements) > 0 && acknowledgements[0].Time <= instant; acknowledgements = acknowledgements[1:] {
			newestSequence = max(newestSequence, acknowledgements[0].Sequence)
		}
		now := instant + maxNoticeTime
		for ; len(events) > 0 && events[0].Time <= now; events = events[1:] {
			head.applyEvent(events[0])
		}
		if head.advanceTo(now); !head.hasStarted || head.isFrozen && c.lacksSupply(session, now) || now > session.End {
			continue
		}
		c.CaseCounts[LiveLag]++
		lag := head.positions.getStart(newestSequence+1) - head.position
		if lag > maxLagSegments*c.run.SegmentDuration {
			// A delay would explain the time by which the next jump was late.
			period := record.Interval{Start: instant, End: session.End}
			if index := slices.IndexFunc(events, func(event record.Event) bool { return event.Type == record.EventJump }); index >= 0 {
				period.End = events[index].Time
			}
			c.addTimeViolation(LiveLag, period, period.End-now,
				"%s played %v behind the end of segment %d", describeSession(session), lag.Round(time.Millisecond), newestSequence)
		}
	}
}

// isGapSkip reports whether skip passes only gaps. A page does not state the reason for a skip, so the uploads decide.
func (c *checker) isGapSkip(session *record.Session, skip record.Event) bool {
	if session.Host != record.HostBrowser || skip.Detail != "" {
		return skip.Detail == record.SkipGap
	}
	for sequence := skip.Sequence; sequence <= skip.LastSequence; sequence++ {
		if !c.timeline.isEmpty(entryKey{session.Channel, sequence}) {
			return false
		}
	}
	return true
}

// lacksSupply reports whether, in the last maxRecoveryTime, the viewer may have had no working edge to learn the live point from.
// checkFailover and checkProgress bound that wait, and checkLiveLag applies again when the viewer resumes.
func (c *checker) lacksSupply(session *record.Session, now time.Duration) bool {
	period := record.Interval{Start: now - maxRecoveryTime, End: now}
	faults := c.listFaults(period)
	var edges []string
	for _, event := range listEvents(session, record.EventSegment, record.EventEdge) {
		if event.Type == record.EventSegment && event.Time < period.Start {
			edges = edges[:0]
		}
		if event.Time <= now {
			edges = append(edges, event.Edge)
		}
	}
	return c.isOverloaded(period) || hasRepeatedRole(faults) || exceedsHostLimits(session, faults) ||
		slices.ContainsFunc(faults, func(fault record.Fault) bool { return slices.Contains(edges, fault.Node) })
}

// listLagInstants returns, in order, the times at which the live point moved or the viewer may have resumed.
func listLagInstants(session *record.Session, acknowledgements []record.Upload) []time.Duration {
	var instants []time.Duration
	for _, saved := range acknowledgements {
		instants = append(instants, saved.Time)
	}
	for _, delivery := range listPlayedMedia(session) {
		instants = append(instants, delivery.Time)
	}
	slices.Sort(instants)
	return instants
}
