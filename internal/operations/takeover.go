package operations

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// summaryTimeout exceeds the longest interval at which steering fetches the summary of another region.
const summaryTimeout = 15 * time.Second

var errNoTakeover = errors.New("no other node can take over")

// checkTakeover returns errNoTakeover if target does work that peers, which have its role, cannot do.
func (c *Client) checkTakeover(ctx context.Context, target config.Node, peers []config.Node) error {
	statuses := c.CollectStatuses(ctx, append([]config.Node{target}, peers...))
	own, readyPeers := statuses[0], slices.DeleteFunc(statuses[1:], func(peer NodeStatus) bool { return !peer.IsReady })
	if own.Edge != nil {
		movingCount := own.Edge.ViewerCount
		if own.Edge.KeptCount != nil {
			movingCount -= *own.Edge.KeptCount
		}
		if slotCount := countFreeSlots(own.Edge, readyPeers); slotCount < movingCount {
			return fmt.Errorf("not stopping %s, because %w: it has %d viewers, and the ready edges have room for %d; `spillway drain %[1]s` would cut off the rest",
				target.Name, errNoTakeover, movingCount, slotCount)
		}
	} else if own.IsReady && len(peers) > 0 && len(readyPeers) == 0 {
		return fmt.Errorf("not stopping %s, because %w: it is the last ready node with the role %s", target.Name, errNoTakeover, target.Role)
	}
	return nil
}

// waitForSteering waits until steering can place the viewers of target, an edge, on peers. Its summary of a region can predate a peer's restart.
func (c *Client) waitForSteering(ctx context.Context, deployment *config.Config, target config.Node, peers []config.Node, timeout time.Duration) error {
	steeringNodes := slices.DeleteFunc(deployment.ListNodes(), func(entry config.Node) bool { return entry.Role != pki.RoleSteering })
	err := wait.PollUntilSuccess(ctx, pollInterval, min(timeout, summaryTimeout), func() error {
		statuses := c.CollectStatuses(ctx, steeringNodes)
		return c.checkTakeover(ctx, target, slices.DeleteFunc(slices.Clone(peers), func(peer config.Node) bool {
			return peer.Region != target.Region && !canSpill(statuses, target.Region, peer.Region)
		}))
	})
	if errors.Is(err, errNoTakeover) {
		return fmt.Errorf("%w; further edges have room, but steering cannot place viewers in their regions, see `spillway status steering`", err)
	}
	return err
}

// canSpill reports whether steering nodes with statuses can place viewers of sourceRegion in targetRegion.
func canSpill(statuses []NodeStatus, sourceRegion, targetRegion string) bool {
	isReachable := map[string]bool{}
	isTarget := func(region placement.RegionStatus) bool { return region.Name == targetRegion }
	for _, status := range statuses {
		isReachable[status.Region] = isReachable[status.Region] || status.Error == ""
		if status.Region == sourceRegion && status.Steering != nil && !slices.ContainsFunc(status.Steering.Regions, isTarget) {
			return false
		}
	}
	return !slices.ContainsFunc(statuses, func(status NodeStatus) bool {
		return (status.Region == sourceRegion || status.Region == targetRegion) && !isReachable[status.Region]
	})
}

// countFreeSlots returns how many viewers with the mean floor of source's viewers fit on edges.
func countFreeSlots(source *edge.Status, edges []NodeStatus) (slotCount int) {
	meanFloor := source.FloorLoad / int64(max(source.ViewerCount, 1))
	for _, status := range edges {
		if peer := status.Edge; peer != nil {
			freeRate := cmp.Or(peer.FloorCapacity, peer.Capacity) - peer.FloorLoad
			slotCount += max(min(peer.MaxViewers+peer.ReservedSlotCount-peer.ViewerCount, int(freeRate/max(meanFloor, 1))), 0)
		}
	}
	return slotCount
}
