package steering

import (
	"net/netip"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestHLSJoinParameters(t *testing.T) {
	query, _ := url.ParseQuery("replay=10m&max_bitrate=2+Mbps&exclude=0a,ff&region=north&CMCD=x")
	join, replayOffset, err := parseHLSJoin("final", query)
	if err != nil || replayOffset != 10*time.Minute || join.Bitrate != 2e6 || len(join.Excluded) != 2 || join.Excluded[1] != 255 || join.RegionHint != "north" {
		t.Errorf("join %+v, replay offset %s, error %v", join, replayOffset, err)
	}
	for name, value := range map[string]string{
		"replay": "-1s", "max_bitrate": "fast", "exclude": "1,2,3,4,5,6,7,8,9", "network": strings.Repeat("x", wire.MaxHintLength+1),
	} {
		if _, _, err := parseHLSJoin("final", url.Values{name: {value}}); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s=%s: error %v, expected one that names the parameter", name, value, err)
		}
	}
}

func FuzzParseHLSJoin(f *testing.F) {
	f.Add("final", "replay=10m&max_bitrate=2Mbps&exclude=0a,ff")
	f.Fuzz(func(t *testing.T, channel, rawQuery string) {
		query, _ := url.ParseQuery(rawQuery)
		join, replayOffset, err := parseHLSJoin(channel, query)
		if err == nil && (replayOffset < 0 || join.Bitrate < 0 || len(join.Excluded) > wire.MaxExcludedEdgeCount) {
			t.Errorf("%q gives %+v and replay offset %s", rawQuery, join, replayOffset)
		}
	})
}

func TestTokenWithoutSubjectIsSentOnlyToPausedSessionsOfAnother(t *testing.T) {
	var table yieldTable
	now := time.Now()
	table.recordReport(now, &loadreport.Report{Name: "edge-1", YieldingSubject: "token:1", YieldableCount: 5, YieldablePausedCount: 1})
	for index, test := range []struct {
		subject  string
		expected int
	}{{"token:1", 0}, {"token:2", 1}, {"token:2", 0}, {"alice", 1}} {
		if candidates := table.appendCandidates(now, nil, test.subject, netip.Addr{}); len(candidates) != test.expected {
			t.Errorf("join %d of %s has %d candidates, expected %d", index, test.subject, len(candidates), test.expected)
		}
	}
}

func TestYieldingEdgeIsTheLastResortOfOtherSubjects(t *testing.T) {
	var table yieldTable
	now := time.Now()
	report := &loadreport.Report{Name: "edge-1", YieldingSubject: "mallory", YieldableCount: 2}
	table.recordReport(now, report)
	for index, test := range []struct {
		subject  string
		expected int
	}{{"mallory", 0}, {"alice", 1}, {"bob", 1}, {"carol", 0}} {
		if candidates := table.appendCandidates(now, nil, test.subject, netip.Addr{}); len(candidates) != test.expected {
			t.Errorf("join %d of %s has %d candidates, expected %d", index, test.subject, len(candidates), test.expected)
		}
	}
	table.recordReport(now, report)
	if candidates := table.appendCandidates(now.Add(2*yieldLifetime), nil, "alice", netip.Addr{}); len(candidates) > 0 {
		t.Errorf("got %v from an expired report", candidates)
	}
}
