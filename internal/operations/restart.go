package operations

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/origin"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// RestartOptions controls RestartNodes.
type RestartOptions struct {
	// Timeout is the time for one node to drain, exit, be started by its supervisor and become ready.
	Timeout time.Duration
	// Pause is the time between a node's readiness and the next node's stop, in which its peers reconnect.
	Pause time.Duration
	// OnCutOff, if not nil, allows the stop of an edge with viewers that cannot move, and is called before it.
	OnCutOff func(target config.Node, viewers string)
	// OnRestarted is called after each node, possibly from several goroutines.
	OnRestarted func(target config.Node, elapsed time.Duration)
}

// RestartNodes restarts targets so that at most one origin replica, and one other node of each region,
// is down at a time. A supervisor must start each node after it exits. The first failure ends the restart.
func (c *Client) RestartNodes(ctx context.Context, deployment *config.Config, targets []config.Node, options RestartOptions) error {
	var replicas []config.Node
	targetsByRegion, steeringByRegion := map[string][]config.Node{}, map[string][]config.Node{}
	for _, target := range targets {
		switch target.Role {
		case pki.RoleOrigin:
			replicas = append(replicas, target)
		case pki.RoleSteering:
			steeringByRegion[target.Region] = append(steeringByRegion[target.Region], target)
		default:
			targetsByRegion[target.Region] = append(targetsByRegion[target.Region], target)
		}
	}
	if err := c.restartReplicas(ctx, deployment, replicas, options); err != nil {
		return err
	}
	if err := c.restartRegions(ctx, deployment, targetsByRegion, options); err != nil {
		return err
	}
	// Steering is last, because after an upgrade it can issue URLs that only upgraded edges serve.
	return c.restartRegions(ctx, deployment, steeringByRegion, options)
}

// restartReplicas restarts targets, and takes those with a full disk first: once one of two has space, publishing needs the third replica.
func (c *Client) restartReplicas(ctx context.Context, deployment *config.Config, targets []config.Node, options RestartOptions) error {
	for len(targets) > 0 {
		statuses := c.CollectStatuses(ctx, deployment.ListNodes()[:config.OriginReplicaCount])
		index := max(0, slices.IndexFunc(targets, func(target config.Node) bool { return isInQuorumWithFullDisk(statuses[target.Index]) }))
		target := targets[index]
		if err := checkPeersAllowRestart(statuses[target.Index], slices.Concat(statuses[:target.Index], statuses[target.Index+1:])); err != nil {
			return fmt.Errorf("not stopping %s, because it needs both other replicas to rejoin: %w", target.Name, err)
		}
		if err := c.restartAndPause(ctx, target, options); err != nil {
			return err
		}
		targets = slices.Delete(targets, index, index+1)
	}
	return nil
}

func (c *Client) restartRegions(ctx context.Context, deployment *config.Config, targetsByRegion map[string][]config.Node, options RestartOptions) error {
	var regionsMutex sync.RWMutex
	group, ctx := errgroup.WithContext(ctx)
	for _, regionTargets := range targetsByRegion {
		group.Go(func() error { return c.restartSequentially(ctx, deployment, regionTargets, &regionsMutex, options) })
	}
	return group.Wait()
}

// checkPeersAllowRestart requires two ready peers, or a ready one and a dead one that is suspended. Publishing then pauses for the
// restart. A peer that runs but is not ready needs the operator's attention first, unless two full disks have already stopped publishing.
func checkPeersAllowRestart(target NodeStatus, peers []NodeStatus) error {
	for index, peer := range peers {
		other := peers[1-index]
		if peer.IsReady && other.Error != "" && peer.Origin != nil && peer.Origin.Suspended == other.Name {
			return nil
		}
		if isInQuorumWithFullDisk(peer) && (isInQuorumWithFullDisk(other) || other.IsReady && isInQuorumWithFullDisk(target)) {
			return nil
		}
	}
	return RequireAllReady(peers)
}

// isInQuorumWithFullDisk reports whether status is that of a replica that votes and serves, and is not ready only because its disk takes no segment.
func isInQuorumWithFullDisk(status NodeStatus) bool {
	details := status.Origin
	return details != nil && details.IsDiskFull && details.Phase == replica.PhaseActive && details.HasQuorum &&
		details.Suspended != status.Name && details.AwaitedFileCount == 0 && details.AbandonedID == 0
}

