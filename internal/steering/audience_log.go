package steering

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
)

const (
	// AudienceLogDuration is how long the log has each second, and how long a viewer that has lost its edge counts as frozen although there is room.
	AudienceLogDuration = 2 * time.Minute
	// MaxAudienceLogDuration is how long the log has the larger changes, in at most maxOldChangeCount entries.
	MaxAudienceLogDuration = time.Hour
	maxOldChangeCount      = 60
)

// AudienceChange is what the load reports of one second have changed in a region's audience.
type AudienceChange struct {
	// Age is the time since the start of that second.
	Age time.Duration `json:"age"`
	// GainedCount is the change in the number of viewers, and ResumedCount the arrivals from failed or draining edges.
	GainedCount  int `json:"gained,omitempty"`
	ResumedCount int `json:"resumed,omitempty"`
	// LostCount is the audience in the last reports of edges that have restarted since.
	LostCount int `json:"lost,omitempty"`
	// OutageDuration is the longest time until one of those edges reported again.
	OutageDuration time.Duration `json:"outage,omitempty"`
}

func (c *AudienceChange) getMagnitude() int {
	return max(c.GainedCount, -c.GainedCount) + c.ResumedCount + c.LostCount
}

// audienceLog keeps the changes of MaxAudienceLogDuration. The zero value is ready, and it is safe for concurrent use.
type audienceLog struct {
	mutex sync.Mutex
	// changes is keyed by the start of a second.
	changes map[time.Duration]*AudienceChange
	edges   map[string]edgeAudience
}

// edgeAudience is from an edge's last report with playback figures.
type edgeAudience struct {
	incarnation         uint64
	uptime, receiveTime time.Duration
	viewerCount         int
	resumeCount         int64
}

func (l *audienceLog) recordReport(now time.Duration, report *loadreport.Report) {
	if !report.HasPlayback {
		return
	}
	current := edgeAudience{report.Incarnation, report.Uptime, now, qoe.SumGroups(report.Playback).ViewerCount, report.ResumeCount}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.edges == nil {
		l.changes, l.edges = map[time.Duration]*AudienceChange{}, map[string]edgeAudience{}
	}
	change := l.getChange(now)
	previous, isKnown := l.edges[report.Name]
	switch {
	case !isKnown:
		previous = current
	case previous.incarnation != current.incarnation:
		if previous.viewerCount > 0 {
			loss := l.getChange(previous.receiveTime)
			loss.LostCount, loss.OutageDuration = loss.LostCount+previous.viewerCount, max(loss.OutageDuration, now-previous.receiveTime)
		}
		previous = edgeAudience{}
	case current.uptime <= previous.uptime:
		return
	}
	change.GainedCount += current.viewerCount - previous.viewerCount
	change.ResumedCount += int(current.resumeCount - previous.resumeCount)
	l.edges[report.Name] = current
}

// getChange returns the entry for the second of now. A new entry removes the expired ones.
func (l *audienceLog) getChange(now time.Duration) *AudienceChange {
	second := now.Truncate(time.Second)
	if l.changes[second] == nil {
		maps.DeleteFunc(l.changes, func(start time.Duration, _ *AudienceChange) bool { return now-start > MaxAudienceLogDuration })
		maps.DeleteFunc(l.edges, func(_ string, edge edgeAudience) bool { return now-edge.receiveTime > MaxAudienceLogDuration })
		l.mergeOldChanges(now)
		l.changes[second] = &AudienceChange{}
	}
	return l.changes[second]
}

// mergeOldChanges adds the smallest changes from before AudienceLogDuration to their successors. A failover thus keeps its time, and no arrival comes to precede its loss.
func (l *audienceLog) mergeOldChanges(now time.Duration) {
	seconds := slices.DeleteFunc(slices.Sorted(maps.Keys(l.changes)), func(second time.Duration) bool { return now-second <= AudienceLogDuration })
	for len(seconds) > maxOldChangeCount {
		smallest := slices.MinFunc(seconds[:len(seconds)-1], func(a, b time.Duration) int { return l.changes[a].getMagnitude() - l.changes[b].getMagnitude() })
		index := slices.Index(seconds, smallest)
		merged, next := l.changes[smallest], l.changes[seconds[index+1]]
		next.GainedCount, next.ResumedCount, next.LostCount = next.GainedCount+merged.GainedCount, next.ResumedCount+merged.ResumedCount, next.LostCount+merged.LostCount
		delete(l.changes, smallest)
		seconds = slices.Delete(seconds, index, index+1)
	}
}

// listChanges returns the oldest first.
func (l *audienceLog) listChanges(now time.Duration) (changes []AudienceChange) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, second := range slices.Sorted(maps.Keys(l.changes)) {
		if change := *l.changes[second]; change != (AudienceChange{}) && now-second <= MaxAudienceLogDuration {
			change.Age = now - second
			changes = append(changes, change)
		}
	}
	return changes
}
