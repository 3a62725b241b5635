package operations

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/origin"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// NodeStatus is a node's status, or the reason why it is unknown.
type NodeStatus struct {
	node.Status
	Address string `json:"address"`
	// Error is empty if the node responded.
	Error string `json:"error,omitempty"`
	// IsUnlisted marks an edge that the operator's file lacks, and HasOtherConfig a node whose configuration differs otherwise.
	IsUnlisted     bool `json:"unlisted,omitempty"`
	HasOtherConfig bool `json:"other_config,omitempty"`
	// At most one of these is set, from Details.
	Origin   *origin.Status   `json:"-"`
	Shield   *relay.Report    `json:"-"`
	Steering *steering.Status `json:"-"`
	Edge     *edge.Status     `json:"-"`
}

// CollectStatuses queries targets concurrently. The result has the order of targets.
func (c *Client) CollectStatuses(ctx context.Context, targets []config.Node) []NodeStatus {
	statuses := make([]NodeStatus, len(targets))
	// Each error is stored in its NodeStatus.
	_ = runOnNodes(targets, func(index int, target config.Node) error {
		status, err := c.GetStatus(ctx, target)
		statuses[index] = NodeStatus{Status: status, Address: target.Address}
		if err != nil {
			statuses[index].Status = node.Status{Name: target.Name, Role: target.Role, Region: target.Region}
			statuses[index].Error = err.Error()
		}
		statuses[index].DecodeDetails()
		return err
	})
	return statuses
}

// CollectReadyStatuses repeats CollectStatuses until all targets are ready or timeout has passed.
func (c *Client) CollectReadyStatuses(ctx context.Context, targets []config.Node, timeout time.Duration) []NodeStatus {
	var statuses []NodeStatus
	// After a timeout, statuses shows which nodes are not ready.
	_ = wait.PollUntilSuccess(ctx, pollInterval, timeout, func() error {
		statuses = c.CollectStatuses(ctx, targets)
		return RequireAllReady(statuses)
	})
	return statuses
}

// RequireAllReady returns an error if any node is unreachable or not ready.
func RequireAllReady(statuses []NodeStatus) error {
	var names []string
	for _, status := range statuses {
		if !status.IsReady {
			names = append(names, status.Name)
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("%d of %d nodes are not ready, first %s", len(names), len(statuses), names[0])
	}
	return nil
}

// GetState returns "ready", "not ready" or "unreachable".
func (s NodeStatus) GetState() string {
	switch {
	case s.Error != "":
		return "unreachable"
	case s.IsReady:
		return "ready"
	default:
		return "not ready"
	}
}

// WriteStatusTable writes one row per node.
func WriteStatusTable(output io.Writer, statuses []NodeStatus, now time.Time) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tROLE\tREGION\tSTATE\tVERSION\tUPTIME\tDETAILS")
	for _, status := range statuses {
		uptime, details := "-", status.Error
		if status.Error == "" {
			uptime, details = now.Sub(status.StartTime).Round(time.Second).String(), summarizeDetails(status)+summarizeAddresses(status.ServiceAddress)
			if fault := cmp.Or(status.NotReadyReason, status.Warning); fault != "" {
				details = fault + "; " + details
			}
		}
		if status.IsUnlisted {
			details += ", unlisted"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", status.Name, status.Role, cmp.Or(status.Region, "-"),
			status.GetState(), cmp.Or(status.Version, "-"), uptime, details)
	}
	return cmp.Or(table.Flush(), writeConfigurations(output, statuses), writeChannels(output, statuses))
}
