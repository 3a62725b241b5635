package operations

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge"
)

var errNoTakeover = errors.New("no other node can take over")

// checkTakeover returns errNoTakeover if target does work that peers, which have its role, cannot do.
func (c *Client) checkTakeover(ctx context.Context, target config.Node, peers []config.Node) error {
	statuses := c.CollectStatuses(ctx, append([]config.Node{target}, peers...))
	own, readyPeers := statuses[0], slices.DeleteFunc(statuses[1:], func(peer NodeStatus) bool { return !peer.IsReady })
	if own.Edge != nil {
		if slotCount := countFreeSlots(own.Edge, readyPeers); slotCount < own.Edge.ViewerCount {
			return fmt.Errorf("not stopping %s, because %w: it has %d viewers, and the ready edges have room for %d; `spillway drain %[1]s` would cut off the rest",
				target.Name, errNoTakeover, own.Edge.ViewerCount, slotCount)
		}
	} else if own.IsReady && len(peers) > 0 && len(readyPeers) == 0 {
		return fmt.Errorf("not stopping %s, because %w: it is the last ready node with the role %s", target.Name, errNoTakeover, target.Role)
	}
	return nil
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
