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
	expected := []AudienceChange{{Age: 9 * time.Second, GainedCount: 20, ResumedCount: 15, LostCount: 60}, {Age: 7 * time.Second, GainedCount: 5, ResumedCount: 5}}
	if actual := log.listChanges(10 * time.Second); !slices.Equal(actual, expected) {
		t.Errorf("got %+v, expected %+v", actual, expected)
	}
	log.recordReport(time.Hour, &loadreport.Report{Name: "edge-2", HasPlayback: true})
	if len(log.changes) != 1 || len(log.edges) != 1 {
		t.Errorf("after an hour, the log has %d changes and %d edges, expected 1 of each", len(log.changes), len(log.edges))
	}
}
