package dashboard

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/operations/overview"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
)

const (
	// minCausePollCount is more polls than one stage needs to recover after the one before it.
	minCausePollCount = 5
	maxCauseCount     = 4
)

// incident follows one alarm from its first poll until it is resolved.
type incident struct {
	// peak is the alarm at its worst, and event shows it. A peak that follows another failure gets a new event.
	peak                overview.Alarm
	event               *event
	startTime, lastTime time.Time
	// hasExpiredLoss is set if viewers ceased to count as frozen without having resumed.
	hasExpiredLoss bool
	// lastText has been the same for repeatCount polls, and that of peak was for peakRepeatCount.
	lastText                     string
	repeatCount, peakRepeatCount int
	// causes lists those that have lasted for minCausePollCount polls, in order.
	causes []string
}

// updatePeak keeps the worst alarm, and among equally bad ones the text that has lasted longest.
func (i *incident) updatePeak(alarm overview.Alarm) {
	if alarm.Text != i.lastText {
		i.lastText, i.repeatCount = alarm.Text, 0
	}
	i.repeatCount++
	if i.repeatCount == minCausePollCount && alarm.Cause != "" && !slices.Contains(i.causes, alarm.Cause) {
		i.causes = appendBounded(i.causes, alarm.Cause, maxCauseCount)
	}
	alarm, i.peak = alarm.MergeLongestWait(i.peak), i.peak.MergeLongestWait(alarm)
	if alarm.IsWorseThan(i.peak) || !i.peak.IsWorseThan(alarm) && i.repeatCount > i.peakRepeatCount {
		i.peak, i.peakRepeatCount = alarm, i.repeatCount
	}
}

// describePeak returns the text of the peak, with every cause of the incident.
func (i *incident) describePeak() string {
	if len(i.causes) == 0 {
		return i.peak.Text
	}
	return strings.TrimSuffix(i.peak.Text, i.peak.Cause) + strings.Join(i.causes, " Later: ")
}

func (l *eventLog) updateIncidents(now time.Time, latest *overview.Overview, verdict *overview.Verdict) {
	for _, alarm := range verdict.Alarms {
		if alarm.Name == overview.NodesAlarmName {
			continue // Each node has its own events.
		}
		index := slices.IndexFunc(l.incidents, func(open *incident) bool { return open.peak.Name == alarm.Name })
		if index < 0 {
			index, l.incidents = len(l.incidents), append(l.incidents, &incident{peak: alarm, event: l.addEvent(now, event{}), startTime: now, lastTime: now})
		}
		open := l.incidents[index]
		if alarm.IsWorseThan(open.peak) && (now.Sub(open.lastTime) > qoe.Window || l.hasLaterFailure(open.event)) {
			open.event = l.addEvent(now, event{})
		}
		open.updatePeak(alarm)
		open.event.Severity, open.event.Text, open.event.Location, open.lastTime = open.peak.Severity, open.describePeak(), open.peak.Location, now
		open.hasExpiredLoss = open.hasExpiredLoss || latest.HasExpiringLoss()
	}
	// During an outage an alarm also ends because viewers give up, or because their figures are missing.
	if verdict.Severity == overview.SeverityCritical {
		return
	}
	l.incidents = slices.DeleteFunc(l.incidents, func(open *incident) bool {
		if now.Sub(open.lastTime) < qoe.Window || slices.ContainsFunc(open.peak.Channels, latest.IsOffAir) {
			return false
		}
		duration := open.lastTime.Sub(open.startTime) + pollInterval
		severity, format := overview.SeverityGood, "Resolved after %v. At the peak: %s"
		if open.peak.IsAboutViewers() && (latest.HasUnresumedViewers() || open.hasExpiredLoss) {
			severity, format = overview.SeverityWarning, "No longer observed after %v, but viewers of missing edges may not have resumed. At the peak: %s"
		}
		l.addEvent(now, event{Severity: severity, Text: fmt.Sprintf(format, duration.Round(time.Second), open.describePeak()), Location: open.peak.Location})
		return true
	})
}

// hasLaterFailure reports whether something has failed too long after earlier to be a part of it.
func (l *eventLog) hasLaterFailure(earlier *event) bool {
	return slices.ContainsFunc(l.events, func(later *event) bool {
		return later.Severity != overview.SeverityGood && later.UnixMilliseconds > earlier.UnixMilliseconds+qoe.Window.Milliseconds()
	})
}

// moveCounter adds up a period in which viewers arrive from edges that have failed or drain. An edge does
// not learn which edge an arrival comes from, so the count belongs to no other event.
type moveCounter struct {
	event *event
	// sum adds up the windows of the polls, of which several hold each move.
	sum, count int64
}

func (l *eventLog) countMoves(now time.Time, windowCount int64) {
	counter := &l.moves
	if windowCount == 0 {
		*counter = moveCounter{}
		return
	}
	if counter.event == nil {
		counter.event = l.addEvent(now, event{})
	}
	// The largest window counts a quick failover at once, and the sum counts one that outlasts a window.
	counter.sum += windowCount
	counter.count = max(counter.count, windowCount, counter.sum/int64(qoe.Window/pollInterval))
	counter.event.Text = overview.FormatViewers(int(counter.count)) + " resumed on an edge after a failure or drain."
	if l.overlapTime.Add(overview.FailoverReportDelay).UnixMilli() > counter.event.UnixMilliseconds {
		counter.event.Text = "At least " + counter.event.Text
	}
}
