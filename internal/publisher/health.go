package publisher

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/upload"
)

// A request's duration cannot tell a large upload from a paused replica, so the
// client probes every replica all the time. It notices a pause within 450 ms,
// often before the next upload, and has a warm connection to the next replica.
const (
	probeInterval = 100 * time.Millisecond
	// minSuspicionDelay fits a TCP and a TLS handshake and a request at a round
	// trip of 100 ms. A more distant replica gets twice its last probe's duration.
	minSuspicionDelay = 350 * time.Millisecond
	probeTimeout      = 3 * time.Second
)

// healthTable holds the result of each replica's last probe. A replica counts as healthy before its first one.
type healthTable struct {
	mutex       sync.Mutex
	isSuspected []bool
	// changed is closed and replaced when isSuspected changes.
	changed chan struct{}
}

// getSnapshot returns an immutable isSuspected, and a channel that is closed when it is outdated.
func (t *healthTable) getSnapshot() (isSuspected []bool, changed <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isSuspected, t.changed
}

func (t *healthTable) setSuspected(replicaIndex int, isSuspected bool) (hasChanged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isSuspected[replicaIndex] == isSuspected {
		return false
	}
	t.isSuspected = slices.Clone(t.isSuspected)
	t.isSuspected[replicaIndex] = isSuspected
	close(t.changed)
	t.changed = make(chan struct{})
	return true
}

// monitorHealth probes the replicas until ctx is done.
func (c *originClient) monitorHealth(ctx context.Context) {
	var monitors sync.WaitGroup
	for replicaIndex := range c.addresses {
		monitors.Go(func() { c.monitorReplica(ctx, replicaIndex) })
	}
	monitors.Wait()
}

func (c *originClient) monitorReplica(ctx context.Context, replicaIndex int) {
	suspicionDelay := minSuspicionDelay
	for {
		startTime := time.Now()
		err := c.probeReplica(ctx, replicaIndex, suspicionDelay)
		if err == nil {
			suspicionDelay = max(minSuspicionDelay, 2*time.Since(startTime))
		}
		if ctx.Err() == nil {
			c.reportHealth(replicaIndex, err)
		}
		if node.Sleep(ctx, probeInterval) != nil {
			return
		}
	}
}

// probeReplica suspects the replica after suspicionDelay, and keeps waiting for its answer.
func (c *originClient) probeReplica(ctx context.Context, replicaIndex int, suspicionDelay time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		result <- c.sendRequest(ctx, http.MethodGet, c.addresses[replicaIndex], upload.HealthPath, nil, nil)
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(suspicionDelay):
		c.reportHealth(replicaIndex, fmt.Errorf("no answer within %s", suspicionDelay))
		return <-result
	}
}

func (c *originClient) reportHealth(replicaIndex int, err error) {
	switch hasChanged := c.health.setSuspected(replicaIndex, err != nil); {
	case hasChanged && err != nil:
		c.logger.Warn("origin replica is unavailable", "address", c.addresses[replicaIndex], "error", err)
	case hasChanged:
		c.logger.Info("origin replica is available", "address", c.addresses[replicaIndex])
	}
}
