package operations

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// trialDuration exceeds the time in which a node notices that it has lost the stream, and an edge evicts its excess.
const trialDuration = 3 * time.Second

// ReloadAtOnce makes each of targets read its configuration and secrets again. The error names every node that did not.
func (c *Client) ReloadAtOnce(ctx context.Context, targets []config.Node) error {
	return c.sendToNodes(ctx, http.MethodPost, targets, node.ReloadPath)
}

// ReloadInStages is ReloadAtOnce, unless the change would harm viewers. It refuses limits that leave viewers without room,
// and if a stage is harmed, it reverts every node that it has reloaded. See journal/staged-reload.md.
func (c *Client) ReloadInStages(ctx context.Context, deployment *config.Config, targets []config.Node) error {
	edges := config.FilterNodes(deployment.ListNodes(), []string{string(pki.RoleEdge)})
	others := slices.DeleteFunc(slices.Clone(targets), func(target config.Node) bool { return target.Role == pki.RoleEdge })
	plan := newReloadPlan(c.CollectStatuses(ctx, append(others, edges...)), deployment.Regions...)
	if err := plan.checkLimits(c.fetchPreviews(ctx, plan.listPreviewTargets(targets))); err != nil {
		return fmt.Errorf("no node was reloaded, because %w; correct the files, or evict them with --force", err)
	}
	if plan.needsBaseline() {
		if err := wait.Sleep(ctx, trialDuration); err != nil {
			return err
		}
	}
	var reloaded []config.Node
	var refusals []error
	for _, stage := range plan.divideIntoStages(targets) {
		accepted, before, err := c.reloadStage(ctx, plan, stage)
		reloaded, refusals = append(reloaded, accepted...), append(refusals, err)
		if harm := c.observeStage(ctx, plan, accepted, before); harm != nil {
			return errors.Join(append(refusals, c.revertReload(context.WithoutCancel(ctx), reloaded, len(targets), harm))...)
		}
	}
	return errors.Join(refusals...)
}

// fetchPreviews omits an edge of version 0.5, and one with an invalid file, which its reload reports.
func (c *Client) fetchPreviews(ctx context.Context, edges []config.Node) map[string]node.ReloadPreview {
	bodies := make([][]byte, len(edges))
	runConcurrently(len(edges), maxConcurrentRequests, func(index int) {
		bodies[index], _ = c.sendRequest(ctx, http.MethodGet, edges[index], node.ReloadPath)
	})
	previews := map[string]node.ReloadPreview{}
	for index, body := range bodies {
		var preview node.ReloadPreview
		if json.Unmarshal(body, &preview) == nil {
			previews[edges[index].Name] = preview
		}
	}
	return previews
}

// reloadStage returns the nodes that accepted their files, and their statuses just before.
func (c *Client) reloadStage(ctx context.Context, plan *reloadPlan, stage []config.Node) (accepted []config.Node, before []NodeStatus, err error) {
	statuses, isAccepted := make([]NodeStatus, len(stage)), make([]bool, len(stage))
	err = runOnNodes(stage, func(index int, target config.Node) error {
		if statuses[index] = plan.statuses[target.Name]; statuses[index].Error == "" {
			statuses[index] = c.CollectStatuses(ctx, stage[index:index+1])[0]
		}
		_, err := c.sendRequest(ctx, http.MethodPost, target, node.ReloadPath)
		isAccepted[index] = err == nil
		return err
	})
	for index, target := range stage {
		if isAccepted[index] {
			accepted, before = append(accepted, target), append(before, statuses[index])
		}
	}
	return accepted, before, err
}

// observeStage returns what the reload has harmed on nodes, or nil.
func (c *Client) observeStage(ctx context.Context, plan *reloadPlan, nodes []config.Node, before []NodeStatus) error {
	isUnchanged := slices.EqualFunc(before, c.CollectStatuses(ctx, nodes), func(a, b NodeStatus) bool {
		return a.ConfigDigest == b.ConfigDigest && a.ClientMapDigest == b.ClientMapDigest
	})
	if len(nodes) == 0 || isUnchanged && plan.viewerCount < minHarmedCount {
		return ctx.Err()
	}
	if err := wait.Sleep(ctx, trialDuration); err != nil {
		return err
	}
	for index, after := range c.CollectStatuses(ctx, nodes) {
		if err := plan.findHarm(before[index], after); err != nil {
			return fmt.Errorf("%s %w", after.Name, err)
		}
	}
	return nil
}

func (c *Client) revertReload(ctx context.Context, reloaded []config.Node, targetCount int, harm error) error {
	stop := fmt.Errorf("stopped after %d of %d nodes, because %w", len(reloaded), targetCount, harm)
	if err := c.sendToNodes(ctx, http.MethodDelete, reloaded, node.ReloadPath); err != nil {
		return fmt.Errorf("%w; restore the files and reload with --force, because these nodes keep the change:\n%w", stop, err)
	}
	return fmt.Errorf("%w; they have returned to their previous configuration and secrets; correct the files before a node restarts, or apply them with --force", stop)
}
