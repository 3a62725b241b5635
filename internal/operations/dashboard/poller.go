package dashboard

import (
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations"
	"github.com/bolero-sports/spillway/internal/operations/overview"
)

const (
	pollInterval = time.Second
	// responseTimeout is how long a poll waits. A later response is used by the next poll.
	responseTimeout = 600 * time.Millisecond
	// maxStatusAge is how long a status stands in for a response that has not arrived.
	maxStatusAge = 2500 * time.Millisecond
	// maxPolledEdgeCount covers the edges of a few regions.
	maxPolledEdgeCount = 256
)

// poller keeps the latest status of each node, with at most one request in flight to it.
type poller struct {
	client     *operations.Client
	configPath string
	// deployment is the last valid version of the file, and configError describes a later one.
	deployment  *config.Config
	configError error
	configTime  time.Time

	requests sync.WaitGroup
	mutex    sync.Mutex
	targets  map[string]*target
}

type target struct {
	node        overview.Node
	receiveTime time.Time
	isInFlight  bool
}

// reloadConfig reads the configuration file if it has changed. It also renews the client, whose secrets may be new.
func (p *poller) reloadConfig() error {
	info, err := os.Stat(p.configPath)
	if err != nil {
		return err
	}
	if p.configError == nil && info.ModTime().Equal(p.configTime) {
		return nil
	}
	deployment, err := config.Load(p.configPath)
	if err != nil {
		return err
	}
	client, err := operations.NewClient(deployment, pki.RoleMonitor, pki.RoleAdmin)
	if err != nil {
		return err
	}
	if p.client != nil {
		p.client.Close()
	}
	p.client, p.deployment, p.configTime = client, deployment, info.ModTime()
	return nil
}

// pollNodes returns the status of every node but the edges outside edgeNames, within responseTimeout except for a node's first one.
func (p *poller) pollNodes(ctx context.Context, edgeNames []string) []overview.Node {
	p.configError = p.reloadConfig()
	edgeNames = edgeNames[:min(len(edgeNames), maxPolledEdgeCount)]
	entries := slices.DeleteFunc(p.deployment.ListNodes(), func(entry config.Node) bool {
		return entry.Role == pki.RoleEdge && !slices.Contains(edgeNames, entry.Name)
	})
	timeout := responseTimeout
	if p.targets == nil {
		timeout = maxStatusAge // The first poll includes the handshakes.
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	responses, requestCount := p.startRequests(ctx, entries)
	for range requestCount {
		select {
		case <-responses:
		case <-waitContext.Done():
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	nodes := make([]overview.Node, len(entries))
	for index, entry := range entries {
		latest := p.targets[entry.Name]
		nodes[index] = latest.node
		nodes[index].IsDelayed = latest.isInFlight
		if time.Since(latest.receiveTime) > maxStatusAge {
			nodes[index] = overview.Node{NodeStatus: operations.NodeStatus{
				Status: node.Status{Name: entry.Name, Role: entry.Role, Region: entry.Region}, Error: "no response",
			}}
		}
	}
	return nodes
}

func (p *poller) startRequests(ctx context.Context, entries []config.Node) (responses chan struct{}, requestCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous, client := p.targets, p.client
	p.targets, responses = make(map[string]*target, len(entries)), make(chan struct{}, len(entries))
	for _, entry := range entries {
		latest := previous[entry.Name]
		if latest == nil {
			latest = &target{}
		}
		p.targets[entry.Name] = latest
		if latest.isInFlight {
			continue
		}
		latest.isInFlight, requestCount = true, requestCount+1
		p.requests.Go(func() {
			decoded := overview.Node{NodeStatus: client.CollectStatuses(ctx, []config.Node{entry})[0]}
			p.mutex.Lock()
			defer p.mutex.Unlock()
			*latest = target{node: decoded, receiveTime: time.Now()}
			responses <- struct{}{}
		})
	}
	return responses, requestCount
}
