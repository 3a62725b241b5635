package operations

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// drainGracePeriod is the time after the deadline in which an edge closes its last sessions.
const drainGracePeriod = 5 * time.Second

// Drain makes each of edges move its viewers away within deadline, and waits until all are empty.
// The edges admit no viewer until CancelDrain or a restart.
func (c *Client) Drain(ctx context.Context, edges []config.Node, deadline time.Duration) error {
	err := c.sendToNodes(ctx, http.MethodPost, edges, edge.DrainPath+"?deadline="+deadline.String())
	if err != nil {
		return err
	}
	return wait.PollUntilSuccess(ctx, pollInterval, deadline+drainGracePeriod, func() error {
		return runOnNodes(edges, func(_ int, target config.Node) error { return c.requireNoViewers(ctx, target) })
	})
}

// CancelDrain makes edges admit viewers again.
func (c *Client) CancelDrain(ctx context.Context, edges []config.Node) error {
	return c.sendToNodes(ctx, http.MethodDelete, edges, edge.DrainPath)
}

func (c *Client) requireNoViewers(ctx context.Context, target config.Node) error {
	status, err := c.GetStatus(ctx, target)
	if err != nil {
		return err
	}
	report, ok := DecodeDetails[loadreport.Report](status)
	if !ok {
		return errors.New("the status has no viewer count")
	}
	if report.ViewerCount > 0 {
		return fmt.Errorf("%d viewers remain", report.ViewerCount)
	}
	return nil
}
