package dashboard

import (
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/operations/overview"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

const (
	maxEventCount = 100
	// moveObservationPeriod is how long after an edge's failure the arrivals at other edges are attributed to it.
	moveObservationPeriod = 20 * time.Second
	// stateRestarted and stateAdded describe changes that are not states of a node.
	stateRestarted, stateAdded = "restarted", "added"
)

// event is one line of the list of recent events.
type event struct {
	UnixMilliseconds int64             `json:"time"`
	Severity         overview.Severity `json:"severity"`
	Text             string            `json:"text"`

	// viewerCount is the audience of the edges that the event names, and movedCount the arrivals at edges since.
	viewerCount, movedCount int
	// moveSum adds up the windows of the polls since. Each move is in several.
	moveSum int64
}

// eventLog records the differences between successive overviews.
type eventLog struct {
	// events has the newest last.
	events []event
	nodes  map[string]nodeRecord
	alarms []overview.Alarm
}

type nodeRecord struct {
	state string
	// incarnation and viewerCount are the last known values. viewerCount is 0 once an event has accounted for them.
	incarnation uint64
	viewerCount int
}

// nodeChange is the nodes that entered one state in one poll.
type nodeChange struct {
	state       string
	severity    overview.Severity
	names       []string
	viewerCount int
}

func (l *eventLog) addOverview(now time.Time, latest *overview.Overview, alarms []overview.Alarm) {
	for _, change := range l.compareNodes(latest.ListNodeStates()) {
		text := fmt.Sprintf("%s: %s.", overview.FormatNames(change.names), change.state)
		l.addEvent(now, event{Severity: change.severity, Text: text, viewerCount: change.viewerCount})
	}
	for _, alarm := range listMissingAlarms(alarms, l.alarms) {
		l.addEvent(now, event{Severity: alarm.Severity, Text: alarm.Text})
	}
	for _, alarm := range listMissingAlarms(l.alarms, alarms) {
		l.addEvent(now, event{Text: "Resolved: " + alarm.Text})
	}
	l.alarms = alarms
	// The largest window counts a quick failover at once, and the sum counts one that outlasts a window.
	for index := range l.events {
		if recent := &l.events[index]; now.Sub(time.UnixMilli(recent.UnixMilliseconds)) <= moveObservationPeriod {
			recent.moveSum += latest.FailoverCount + latest.LeaveCount
			recent.movedCount = max(recent.movedCount, int(latest.FailoverCount+latest.LeaveCount), int(recent.moveSum/int64(qoe.Window/pollInterval)))
		}
	}
}

// listMissingAlarms returns the alarms that others lacks, except the one about nodes, which have their own events.
func listMissingAlarms(alarms, others []overview.Alarm) []overview.Alarm {
	return slices.DeleteFunc(slices.Clone(alarms), func(alarm overview.Alarm) bool {
		return alarm.Name == overview.NodesAlarmName || slices.ContainsFunc(others, func(other overview.Alarm) bool { return other.Name == alarm.Name })
	})
}

func (l *eventLog) addEvent(now time.Time, added event) {
	added.UnixMilliseconds = now.UnixMilli()
	l.events = appendBounded(l.events, added, maxEventCount)
}

func (l *eventLog) compareNodes(nodes []overview.NodeState) (changes []nodeChange) {
	previous := l.nodes
	l.nodes = make(map[string]nodeRecord, len(nodes))
	for _, node := range nodes {
		record, wasListed := previous[node.Name]
		change := nodeChange{state: record.findChange(node, wasListed), severity: overview.SeverityWarning}
		if change.state == stateAdded || change.state != stateRestarted && node.IsReady {
			change.severity = overview.SeverityGood
		}
		if change.severity != overview.SeverityGood && change.state != "" && change.state != string(overview.EdgeUnknown) && change.state != string(placement.EdgeSilent) {
			change.viewerCount, record.viewerCount = record.viewerCount, 0
		}
		record.update(node)
		l.nodes[node.Name] = record
		if change.state == "" || previous == nil {
			continue
		}
		index := slices.IndexFunc(changes, func(other nodeChange) bool { return other.state == change.state })
		if index < 0 {
			index, changes = len(changes), append(changes, nodeChange{state: change.state, severity: change.severity})
		}
		changes[index].names = append(changes[index].names, node.Name)
		changes[index].viewerCount += change.viewerCount
	}
	return changes
}

// findChange returns the word for what has happened to node since r, or "".
func (r *nodeRecord) findChange(node overview.NodeState, wasListed bool) string {
	switch {
	case !wasListed:
		return stateAdded
	case r.incarnation != 0 && node.Incarnation != 0 && node.Incarnation != r.incarnation:
		return stateRestarted
	case node.State != r.state:
		return node.State
	default:
		return ""
	}
}

func (r *nodeRecord) update(node overview.NodeState) {
	r.state = node.State
	if node.Incarnation != 0 {
		r.incarnation = node.Incarnation
	}
	if node.Edge != nil && node.IsReady {
		r.viewerCount = node.Edge.ViewerCount
	}
}

// listEvents returns the events, newest first.
func (l *eventLog) listEvents() []event {
	events := make([]event, 0, len(l.events))
	for _, listed := range slices.Backward(l.events) {
		if listed.viewerCount > 0 {
			listed.Text += fmt.Sprintf(" Of %s there, %s resumed on an edge.", overview.FormatViewers(listed.viewerCount),
				overview.FormatCount(min(listed.movedCount, listed.viewerCount)))
		}
		events = append(events, listed)
	}
	return events
}
