package origin

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// testPublisher is a running publisher that records its events.
type testPublisher struct {
	*publisher.Publisher
	spoolDirectory string
	stop           func()
	mutex          sync.Mutex
	events         []publisher.Event
}

// startPublisher uploads to first until it fails.
func (c *testCluster) startPublisher(spoolDirectory string, first *member) *testPublisher {
	p := &testPublisher{spoolDirectory: spoolDirectory}
	options := publisher.Options{
		SpoolDirectory: spoolDirectory, HTTPClient: c.deployment.NewClient(pki.RolePublisher), Logger: slog.New(slog.DiscardHandler),
		OnEvent: func(event publisher.Event) {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.events = append(p.events, event)
		},
	}
	for offset := range c.members {
		options.OriginAddresses = append(options.OriginAddresses, c.members[(slices.Index(c.members, first)+offset)%len(c.members)].address)
	}
	var err error
	p.Publisher, err = publisher.Open(options)
	testutil.RequireSuccess(c, err)
	stopRun := c.startTask(p.Run)
	p.stop = sync.OnceFunc(func() {
		stopRun()
		testutil.RequireSuccess(c, p.Close())
	})
	c.Cleanup(p.stop)
	return p
}

func (c *testCluster) startPlan(p *testPublisher, plan *synthetic.Plan) (stop func()) {
	return c.startTask(func(ctx context.Context) error { return publisher.RunPlan(ctx, p.Publisher, plan, time.Time{}) })
}

func (p *testPublisher) listEvents(eventType publisher.EventType) []publisher.Event {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(p.events), func(event publisher.Event) bool { return event.Type != eventType })
}

func (p *testPublisher) clearEvents() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.events = nil
}

func (p *testPublisher) waitForAcknowledgements(t testing.TB, count int) {
	t.Helper()
	testutil.WaitUntil(t, fmt.Sprint(count, " uploads are acknowledged"), func() bool {
		return len(p.listEvents(publisher.EventAcknowledged)) >= count
	})
}

func newTestStream() synthetic.Stream {
	return synthetic.Stream{
		Seed: 1, Channel: "match", Bitrates: []int64{400_000, 2_000_000}, SegmentDuration: 50 * time.Millisecond, MinSizeFactor: 0.8, MaxSizeFactor: 1.2,
	}
}

// saveSequences saves stream up to lastSequence.
func (c *testCluster) saveSequences(p *testPublisher, stream synthetic.Stream, lastSequence int) {
	schedule := synthetic.Schedule{Stream: stream, History: time.Duration(lastSequence) * stream.SegmentDuration}
	testutil.RequireSuccess(c, publisher.SaveHistory(c.Context(), p.Publisher, &synthetic.Plan{Schedules: []synthetic.Schedule{schedule}}))
}

// newSubmission has one rendition per element of segments; an empty one is a gap.
func newSubmission(channel string, segments ...string) *publisher.Submission {
	submission := &publisher.Submission{Channel: channel, Duration: 100 * time.Millisecond, TargetDuration: 100 * time.Millisecond}
	for index, segment := range segments {
		submission.Renditions = append(submission.Renditions, media.Rendition{Bitrate: int64(index + 1)})
		submission.Segments = append(submission.Segments, []byte(segment))
	}
	return submission
}

func (c *testCluster) submitSegments(p *testPublisher, segments ...string) (index uint64) {
	index, err := p.Submit(c.Context(), newSubmission("match", segments...))
	testutil.RequireSuccess(c, err)
	return index
}

func (c *testCluster) flushSpool(p *testPublisher) {
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	testutil.RequireSuccess(c, p.Flush(ctx))
}

func (c *testCluster) restartPublisher(p *testPublisher) *testPublisher {
	p.stop()
	return c.startPublisher(p.spoolDirectory, c.members[0])
}
