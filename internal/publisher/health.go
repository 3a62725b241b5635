package publisher

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/wait"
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

// health is the result of a replica's last probe. A replica counts as healthy before its first one.
type health uint32

const (
	healthy health = iota
	// suspected means that a probe is late. The replica may only be slow.
	suspected
	failed
)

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
			c.reportHealth(replicaIndex, healthy, nil)
		} else if ctx.Err() == nil {
			c.reportHealth(replicaIndex, failed, err)
		}
		if wait.Sleep(ctx, probeInterval) != nil {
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
		result <- c.sendRequest(ctx, http.MethodGet, c.addresses[replicaIndex], c.getProbePath(), nil, nil)
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(suspicionDelay):
		c.reportHealth(replicaIndex, suspected, fmt.Errorf("no answer within %s", suspicionDelay))
		return <-result
	}
}

func (c *originClient) reportHealth(replicaIndex int, state health, cause error) {
	if state == healthy && c.haveAllFailed() {
		c.reconnectTime.Store(new(time.Now()))
	}
	previous := health(c.healthStates[replicaIndex].Swap(uint32(state)))
	if previous != state {
		c.healthChanged.Notify()
	}
	switch {
	case previous == healthy && state != healthy:
		c.logger.Warn("origin replica is unavailable", "address", c.addresses[replicaIndex], "error", cause)
	case previous != healthy && state == healthy:
		c.logger.Info("origin replica is available", "address", c.addresses[replicaIndex])
	}
}

func (c *originClient) haveAllFailed() bool {
	for index := range c.addresses {
		if c.getHealth(index) != failed {
			return false
		}
	}
	return true
}

// getReconnectTime returns the end of the last outage, or zero.
func (c *originClient) getReconnectTime() time.Time {
	return *cmp.Or(c.reconnectTime.Load(), &time.Time{})
}

// getProbePath tells the replicas if the spool is empty, so that a takeover reserves no gaps for this publisher.
func (p *Publisher) getProbePath() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	path := fmt.Sprintf("%s?%s=%d", upload.HealthPath, upload.PublisherParameter, p.publisherID)
	if p.recordCount == 0 {
		path += "&" + upload.IdleParameter
	}
	return path
}

func (c *originClient) getHealth(replicaIndex int) health {
	return health(c.healthStates[replicaIndex].Load())
}
