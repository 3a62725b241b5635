package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// maxSessionSilence is less than the time after which an edge may release a viewer's slot.
const maxSessionSilence = 3 * time.Second

// checkCapacity counts a viewer on an edge between two consecutive segments from it, and requires at most MaxViewers at once.
func (c *checker) checkCapacity() {
	type change struct {
		time  time.Duration
		delta int
	}
	changesByEdge := map[string][]change{}
	for _, session := range c.run.Sessions {
		for index := 1; index < len(session.Events) && !session.ReadsSlowly; index++ {
			previous, next := session.Events[index-1], session.Events[index]
			previous.Edge, next.Edge = cmp.Or(previous.Machine, previous.Edge), cmp.Or(next.Machine, next.Edge)
			isSameEdge := previous.Edge == next.Edge && next.Edge != record.SourceSteering
			if isSameEdge && previous.Type == record.EventSegment && next.Type == record.EventSegment && next.Time-previous.Time < maxSessionSilence {
				changesByEdge[next.Edge] = append(changesByEdge[next.Edge], change{previous.Time, 1}, change{next.Time, -1})
			}
		}
	}
	for edge, changes := range changesByEdge {
		slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.delta, b.delta)) })
		var viewerCount int
		var excessStart time.Duration
		for _, next := range changes {
			viewerCount += next.delta
			switch {
			case next.delta > 0 && viewerCount == c.run.MaxViewers:
				c.CaseCounts[Capacity]++
			case next.delta > 0 && viewerCount == c.run.MaxViewers+1:
				excessStart = next.time
			case next.delta < 0 && viewerCount == c.run.MaxViewers && next.time > excessStart:
				period := record.Interval{Start: excessStart, End: next.time}
				c.addTimeViolation(Capacity, period, period.End-period.Start, "%s served more than %d viewers", edge, c.run.MaxViewers)
			}
		}
	}
}
