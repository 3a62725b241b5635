package publisher

import (
	"context"
	"errors"
	"time"

	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// The delay before another attempt on a replica that has failed doubles between these bounds.
	minRetryDelay      = 50 * time.Millisecond
	maxRetryDelay      = 2 * time.Second
	failureLogInterval = 5 * time.Second
)

// attemptState is one request's history with one replica.
type attemptState struct {
	// cancel is nil unless an attempt is running.
	cancel     context.CancelFunc
	retryDelay time.Duration
}

type attemptResult[T any] struct {
	replicaIndex int
	value        T
	err          error
}

// callReplicas repeats the idempotent send until it succeeds or ctx is done. An attempt
// on a suspected replica continues, so a wrong suspicion loses no progress.
func callReplicas[T any](ctx context.Context, client *originClient, send func(context.Context, string) (T, error)) (value T, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attempts, results := make([]attemptState, len(client.addresses)), make(chan attemptResult[T], len(client.addresses))
	initialIndex := client.preferredIndex.Load()
	firstIndex := int(initialIndex)
	for {
		healthChanged := client.healthChanged.Watch()
		client.cancelFailedAttempts(attempts)
		if replicaIndex, isNeeded := client.selectReplica(attempts, firstIndex); isNeeded {
			ctx, cancel := context.WithCancel(ctx)
			attempts[replicaIndex].cancel = cancel
			go func(delay time.Duration) {
				defer cancel()
				result := attemptResult[T]{replicaIndex: replicaIndex}
				if result.err = wait.Sleep(ctx, delay); result.err == nil {
					result.value, result.err = send(ctx, client.addresses[replicaIndex])
				}
				results <- result
			}(attempts[replicaIndex].retryDelay)
		}
		select {
		case result := <-results:
			if result.err == nil {
				// A call that began before a hedge won does not undo its choice.
				client.preferredIndex.CompareAndSwap(initialIndex, int64(result.replicaIndex))
				return result.value, nil
			}
			attempt := &attempts[result.replicaIndex]
			*attempt = attemptState{retryDelay: min(max(2*attempt.retryDelay, minRetryDelay), maxRetryDelay)}
			firstIndex = result.replicaIndex + 1
			if !errors.Is(result.err, context.Canceled) {
				client.logFailure(result.replicaIndex, result.err)
			}
		case <-healthChanged:
		case <-ctx.Done():
			return value, ctx.Err()
		}
	}
}

// cancelFailedAttempts ends the attempts on failed replicas. After a power loss
// their connections are never closed, and they would block a retry once the replica is back.
func (c *originClient) cancelFailedAttempts(attempts []attemptState) {
	for index, attempt := range attempts {
		if c.getHealth(index) == failed && attempt.cancel != nil {
			attempt.cancel()
		}
	}
}

// selectReplica returns the first healthy replica from firstIndex on, unless an attempt is running on a healthy one.
func (c *originClient) selectReplica(attempts []attemptState, firstIndex int) (replicaIndex int, isNeeded bool) {
	for offset := range attempts {
		switch index := (firstIndex + offset) % len(attempts); {
		case c.getHealth(index) != healthy:
		case attempts[index].cancel != nil:
			return 0, false
		case !isNeeded:
			replicaIndex, isNeeded = index, true
		}
	}
	return replicaIndex, isNeeded
}

func (c *originClient) logFailure(replicaIndex int, err error) {
	c.failureLog.Do(func() {
		c.logger.Warn("request to an origin replica failed; retrying", "address", c.addresses[replicaIndex], "error", err)
	})
}