// RecoverWithout makes the other origin replicas give up absent, and waits until both are ready and hold every segment.
func (c *Client) RecoverWithout(ctx context.Context, deployment *config.Config, absent config.Node, acceptsLoss bool, timeout time.Duration) error {
	if _, err := c.GetStatus(ctx, absent); err == nil {
		return fmt.Errorf("%s is running; stop it, or let it reach the other replicas", absent.Name)
	}
	remaining := slices.Delete(deployment.ListNodes()[:config.OriginReplicaCount], absent.Index, absent.Index+1)
	err := c.sendToNodes(ctx, http.MethodPost, remaining, fmt.Sprintf("%s%s?accept_loss=%t", origin.RecoverWithoutPath, absent.Name, acceptsLoss))
	if refusal, ok := errors.AsType[*httpcall.StatusError](err); ok && refusal.StatusCode == http.StatusPreconditionFailed {
		return fmt.Errorf("this may lose saved segments: if the disk of %s or %s was replaced, restored or damaged, only %s may hold the newest ones; "+
			"start %[3]s, or make sure that it is stopped and repeat the command with --accept-loss", remaining[0].Name, remaining[1].Name, absent.Name)
	}
	if err != nil {
		return err
	}
	statuses := c.CollectReadyStatuses(ctx, remaining, timeout)
	if index := slices.IndexFunc(statuses, func(status NodeStatus) bool { return !status.IsReady }); index >= 0 {
		return fmt.Errorf("%w: %s", RequireAllReady(statuses), cmp.Or(statuses[index].Error, statuses[index].NotReadyReason))
	}
	return nil
}

// restartSequentially restarts targets, which are of one region. A node whose work its own region can take over shares
// regionsMutex with those of other regions. Any other node holds it alone, so that the nodes on which it relies keep running.
func (c *Client) restartSequentially(ctx context.Context, deployment *config.Config, targets []config.Node, regionsMutex *sync.RWMutex, options RestartOptions) error {
	for _, target := range targets {
		restartBeside := func(peers []config.Node, lock sync.Locker) error {
			lock.Lock()
			defer lock.Unlock()
			if err := c.checkTakeover(ctx, target, peers); err != nil {
				return err
			}
			if target.Role == pki.RoleEdge && slices.ContainsFunc(peers, func(peer config.Node) bool { return peer.Region != target.Region }) {
				if err := c.waitForSteering(ctx, deployment, target, peers, options.Timeout); err != nil {
					return err
				}
			}
			return c.restartAndPause(ctx, target, options)
		}
		peers := slices.DeleteFunc(deployment.ListNodes(), func(peer config.Node) bool { return peer.Role != target.Role || peer.Name == target.Name })
		regionPeers := slices.DeleteFunc(slices.Clone(peers), func(peer config.Node) bool { return peer.Region != target.Region })
		err := errNoTakeover
		if len(regionPeers) > 0 {
			err = restartBeside(regionPeers, regionsMutex.RLocker())
		}
		if errors.Is(err, errNoTakeover) {
			err = restartBeside(peers, regionsMutex)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) restartAndPause(ctx context.Context, target config.Node, options RestartOptions) error {
	if viewers, cause := c.findStrandedViewers(ctx, target); viewers != "" {
		if options.OnCutOff == nil {
			return fmt.Errorf("not stopping %s, because it has %s, and %s; run `spillway drain %[1]s` and wait until they have left, or cut them off with --force", target.Name, viewers, cause)
		}
		options.OnCutOff(target, viewers)
	}
	startTime := time.Now()
	if err := c.restartNode(ctx, target, options.Timeout); err != nil {
		return fmt.Errorf("%s: %w", target.Name, err)
	}
	options.OnRestarted(target, time.Since(startTime))
	return wait.Sleep(ctx, options.Pause)
}

// findStrandedViewers describes the viewers that a restart of target may cut off, and why. Both are empty if there are none.
func (c *Client) findStrandedViewers(ctx context.Context, target config.Node) (viewers, cause string) {
	targets := []config.Node{target}
	switch details := c.CollectStatuses(ctx, targets)[0].Edge; {
	case details == nil:
	case details.KeptCount == nil && details.PinnedCount > 0:
		return describePinnedViewers(details.PinnedCount), "no `spillway cluster` keeps their connections"
	case details.KeptCount != nil && max(*details.KeptCount, details.PinnedCount) > 0 && c.fetchPreviews(ctx, targets)[target.Name].AbandonsAddress:
		return fmt.Sprintf("%d HLS players", max(*details.KeptCount, details.PinnedCount)), "its file changes the viewer_address in their URLs"
	}
	return "", ""
}

func (c *Client) restartNode(ctx context.Context, target config.Node, timeout time.Duration) error {
	before, err := c.GetStatus(ctx, target)
	if err != nil {
		return err
	}
	if _, err := c.sendRequest(ctx, http.MethodPost, target, node.StopPath+node.RestartQuery); err != nil {
		return err
	}
	return wait.PollUntilSuccess(ctx, pollInterval, timeout, func() error {
		after, err := c.GetStatus(ctx, target)
		switch {
		case err != nil:
			return err
		case after.StartTime.Equal(before.StartTime):
			return errors.New("the previous process is still running")
		case !after.IsReady && (!isInQuorumWithFullDisk(decodeStatus(before)) || !isInQuorumWithFullDisk(decodeStatus(after))):
			return fmt.Errorf("the new process is not ready: %s", after.NotReadyReason)
		default:
			return nil
		}
	})
}

func decodeStatus(status node.Status) NodeStatus {
	decoded := NodeStatus{Status: status}
	decoded.DecodeDetails()
	return decoded
}
