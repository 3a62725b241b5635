package throttled

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/bolero-sports/spillway/internal/media/synthetic"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/publisher"
)

const channelsPerPublisher = 20

// runPublisher publishes small channels with a publisher's own code, and so with its probes and retries. A channel is served while its segments are being saved.
func (c *clients) runPublisher(ctx context.Context, index int) {
	var plan synthetic.Plan
	reports := map[string]reportFunc{}
	for number := range channelsPerPublisher {
		stream := synthetic.Stream{
			Seed: 1, Channel: fmt.Sprintf("channel-%d-%d", index, number), Bitrates: []int64{8e3, 12e3, 16e3, 20e3, 24e3},
			SegmentDuration: 2 * time.Second, MinSizeFactor: 0.8, MaxSizeFactor: 1.2,
		}
		plan.Schedules = append(plan.Schedules, synthetic.Schedule{Stream: stream, Phase: stream.SegmentDuration * time.Duration(number) / channelsPerPublisher})
		reports[stream.Channel] = c.watchClient(ctx, false)
	}
	httpClient, err := node.NewClient(c.nodes.Config, pki.RolePublisher, nil)
	if err != nil {
		return
	}
	defer httpClient.CloseIdleConnections()
	options := publisher.Options{
		SpoolDirectory: fmt.Sprint(c.nodes.GetDirectory(), "/spool-", index), HTTPClient: httpClient, Logger: slog.New(slog.DiscardHandler),
		OnEvent: func(event publisher.Event) {
			if event.Type == publisher.EventAcknowledged {
				reports[event.Channel](outcomeServed, 0)
			}
		},
	}
	for _, replica := range c.nodes.Config.Origins {
		options.OriginAddresses = append(options.OriginAddresses, replica.Address)
	}
	defer os.RemoveAll(options.SpoolDirectory)
	p, err := publisher.Open(options)
	if err != nil {
		return
	}
	defer p.Close()
	// The channels of a publisher that fails count as unanswered.
	_ = p.RunSource(ctx, func(ctx context.Context) error { return publisher.RunPlan(ctx, p, &plan, time.Time{}) })
}
