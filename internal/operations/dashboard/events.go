package dashboard

import (
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/operations/overview"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

const (
	maxEventCount = 100
	// stateRestarted and stateAdded describe changes that are not states of a node.
	stateRestarted, stateAdded = "restarted", "added"
)

// event is one line of the list of recent events.
type event struct {
	UnixMilliseconds int64             `json:"time"`
	Severity         overview.Severity `json:"severity"`
	Text             string            `json:"text"`
	overview.Location
}

// eventLog records the differences between successive overviews.
type eventLog struct {
	// events has the newest last.
	events    []*event
	nodes     map[string]nodeRecord
	incidents []*incident
	moves     moveCounter
	// movingCount viewers have lost their edges in a run of close failures, of which the last was at lossTime.
	// overlapTime is the last failure that was not the first of its run.
	movingCount           int
	lossTime, overlapTime time.Time
}

type nodeRecord struct {
	state string
	// incarnation and viewerCount are the last known values. viewerCount is 0 once an event has accounted for them.
	incarnation uint64
	viewerCount int
}

// nodeChange is the nodes of one region that entered one state in one poll.
type nodeChange struct {
	overview.Location
	state       string
	severity    overview.Severity
	names       []string
	viewerCount int
}

func (l *eventLog) addOverview(now time.Time, latest *overview.Overview, verdict *overview.Verdict) {
	if now.Sub(l.lossTime) > overview.FailoverReportDelay {
		l.movingCount = 0
	}
	earlierCount := l.movingCount
	for _, change := range l.compareNodes(latest.ListNodeStates()) {
		text := fmt.Sprintf("%s: %s.", overview.FormatNodes(change.names, change.Region), change.state)
		if change.viewerCount > 0 {
			affected := overview.FormatViewers(change.viewerCount + earlierCount)
			if earlierCount > 0 { // The edge's last report may lack the viewers that had just moved to it.
				affected, l.overlapTime = overview.FormatCount(change.viewerCount)+" to "+affected, now
			}
			text += " This affects " + affected + "."
			l.movingCount, l.lossTime = l.movingCount+change.viewerCount, now
		}
		l.addEvent(now, event{Severity: change.severity, Text: text, Location: change.Location})
	}
	l.updateIncidents(now, latest, verdict)
	l.countMoves(now, latest.FailoverCount+latest.LeaveCount)
}

func (l *eventLog) addEvent(now time.Time, added event) *event {
	added.UnixMilliseconds = now.UnixMilli()
	l.events = appendBounded(l.events, &added, maxEventCount)
	return &added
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
		location := node.GetLocation()
		index := slices.IndexFunc(changes, func(other nodeChange) bool { return other.state == change.state && other.Region == location.Region })
		if index < 0 {
			index, changes = len(changes), append(changes, nodeChange{Location: location, state: change.state, severity: change.severity})
		} else {
			changes[index].Edge = ""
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
		events = append(events, *listed)
	}
	return events
}
