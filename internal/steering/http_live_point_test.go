package steering_test

import (
	"context"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/dashformat"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const unknownLivePointText = "does not know the live point"

// sendJoinWithFeed repeats the join with query while the node refuses it for lack of the feed.
func (f *hlsFixture) sendJoinWithFeed(query string) (status int, body string) {
	testutil.WaitUntil(f.t, "steering has the feed", func() bool {
		status, body = f.sendJoin(http.MethodGet, "index.m3u8?"+query)
		return !strings.Contains(body, unknownLivePointText)
	})
	return status, body
}

// newDatedSource has entryCount entries of 2 s from 20:00:00 on. The one at endIndex, unless that is negative, ends the first stream.
func newDatedSource(entryCount, endIndex int) *feedtest.Source {
	source := feedtest.NewSource()
	for index := range entryCount {
		entry := media.Entry{
			Channel: "final", Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Container: media.ContainerFMP4,
			Renditions: []media.Rendition{{Bitrate: 400e3, FirstTimestamp: 2 * int64(index), TimeScale: 1}},
			Program:    media.Program{ProgramTime: time.Date(2027, 1, 7, 20, 0, 2*index, 0, time.UTC)},
		}
		if entry.IsEnd = index == endIndex; index > endIndex {
			entry.Discontinuity = 1
		}
		source.Append(entry, []byte("video"))
	}
	return source
}

// startFixtureWithoutFeed has 60 s of media, whose last confirmation is a minute old. The edge reports edgeHeartbeatAge.
func startFixtureWithoutFeed(t *testing.T, edgeHeartbeatAge time.Duration) *hlsFixture {
	t.Parallel()
	source, deployment := newDatedSource(30, -1), nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	source.GetWindow().Confirm(time.Now().Add(-time.Minute))
	deployment.Start("shield-1", func(ctx context.Context, env *node.Environment) error {
		env.Handle(feed.PathPrefix, feed.NewHandler(source, env.Metrics), pki.RoleSteering)
		<-ctx.Done()
		return nil
	})
	target, edge := deployment.Start("steering-1", steering.Run), startEdgeWithHeartbeatAge(deployment, "edge-1", 1, edgeHeartbeatAge)
	waitForStatus(t, deployment, target, "the edge has reported", func(status *steering.Status) bool { return len(status.Edges) > 0 && status.Edges[0].ViewerCount > 0 })
	return &hlsFixture{t: t, deployment: deployment, target: target, edge: edge, tokenExpiry: time.Now().Add(time.Hour), source: source}
}

// expectJoin repeats the join with query until its answer has expectedStatus and expectedText. No answer may be another success or denial.
func (f *hlsFixture) expectJoin(query string, expectedStatus int, expectedText string) {
	f.t.Helper()
	testutil.WaitUntil(f.t, "the answer to "+query, func() bool {
		status, body := f.sendJoin(http.MethodGet, "index.m3u8?"+query)
		isExpected := status == expectedStatus && strings.Contains(body, expectedText)
		if !isExpected && (status == http.StatusOK || status == http.StatusNotFound) {
			f.t.Fatalf("%s: got status %d and %q, expected %d and %q", query, status, body, expectedStatus, expectedText)
		}
		return isExpected
	})
}

func TestNodeWithoutFeedResolvesOnlyKnownPositions(t *testing.T) {
	for name, edgeHeartbeatAge := range map[string]time.Duration{"the edge has the feed": 0, "no quorum": time.Minute} {
		t.Run(name, func(t *testing.T) {
			f := startFixtureWithoutFeed(t, edgeHeartbeatAge)
			f.expectJoin("", http.StatusOK, "live.m3u8")
			f.expectJoin("from=2027-01-07T20:00:40Z&to=2027-01-07T20:00:50Z", http.StatusOK, "clip_end=50s")
			for _, query := range []string{"from=2027-01-07T20:01:10Z", "from=2027-01-07T20:00:40Z&to=2027-01-07T20:01:10Z"} {
				f.expectJoin(query, http.StatusServiceUnavailable, unknownLivePointText)
			}
			for _, query := range []string{"replay=10s", "from=2027-01-07T20:00:50Z"} {
				if edgeHeartbeatAge == 0 {
					f.expectJoin(query, http.StatusServiceUnavailable, unknownLivePointText)
				} else {
					f.expectJoin(query, http.StatusOK, "live_end=1m0s&replay=10s")
				}
			}
		})
	}
}

func TestReplayNeverSelectsAnExpiredStream(t *testing.T) {
	source := newDatedSource(8, 3)
	source.ExpireBefore("final", 5)
	t.Parallel()
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	deployment.UpdateConfig(func(settings *config.Config) { settings.Origin.Retention = time.Second })
	time.Sleep(2 * time.Second) // The entries must be older than the retention.
	f := startHLSFixtureInDeployment(t, deployment, source)
	f.sendDASHJoin("?replay=2s")
	f.expectJoin("replay=1h", http.StatusOK, "live_end=16s")
	f.expectJoin("from=2027-01-07T20:00:02Z", http.StatusNotFound, "before the replay window")
}

func TestDASHReplayStartsAtTheOldestSegment(t *testing.T) {
	source := newDatedSource(60, -1)
	source.ExpireBefore("final", 21)
	response, body := startHLSFixtureWithSource(t, 1, source).sendDASHJoin("?replay=1h")
	selection, err := dashformat.ParseName(path.Base(response.Header.Get("Location")))
	if err != nil || selection.Start != 40*time.Second+time.Millisecond {
		t.Errorf("got %+v and %q, expected a replay from 40 s", selection, body)
	}
}
