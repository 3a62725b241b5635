package publisher

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/upload"
)

// A request's duration cannot tell a large upload from a paused replica, so the
// client probes the replica's health meanwhile. It notices a pause within 550 ms.
const (
	probeInterval = 150 * time.Millisecond
	// probeTimeout fits a TCP and a TLS handshake and a request at a round trip of 130 ms.
	probeTimeout = 400 * time.Millisecond
	// retryProbeTimeout lets a retry reach a replica that is too distant for probeTimeout.
	retryProbeTimeout = 2 * time.Second
	// retryDelay precedes each attempt after every replica has failed.
	retryDelay         = 100 * time.Millisecond
	failureLogInterval = 5 * time.Second
)

type attemptResult[T any] struct {
	replicaIndex int
	value        T
	err          error
}

// replicaCall is one idempotent request, with at most one attempt per replica at a time.
type replicaCall[T any] struct {
	*originClient
	send      func(ctx context.Context, address string) (T, error)
	isRunning []bool
	results   chan attemptResult[T]
}

// callReplicas tries the replicas in turn until send succeeds or ctx is done. An
// attempt on a suspected replica continues, so a wrong suspicion loses no progress.
func callReplicas[T any](ctx context.Context, client *originClient, send func(context.Context, string) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicaCount := len(client.addresses)
	call := &replicaCall[T]{client, send, make([]bool, replicaCount), make(chan attemptResult[T], replicaCount)}
	firstIndex := int(client.preferredIndex.Load())
	for attemptCount := 0; ; attemptCount++ {
		replicaIndex := (firstIndex + attemptCount) % replicaCount
		call.startAttempt(ctx, replicaIndex, attemptCount >= replicaCount)
		result := call.waitForResult(ctx, replicaIndex)
		if result.err == nil {
			client.preferredIndex.Store(int64(result.replicaIndex))
			return result.value, nil
		}
		if ctx.Err() != nil {
			return result.value, ctx.Err()
		}
		client.failureLog.Do(func() {
			client.logger.Warn("origin replica failed; trying the next one", "address", client.addresses[replicaIndex], "error", result.err)
		})
	}
}

// startAttempt calls send unless an attempt is running. A retry first waits and
// probes, so that an outage does not transfer every segment again and again.
func (c *replicaCall[T]) startAttempt(ctx context.Context, replicaIndex int, isRetry bool) {
	if c.isRunning[replicaIndex] {
		return
	}
	c.isRunning[replicaIndex] = true
	go func() {
		result := attemptResult[T]{replicaIndex: replicaIndex}
		if isRetry {
			result.err = cmp.Or(node.Sleep(ctx, retryDelay), c.probeHealth(ctx, replicaIndex, retryProbeTimeout))
		}
		if result.err == nil {
			result.value, result.err = c.send(ctx, c.addresses[replicaIndex])
		}
		c.results <- result
	}()
}

// waitForResult returns the first success of any attempt, or the failure of the replica at replicaIndex.
func (c *replicaCall[T]) waitForResult(ctx context.Context, replicaIndex int) attemptResult[T] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probeFailure := make(chan error, 1)
	go func() { probeFailure <- c.watchHealth(ctx, replicaIndex) }()
	for {
		select {
		case result := <-c.results:
			c.isRunning[result.replicaIndex] = false
			if result.err == nil || result.replicaIndex == replicaIndex {
				return result
			}
		case err := <-probeFailure:
			return attemptResult[T]{replicaIndex: replicaIndex, err: err}
		}
	}
}

// watchHealth returns an error when a probe fails or ctx is done.
func (c *originClient) watchHealth(ctx context.Context, replicaIndex int) error {
	for {
		if err := node.Sleep(ctx, probeInterval); err != nil {
			return err
		}
		if err := c.probeHealth(ctx, replicaIndex, probeTimeout); err != nil {
			return err
		}
	}
}

func (c *originClient) probeHealth(ctx context.Context, replicaIndex int, timeout time.Duration) error {
	address := c.addresses[replicaIndex]
	probe := c.probes.DoChan(fmt.Sprint(address, timeout), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		defer cancel()
		return nil, c.sendRequest(ctx, http.MethodGet, address, upload.HealthPath, nil, nil)
	})
	select {
	case result := <-probe:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}
