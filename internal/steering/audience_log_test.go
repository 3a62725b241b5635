package steering

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
)

func TestAudienceLogHoldsTheDifferencesBetweenReports(t *testing.T) {
	var log audienceLog
	for second, report := range []struct {
		incarnation uint64
		uptime      time.Duration
		viewerCount int
		resumeCount int64
	}{{1, 50, 40, 7}, {1, 52, 60, 22}, {1, 51, 50, 10}, {2, 1, 5, 5}} {
		log.recordReport(time.Duration(second)*time.Second, &loadreport.Report{
			Name: "edge-1", Incarnation: report.incarnation, Uptime: report.uptime, ResumeCount: report.resumeCount,
			HasPlayback: true, Playback: []qoe.Group{{Summary: qoe.Summary{ViewerCount: report.viewerCount}}},
		})
	}
	expected := []AudienceChange{{Age: 9 * time.Second, GainedCount: 20, ResumedCount: 15, LostCount: 60, OutageDuration: 2 * time.Second}, {Age: 7 * time.Second, GainedCount: 5, ResumedCount: 5}}
	if actual := log.listChanges(10 * time.Second); !slices.Equal(actual, expected) {
		t.Errorf("got %+v, expected %+v", actual, expected)
	}
	log.recordReport(2*MaxAudienceLogDuration, &loadreport.Report{Name: "edge-2", HasPlayback: true})
	if len(log.changes) != 1 || len(log.edges) != 1 {
		t.Errorf("after two hours, the log has %d changes and %d edges, expected 1 of each", len(log.changes), len(log.edges))
	}
}

func TestAudienceLogKeepsALargeChangeAmongManySmallOnes(t *testing.T) {
	var log audienceLog
	const failoverSecond, lastSecond = 100, 1800
	report := loadreport.Report{Name: "edge-1", HasPlayback: true}
	for second := range lastSecond + 1 {
		if report.Uptime, report.ResumeCount = time.Duration(second+1), report.ResumeCount+1; second == failoverSecond {
			report.ResumeCount += 500
		}
		log.recordReport(time.Duration(second)*time.Second, &report)
	}
	changes, resumedCount := log.listChanges(lastSecond*time.Second), 0
	for _, change := range changes {
		resumedCount += change.ResumedCount
	}
	failover := slices.MaxFunc(changes, func(a, b AudienceChange) int { return a.ResumedCount - b.ResumedCount })
	if len(changes) > maxOldChangeCount+121 || resumedCount != lastSecond+500 || failover.Age != (lastSecond-failoverSecond)*time.Second {
		t.Errorf("got %d changes with %d arrivals, of which the largest is %+v", len(changes), resumedCount, failover)
	}
}
