package operations

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// drainGracePeriod is the time after the deadline in which an edge closes its last sessions.
const drainGracePeriod = 5 * time.Second

// Drain makes each of edges move its viewers away within deadline, and waits until all are empty. It returns an
// error if an edge has cut viewers off instead. The edges admit no viewer until CancelDrain or a restart.
func (c *Client) Drain(ctx context.Context, edges []config.Node, deadline time.Duration) error {
	initial, final := c.CollectStatuses(ctx, edges), make([]edge.Status, len(edges))
	if err := c.sendToNodes(ctx, http.MethodPost, edges, edge.DrainPath+"?deadline="+deadline.String()); err != nil {
		return err
	}
	err := wait.PollUntilSuccess(ctx, pollInterval, deadline+drainGracePeriod, func() error {
		return runOnNodes(edges, func(index int, target config.Node) (err error) {
			final[index], err = c.requireDrainEnded(ctx, target)
			return err
		})
	})
	if err != nil {
		return err
	}
	return runOnNodes(edges, func(index int, _ config.Node) error {
		before := cmp.Or(initial[index].Edge, &edge.Status{})
		if cutOffCount := final[index].CutOffCount - before.CutOffCount; cutOffCount > 0 {
			return fmt.Errorf("sessions cut off at the deadline: %d; check that other edges have room, or run `spillway drain --cancel`", cutOffCount)
		}
		if !final[index].Draining {
			return errors.New("the edge has restarted, or the drain was cancelled")
		}
		return nil
	})
}

// CancelDrain makes edges admit viewers again.
func (c *Client) CancelDrain(ctx context.Context, edges []config.Node) error {
	return c.sendToNodes(ctx, http.MethodDelete, edges, edge.DrainPath)
}

func (c *Client) requireDrainEnded(ctx context.Context, target config.Node) (edge.Status, error) {
	status := c.CollectStatuses(ctx, []config.Node{target})[0]
	if status.Edge == nil {
		return edge.Status{}, errors.New(cmp.Or(status.Error, "the status has no viewer count"))
	}
	details := *status.Edge
	if details.Draining && details.ViewerCount > 0 && details.PinnedCount > 0 {
		return details, fmt.Errorf("%d viewers remain, and the edge still serves or redirects %s", details.ViewerCount, describePinnedViewers(details.PinnedCount))
	}
	if details.Draining && details.ViewerCount > 0 {
		return details, fmt.Errorf("%d viewers remain", details.ViewerCount)
	}
	if details.Draining && details.PinnedCount > 0 {
		return details, fmt.Errorf("the edge still redirects %s, so stopping it would cut them off", describePinnedViewers(details.PinnedCount))
	}
	return details, nil
}

func describePinnedViewers(count int) string {
	return fmt.Sprintf("%d HLS players that cannot change their edge (Chromium's own, VLC, mpv, ffmpeg or GStreamer)", count)
}
