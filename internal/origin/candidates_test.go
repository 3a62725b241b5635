package origin

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// postUntilAccepted repeats a publisher's request until it gets status 200, and returns the reply's decisions as text.
func (m *member) postUntilAccepted(path string, body []byte) string {
	client, reply := m.deployment.NewClient(pki.RolePublisher), upload.DecisionReply{}
	testutil.WaitUntil(m, m.name+" accepts a request at "+path, func() bool {
		response, err := client.Post("https://"+m.address+path, "", bytes.NewReader(body))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK && json.NewDecoder(response.Body).Decode(&reply) == nil
	})
	return fmt.Sprint(reply.Decisions)
}

// uploadCandidate saves minute index of a source with shared timestamps. No lease of such a segment expires during a test.
func (m *member) uploadCandidate(session, index uint64, age time.Duration, kind upload.CandidateKind) string {
	entry := upload.Entry{
		Channel: "match", PublisherID: session, Duration: time.Minute, TargetDuration: time.Minute,
		Candidate: upload.Candidate{Session: session, Index: index, Kind: kind, MinEndAge: age, MaxEndAge: age, HasSharedTimestamps: true},
	}
	var segment []byte
	if kind == upload.KindMedia {
		segment = fmt.Append(nil, session, index)
		entry.Renditions = []media.Rendition{{Bitrate: 1, Length: len(segment), Digest: media.ComputeDigest(segment), FirstTimestamp: int64(index) * 60, TimeScale: 1}}
	}
	return m.postUntilAccepted(upload.CandidatesPath, append(testutil.RequireValue(upload.EncodeManifest([]upload.Entry{entry})), segment...))
}

func TestHeldCandidateSurvivesRestartsAndALostDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	requireText := func(actual, expected string) {
		t.Helper()
		if !strings.Contains(actual, expected) {
			t.Fatalf("expected %q, got %q", expected, actual)
		}
	}
	requireText(c.members[0].uploadCandidate(1, 2, time.Minute, upload.KindMedia), "appended 1")
	requireText(c.members[1].uploadCandidate(2, 3, 0, upload.KindMedia), "held")
	requireText(c.members[2].uploadCandidate(3, 1, 2*time.Minute, upload.KindMedia), "missed 1")
	c.killReplicas()
	c.startReplicas()
	c.waitUntilComplete()
	m := c.members[1]
	m.restartWithDisk("")
	c.waitUntilComplete()
	requireText(fmt.Sprint(m.getStatus().Sessions), "{1  1 active exact 0} {2  2 standby exact 1}")

	m.uploadCandidate(1, 2, 0, upload.KindIdle)
	query := upload.DecisionQuery{Channel: "match", Keys: []upload.CandidateKey{{Session: 2, Index: 3}, {Session: 2, Index: 4}}}
	requireText(m.postUntilAccepted(upload.DecisionsPath, testutil.RequireValue(json.Marshal(query))), "[{appended 2} {unknown 0}]")
	requireText(string(m.fetchSegment(m.listEntries("match", 2)[1], 0)), "2 3")
	requireText(string(m.fetchSegment(m.listEntries("match.missed", 1)[0], 0)), "3 1")
	response := testutil.RequireValue(m.monitorClient.Get("https://" + m.address + node.MetricsPath))
	defer response.Body.Close()
	requireText(string(testutil.RequireValue(io.ReadAll(response.Body))), `spillway_origin_missed_seconds{channel="match"} 60`)
}

func TestEarlyBatchHasADecisionForEachCandidate(t *testing.T) {
	t.Parallel()
	m := startCluster(t).members[0]
	var index uint64
	uploadGaps := func(count int) string {
		var entries []upload.Entry
		for range count {
			index++
			entries = append(entries, upload.Entry{
				Channel: "match", Duration: time.Second, TargetDuration: time.Minute, Renditions: []media.Rendition{{Bitrate: 1}},
				Candidate: upload.Candidate{Session: 1, Index: index, Kind: upload.KindGap},
			})
		}
		return m.postUntilAccepted(upload.CandidatesPath, testutil.RequireValue(upload.EncodeManifest(entries)))
	}
	startTime := time.Now()
	uploadGaps(1)
	time.Sleep(time.Second)
	uploadGaps(1)
	if actual, expected := uploadGaps(2), "[{appended 3} {appended 4}]"; actual != expected || time.Since(startTime) < 2*time.Second {
		t.Errorf("expected %s after a hold, got %s after %s", expected, actual, time.Since(startTime))
	}
}

// Commit 9d3e4b67 reserved two gaps and filled the first, in its snapshot and in the log after it.
func TestReservedGapsOfAnEarlierReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	m := startClusterFromFixture(t, "9d3e4b67").members[0]
	for _, channel := range []string{"snapshot-reserved", "log-reserved"} {
		entries := m.listEntries(channel, 4)
		actual := fmt.Sprintf("%s %s %t %s", m.fetchSegment(entries[0], 0), m.fetchSegment(entries[1], 0), entries[2].HasGap(), m.fetchSegment(entries[3], 0))
		if expected := "a1 a2 true b4"; actual != expected {
			t.Errorf("%s: expected %q, got %q", channel, expected, actual)
		}
	}
}
