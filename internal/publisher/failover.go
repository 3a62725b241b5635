package publisher

import (
	"context"
	"time"

	"github.com/bolero-sports/spillway/internal/node"
)

const (
	// The delay before another attempt on a replica that has failed doubles between these bounds.
	minRetryDelay      = 50 * time.Millisecond
	maxRetryDelay      = 2 * time.Second
	failureLogInterval = 5 * time.Second
)

// attemptState is one request's history with one replica.
type attemptState struct {
	isRunning  bool
	retryDelay time.Duration
}

type attemptResult[T any] struct {
	replicaIndex int
	value        T
	err          error
}

// callReplicas repeats the idempotent send until it succeeds or ctx is done. An attempt
// on a replica that becomes suspected continues, so a wrong suspicion loses no progress.
func callReplicas[T any](ctx context.Context, client *originClient, send func(context.Context, string) (T, error)) (value T, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attempts, results := make([]attemptState, len(client.addresses)), make(chan attemptResult[T], len(client.addresses))
	firstIndex := int(client.preferredIndex.Load())
	for {
		isSuspected, healthChanged := client.health.getSnapshot()
		if replicaIndex, isNeeded := selectReplica(attempts, isSuspected, firstIndex); isNeeded {
			attempts[replicaIndex].isRunning = true
			go func(delay time.Duration) {
				result := attemptResult[T]{replicaIndex: replicaIndex}
				if result.err = node.Sleep(ctx, delay); result.err == nil {
					result.value, result.err = send(ctx, client.addresses[replicaIndex])
				}
				results <- result
			}(attempts[replicaIndex].retryDelay)
		}
		select {
		case result := <-results:
			if result.err == nil {
				client.preferredIndex.Store(int64(result.replicaIndex))
				return result.value, nil
			}
			failed := &attempts[result.replicaIndex]
			*failed = attemptState{retryDelay: min(max(2*failed.retryDelay, minRetryDelay), maxRetryDelay)}
			firstIndex = result.replicaIndex + 1
			if ctx.Err() == nil {
				client.logFailure(result.replicaIndex, result.err)
			}
		case <-healthChanged:
		case <-ctx.Done():
			return value, ctx.Err()
		}
	}
}

// selectReplica returns the first healthy replica from firstIndex on, unless an attempt is running on a healthy one.
func selectReplica(attempts []attemptState, isSuspected []bool, firstIndex int) (replicaIndex int, isNeeded bool) {
	for offset := range attempts {
		switch index := (firstIndex + offset) % len(attempts); {
		case isSuspected[index]:
		case attempts[index].isRunning:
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
