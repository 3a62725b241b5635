package publisher

import (
	"context"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestSyntheticSessionUploadsCandidatesWhoseBytesMatchTheirNumbers(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, p, _ *simulatedPublisher) {
		stream := synthetic.Stream{Seed: 1, Channel: "match", Bitrates: []int64{8000}, SegmentDuration: segmentDuration, MinSizeFactor: 1, MaxSizeFactor: 1}
		plan := &synthetic.Plan{Schedules: []synthetic.Schedule{{Stream: stream, History: time.Minute, Session: 1}}}
		testutil.RequireSuccess(t, SaveHistory(p.link.Context(), p.Publisher, plan))
		start := time.Now().Add(5 * time.Second)
		// The process without a link leaves its segments in the spool.
		for _, isCut := range []bool{false, true, false} {
			p = p.restartAfter(5 * time.Second)
			p.setLinkCut(isCut)
			ctx, cancel := context.WithTimeout(p.link.Context(), 10500*time.Millisecond)
			_ = RunPlan(ctx, p.Publisher, plan, start) // It ends with the error of ctx.
			cancel()
		}
		origin.runLocked(func() {
			if expectedCount := 30 + 21; len(origin.saved) != expectedCount {
				t.Errorf("the origin has %d entries, expected %d", len(origin.saved), expectedCount)
			}
			for _, entry := range origin.saved {
				if entry.Renditions[0].Digest != media.ComputeDigest(stream.GenerateSegment(0, entry.Sequence)) {
					t.Errorf("entry %d has the bytes of another sequence number", entry.Sequence)
				}
			}
			if len(p.link.events) == 0 || p.link.events[0].Session == 0 {
				t.Errorf("expected the events of candidates, got %+v", p.link.events)
			}
		})
	})
}
