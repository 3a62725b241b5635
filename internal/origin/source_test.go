package origin

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestReplicaWithoutQuorumListsGapOnlyAsUnconfirmed(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	_, err := c.startPublisher(t.TempDir(), c.members[0]).Submit(t.Context(), newSubmission("final", "low", ""))
	testutil.RequireSuccess(t, err)
	remaining := c.members[2].feed
	testutil.WaitUntil(t, "the replica lists the gap", func() bool {
		entries, _ := remaining.ListEntries(t.Context(), "final", 1, 1)
		return len(entries) == 1 && entries[0].HasGap()
	})
	c.members[0].process.Kill()
	c.members[1].process.Kill()
	if _, err := remaining.ListEntries(t.Context(), "final", 1, 1); !errors.Is(err, feed.ErrUnavailable) {
		t.Errorf("ListEntries returned the error %v, expected ErrUnavailable", err)
	}
	if entries, err := remaining.ListUnconfirmedEntries(t.Context(), "final", 1, 1); len(entries) != 1 {
		t.Errorf("ListUnconfirmedEntries returned %v and the error %v, expected 1 entry", entries, err)
	}
}

func TestLateSegmentThatTheLogLacksIsLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	testutil.RequireValue(c.startPublisher(t.TempDir(), c.members[0]).Submit(t.Context(), newSubmission("final", "low", "")))
	revised := new(*c.members[0].listEntries("final", 1)[0])
	revised.Renditions = []media.Rendition{{Bitrate: 1, Length: 4, Digest: media.ComputeDigest([]byte("late"))}}
	testutil.WaitUntil(t, "the replica reports the segment as lost", func() bool {
		_, err := c.members[0].feed.FetchSegment(t.Context(), feed.NewSegmentRequest(revised, 0, feed.Replay), func(feed.Progress) {})
		return errors.Is(err, media.ErrLost)
	})
}

func TestSegmentOfAFreedChannelIsExpired(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(settings *config.OriginSettings) { settings.Retention = time.Second })
	m, client := c.members[0], c.deployment.NewClient(pki.RolePublisher)
	for first := 0; first <= timeline.MaxChannelCount; first += upload.MaxEntryCount {
		var entries []upload.Entry
		for index := range upload.MaxEntryCount {
			entries = append(entries, upload.Entry{
				Channel: fmt.Sprint("channel-", first+index), Sequence: uint64(1 + first/timeline.MaxChannelCount),
				Duration: time.Second, TargetDuration: time.Second, Renditions: []media.Rendition{{Bitrate: 1}},
			})
		}
		manifest := testutil.RequireValue(upload.EncodeManifest(entries))
		testutil.WaitUntil(t, "the channels are saved", func() bool {
			response, err := client.Post("https://"+m.address+upload.EntriesPath, "", bytes.NewReader(manifest))
			testutil.RequireSuccess(t, err)
			defer response.Body.Close()
			var result upload.Result
			return json.NewDecoder(response.Body).Decode(&result) == nil && result.Outcome == upload.Saved
		})
	}
	request := feed.NewSegmentRequest(&media.Entry{Channel: "channel-0", Sequence: 1, Renditions: []media.Rendition{{Bitrate: 1, Length: 1}}}, 0, feed.Replay)
	if _, err := m.feed.FetchSegment(t.Context(), request, func(feed.Progress) {}); !errors.Is(err, media.ErrExpired) {
		t.Errorf("FetchSegment returned the error %v, expected ErrExpired", err)
	}
}
