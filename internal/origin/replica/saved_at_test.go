package replica_test

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// The spool reports a lost entry that a peer whose clock is 1 hour ahead has saved 10 s ago.
func TestFirstCandidateAfterALossHasTheClockOfTheLostEntry(t *testing.T) {
	s, a, b, _ := startCluster(t)
	s.startEncoders(1)()
	b.clockOffset = a.clockOffset + time.Hour
	s.checker.allowLoss()
	expected, isAcknowledged := a.process.GetWallTime().Add(time.Hour), false
	a.process.uploadEntry(upload.Entry{
		Channel: encodedChannelName, PublisherID: 1, Duration: segmentDuration, TargetDuration: segmentDuration, Candidate: upload.Candidate{Session: 1, Index: 6},
		Renditions: []media.Rendition{{Bitrate: 1, Length: 1, Digest: media.ComputeDigest([]byte("candidate"))}},
		Known:      upload.ChannelStatus{LastSequence: 5, End: 5 * segmentDuration, EndSavedAt: expected.Add(-10 * time.Second)},
	}, time.Minute, func(result upload.Result) { isAcknowledged = result.Outcome == upload.Saved })
	s.requireWithin(time.Second, "the upload is acknowledged", func() bool { return isAcknowledged })
	entries := a.process.replica.GetTimelines().Channels[encodedChannelName].Entries
	if last := entries[len(entries)-1]; last.Sequence != 6 || last.SavedAt.Sub(expected).Abs() > time.Second {
		t.Errorf("entry %d has SavedAt = %v, expected entry 6 with %v", last.Sequence, last.SavedAt, expected)
	}
}
