package ingest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// knownIssues holds broadcasts for which the track does not have the expected labels yet.
var knownIssues = map[string]struct {
	track, expected string
	schedule        func(t *testing.T) []timedUpload
}{
	"indistinguishable-encoders": {"v", "|p0 p1 p2 p3", func(t *testing.T) []timedUpload {
		return append(delayUpload(scheduleBroadcast(t, cutPeriod("p", 0, 64), testTrack{name: "v", width: 160}), "v/2.seg", time.Second),
			testTrack{name: "v", width: 160, delay: 4 * tick}.scheduleUploads(t, cutPeriod("q", 0, 48))...)
	}},
	"undated-encrypted-rendition": {"low", "|- p10 p11", func(t *testing.T) []timedUpload {
		uploads := scheduleBroadcast(t, cutPeriod("p", 0, 192), testTrack{name: "low", isEncrypted: true}, testTrack{name: "high", isEncrypted: true, delay: roundDuration})
		return slices.DeleteFunc(uploads, func(next timedUpload) bool { return next.offset > 0 && next.offset < 11*roundDuration })
	}},
	"single-long-encrypted-segment": {"v", "|p0 p1 long q0 q1", func(t *testing.T) []timedUpload {
		return scheduleBroadcast(t, slices.Concat(cutPeriod("p", 0, 32), []testSegment{{"long", 32, 48, ""}}, cutPeriod("q", 80, 32)), testTrack{name: "v", isEncrypted: true})
	}},
	"unlisted-encrypted-segment": {"v", "|p0 p1 p2", func(t *testing.T) []timedUpload {
		uploads := scheduleBroadcast(t, cutPeriod("p", 0, 48), testTrack{name: "v", isEncrypted: true})
		return append(uploads[:6], timedUpload{2 * pendingTimeout, uploads[0].path, uploads[0].body})
	}},
	"init-section-never-received": {"v", "|p1 p2", func(t *testing.T) []timedUpload {
		return addDowntime(scheduleBroadcast(t, cutPeriod("p", 0, 48), testTrack{name: "v", width: 160}), "restart", tick, 20*tick)
	}},
}

func TestKnownIssues(t *testing.T) {
	for name, issue := range knownIssues {
		runScheduled(t, name, func(t *testing.T, source *encoder) {
			source.pushUploads(issue.schedule(t))
			testutil.ExpectFailure(t, name, `^track \w+ is`, func() error {
				if labels := source.formatLabels(issue.track); strings.ReplaceAll(labels, "|", "") != strings.ReplaceAll(issue.expected, "|", "") {
					return fmt.Errorf("track %s is %q, expected %q", issue.track, labels, issue.expected)
				}
				return nil
			})
		})
	}
}
