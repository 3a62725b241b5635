package checker

import (
	"math"
	"sort"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// LiveLagGracePeriod is how long a playhead may be over the lag limit.
const LiveLagGracePeriod = 500 * time.Millisecond

// lagMeter measures for how long a playhead is more than liveLagSegments behind the end of the newest saved segment.
type lagMeter struct {
	// excess is the time for which it has been, without interruption, at the end of the latest interval.
	excess time.Duration
}

// measureInterval returns the longest excess in interval, and when it ends. Time before since does not count.
func (m *lagMeter) measureInterval(saves []history.Save, segmentDuration time.Duration, interval *history.Interval, since time.Duration) (longest, endTime time.Duration) {
	start := max(interval.Start, since)
	if start > interval.Start {
		m.excess = 0
	}
	nextIndex := sort.Search(len(saves), func(index int) bool { return saves[index].Time > start })
	var end time.Duration
	for ; start < interval.End; start, nextIndex = end, nextIndex+1 {
		// The live point is constant in [start, end), so the lag cannot grow in it.
		if end = interval.End; nextIndex < len(saves) {
			end = min(end, max(start, saves[nextIndex].Time))
		}
		var overLimit time.Duration
		if nextIndex > 0 {
			overLimit = (time.Duration(saves[nextIndex-1].Sequence)-liveLagSegments)*segmentDuration - interval.GetPosition(start)
		}
		duration := end - start
		if overLimit <= 0 {
			m.excess = 0
			continue
		} else if interval.Speed > 0 {
			duration = min(duration, time.Duration(float64(overLimit)/interval.Speed))
		}
		if m.excess += duration; m.excess > longest {
			longest, endTime = m.excess, start+duration
		}
		if duration < end-start {
			m.excess = 0
		}
	}
	return longest, endTime
}

func (c *Checker) checkLiveLag(viewer *Viewer, step *history.Step) {
	session := step.Session
	if session.IsReplay || viewer.hasLiveLag || step.HeldEdge == history.NoEdge && !step.IsRebalancing {
		viewer.lag = lagMeter{}
		return
	}
	saves, segmentDuration := c.run.ListSaves(session.Channel), c.run.Scenario.Channels[session.Channel].SegmentDuration
	for index := 0; index < len(step.Intervals) && !viewer.hasLiveLag; index++ {
		c.result.markChecked(LiveLag)
		interval := &step.Intervals[index]
		if excess, endTime := viewer.lag.measureInterval(saves, segmentDuration, interval, c.findLagStart(step, interval.End)); excess > LiveLagGracePeriod {
			viewer.hasLiveLag = true
			c.addViolation(LiveLag, 1, step, "was over %d segments behind the newest saved one from %s until at least %s",
				liveLagSegments, formatTime(endTime-excess), formatTime(endTime))
		}
	}
	if step.Event.Kind == history.KindJump {
		viewer.lag = lagMeter{}
	}
}

// findLagStart returns the time from which the lag limit applies, as of now.
// checkFailover covers a viewer whose edge is dead, or returned less than the failover limit ago.
func (c *Checker) findLagStart(step *history.Step, now time.Duration) time.Duration {
	start := step.HeldEdgeSince
	for _, fault := range c.run.ListNodeFaults(step.FormerEdge) {
		if fault.IsDeath() && fault.Overlaps(step.HeldEdgeSince, now) {
			start = max(start, min(fault.GetEnd(), math.MaxInt64-history.FailoverLimit)+history.FailoverLimit)
		}
	}
	return start
}

// Playback is the record of one simulated viewer.
type Playback struct {
	SegmentDuration time.Duration
	Saves           []history.Save
	// Events holds the parts, segments, skips and jumps until End.
	Events []history.Event
	End    time.Duration
}

// MeasureLagExcess returns the longest time for which the playhead was over the lag limit, with the code that evaluates
// live_lag. It leaves out the time before since, and frozen time before frozenSince. A jump that is too short excuses nothing.
func (p *Playback) MeasureLagExcess(since, frozenSince time.Duration) (longest time.Duration) {
	var meter lagMeter
	for _, interval := range p.ListIntervals() {
		start := since
		if interval.IsFrozen() {
			start = max(since, frozenSince)
		}
		excess, _ := meter.measureInterval(p.Saves, p.SegmentDuration, &interval, start)
		longest = max(longest, excess)
	}
	return longest
}

// ListIntervals returns the playhead's path from the start of playback to End.
func (p *Playback) ListIntervals() (intervals []history.Interval) {
	run := history.NewRun(&scenario.Scenario{Channels: []scenario.Channel{{SegmentDuration: p.SegmentDuration}}})
	var session history.ViewerState
	var step history.Step
	applyEvent := func(event history.Event) {
		event.Edge = history.NoEdge
		session.Apply(run, &event, &step)
		intervals = append(intervals, step.Intervals...)
	}
	applyEvent(history.Event{Kind: history.KindJoin})
	for _, event := range p.Events {
		applyEvent(event)
	}
	applyEvent(history.Event{Kind: history.KindLeave, Time: p.End})
	return intervals
}
