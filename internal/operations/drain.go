package operations

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
)

const (
	drainPath = "/v1/drain"
	// drainGracePeriod is the time after the deadline in which an edge closes its last sessions.
	drainGracePeriod = 5 * time.Second
)

// Drain makes each of edges move its viewers away within deadline, and waits until all are empty.
func (c *Client) Drain(ctx context.Context, edges []config.Node, deadline time.Duration) error {
	return runOnNodes(edges, func(_ int, edge config.Node) error {
		if _, err := c.sendRequest(ctx, http.MethodPost, edge, drainPath+"?deadline="+deadline.String()); err != nil {
			return err
		}
		return waitUntil(ctx, deadline+drainGracePeriod, func() error { return c.requireNoViewers(ctx, edge) })
	})
}

func (c *Client) requireNoViewers(ctx context.Context, edge config.Node) error {
	status, err := c.GetStatus(ctx, edge)
	if err != nil {
		return err
	}
	var details struct {
		ViewerCount int `json:"viewer_count"`
	}
	if err := json.Unmarshal(status.Details, &details); err != nil {
		return fmt.Errorf("decode status: %w", err)
	}
	if details.ViewerCount > 0 {
		return fmt.Errorf("%d viewers remain", details.ViewerCount)
	}
	return nil
}
