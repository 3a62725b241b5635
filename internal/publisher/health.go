package publisher

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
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
	// maxReconnectDelay is the time from the end of an outage until a publisher has noticed it and uploads again.
	maxReconnectDelay = probeTimeout + maxRetryDelay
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
		startTime, wasFailed := time.Now(), c.getHealth(replicaIndex) == failed
		err := c.probeReplica(ctx, replicaIndex, suspicionDelay)
		switch {
		case err == nil:
			suspicionDelay = max(minSuspicionDelay, 2*time.Since(startTime))
			c.reportHealth(replicaIndex, healthy, nil)
		case errors.Is(err, context.DeadlineExceeded) && c.isReceiving(replicaIndex):
			c.reportHealth(replicaIndex, suspected, err)
		case ctx.Err() == nil:
			// A firewall that has lost the probes' connections has lost the idle ones too, and each would cost an upload responseTimeout.
			if errors.Is(err, context.DeadlineExceeded) && !wasFailed && !c.hasHealthyReplica() {
				c.httpClient.CloseIdleConnections()
			}
			c.reportHealth(replicaIndex, failed, err)
		}
		if wait.Sleep(ctx, probeInterval) != nil {
			return
		}
	}
}

// probeReplica suspects the replica after suspicionDelay, and keeps waiting for its answer.
func (c *originClient) probeReplica(ctx context.Context, replicaIndex int, suspicionDelay time.Duration) error {
	ctx, cancel := context.WithTimeout(httpcall.WithPool(ctx, httpcall.ControlPoolIndex), probeTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		result <- c.sendRequest(ctx, http.MethodGet, c.addresses[replicaIndex], upload.HealthPath, nil, nil)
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
	previous := health(c.healthStates[replicaIndex].Swap(uint32(state)))
	if state == healthy {
		c.outage.recordAnswer()
	}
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

func (c *originClient) getHealth(replicaIndex int) health {
	return health(c.healthStates[replicaIndex].Load())
}

func (c *originClient) hasHealthyReplica() bool {
	for replicaIndex := range c.addresses {
		if c.getHealth(replicaIndex) == healthy {
			return true
		}
	}
	return false
}

// outageTracker measures the last time in which no replica has answered.
type outageTracker struct {
	mutex                          sync.Mutex
	answerTime, startTime, endTime time.Time
}

func (o *outageTracker) recordAnswer() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := time.Now()
	if !o.answerTime.IsZero() && now.Sub(o.answerTime) > probeTimeout {
		o.startTime, o.endTime = o.answerTime, now
	}
	o.answerTime = now
}

// getReconnectDelay returns how much longer another publisher can need to return from the same outage.
func (o *outageTracker) getReconnectDelay() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return max(0, min(o.endTime.Sub(o.startTime), maxReconnectDelay)-time.Since(o.endTime))
}
