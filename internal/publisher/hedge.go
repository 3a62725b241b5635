package publisher

import (
	"cmp"
	"context"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A replica with a narrow link or little CPU still answers probes. Only a second attempt of
// the same upload at another replica, a hedge, tells it from a narrow uplink of the publisher.
const (
	// An upload is hedged after half of its media duration, but no earlier than minHedgeDelay.
	minHedgeDelay = 500 * time.Millisecond
	// An upload that keeps up with real time, and is less than slowdownMargin times
	// as slow as the previous one, is hedged only once in steadyHedgeInterval.
	realTimeSlowdown    = 2
	slowdownMargin      = 1.5
	steadyHedgeInterval = time.Minute
	// A hedge that loses has delayed its upload. The backoff after it is a multiple of
	// that upload's duration, which grows by hedgeBackoffGrowth up to maxHedgeBackoffFactor.
	minHedgeBackoffFactor = 2
	hedgeBackoffGrowth    = 4
	maxHedgeBackoffFactor = 32
)

// hedgeLimiter allows one hedge at a time.
type hedgeLimiter struct {
	mutex         sync.Mutex
	isRunning     bool
	backoffFactor int
	// Until backoffEnd, an upload is hedged only after minSlowdown times its hedge delay.
	backoffEnd  time.Time
	minSlowdown float64
	// lastSlowdown is that of the previous upload. lastHedgeTime is zero until the first upload or hedge ends.
	lastSlowdown  float64
	lastHedgeTime time.Time
}

func (l *hedgeLimiter) recordUpload(slowdown float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastSlowdown, l.lastHedgeTime = slowdown, cmp.Or(l.lastHedgeTime, time.Now())
}

// beginHedge reports whether an upload that has lasted slowdown times its hedge delay may be hedged. If so, the caller calls endHedge.
func (l *hedgeLimiter) beginHedge(slowdown float64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isSteady := l.lastHedgeTime.IsZero() || slowdown < slowdownMargin*l.lastSlowdown && time.Since(l.lastHedgeTime) < steadyHedgeInterval
	if l.isRunning || isSteady && slowdown < realTimeSlowdown || time.Now().Before(l.backoffEnd) && slowdown < l.minSlowdown {
		return false
	}
	l.isRunning = true
	return true
}

func (l *hedgeLimiter) endHedge(hasWon bool, uploadDuration, hedgeDelay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isRunning, l.lastHedgeTime = false, time.Now()
	// A long time without a hedge shows that the uplink has recovered.
	if hasWon || time.Since(l.backoffEnd) > maxHedgeBackoffFactor*uploadDuration {
		l.backoffFactor, l.backoffEnd = 0, time.Time{}
	}
	if !hasWon {
		l.backoffFactor = min(max(hedgeBackoffGrowth*l.backoffFactor, minHedgeBackoffFactor), maxHedgeBackoffFactor)
		l.backoffEnd, l.minSlowdown = time.Now().Add(time.Duration(l.backoffFactor)*uploadDuration), slowdownMargin*uploadDuration.Seconds()/hedgeDelay.Seconds()
	}
}

// hedgedCall is the state of one callWithHedge.
type hedgedCall[T any] struct {
	client *originClient
	send   func(context.Context, string) (T, error)
	delay  time.Duration
	// results has room for callReplicas and for a second attempt.
	results chan attemptResult[T]
	// initialIndex is the client's preferredIndex when the call began.
	initialIndex int
	// latest is the latest attempt of callReplicas while it runs.
	latest atomic.Pointer[startedAttempt]
}

type startedAttempt struct {
	replicaIndex int
	startTime    time.Time
}

// callWithHedge is callReplicas with a second attempt at another replica after delay. If that one is faster, later calls begin there.
func callWithHedge[T any](ctx context.Context, client *originClient, delay time.Duration, send func(context.Context, string) (T, error)) (T, error) {
	call := &hedgedCall[T]{client: client, send: send, initialIndex: int(client.preferredIndex.Load()), delay: delay, results: make(chan attemptResult[T], 2)}
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		value, err := callReplicas(callCtx, client, func(ctx context.Context, address string) (T, error) {
			attempt := &startedAttempt{slices.Index(client.addresses, address), time.Now()}
			call.latest.Store(attempt)
			defer call.latest.CompareAndSwap(attempt, nil)
			return send(ctx, address)
		})
		call.results <- attemptResult[T]{value: value, err: err}
	}()
	startTime, timer := time.Now(), time.NewTimer(delay)
	defer timer.Stop()
	for {
		select {
		case result := <-call.results:
			client.hedges.recordUpload(time.Since(startTime).Seconds() / delay.Seconds())
			return result.value, result.err
		case <-timer.C:
			if !call.startSecondAttempt(ctx, callCtx) {
				timer.Reset(probeInterval)
			}
		}
	}
}

// startSecondAttempt reports whether it has started one. callCtx is ctx until the call returns.
func (c *hedgedCall[T]) startSecondAttempt(ctx, callCtx context.Context) bool {
	client, slow := c.client, c.latest.Load()
	if slow == nil || time.Since(slow.startTime) < c.delay {
		return false
	}
	preferredIndex := int(client.preferredIndex.Load())
	if preferredIndex != c.initialIndex && preferredIndex != slow.replicaIndex && client.getHealth(preferredIndex) == healthy {
		// Another channel's hedge has already won.
		go c.sendAttempt(callCtx, preferredIndex)
		return true
	}
	for offset := 1; offset < len(client.addresses); offset++ {
		index := (slow.replicaIndex + offset) % len(client.addresses)
		if client.getHealth(index) == healthy && client.hedges.beginHedge(time.Since(slow.startTime).Seconds()/c.delay.Seconds()) {
			go c.runHedge(ctx, callCtx, slow, index)
			return true
		}
	}
	return false
}

func (c *hedgedCall[T]) sendAttempt(ctx context.Context, replicaIndex int) {
	if value, err := c.send(ctx, c.client.addresses[replicaIndex]); err == nil {
		c.results <- attemptResult[T]{value: value}
	}
}

// runHedge wins if it ends first, or in half the time of the call. Its files also complete the first attempt, which may then answer first.
func (c *hedgedCall[T]) runHedge(ctx, callCtx context.Context, slow *startedAttempt, replicaIndex int) {
	client, startTime := c.client, time.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(callCtx, func() { time.AfterFunc(time.Since(slow.startTime)/2-time.Since(startTime), cancel) })()
	preferReplica := sync.OnceFunc(func() {
		client.preferredIndex.Store(int64(replicaIndex))
		client.logger.Warn("origin replica is slow; uploads move to another", "address", client.addresses[slow.replicaIndex], "next_address", client.addresses[replicaIndex])
	})
	// In the log, the hedge waits for the files of the other channels. So those move as soon as its receipt shows that the uplink is fast.
	trace := &httptrace.ClientTrace{Got1xxResponse: func(statusCode int, _ textproto.MIMEHeader) error {
		if statusCode == http.StatusProcessing && time.Since(startTime) < time.Since(slow.startTime)/2 {
			preferReplica()
		}
		return nil
	}}
	value, err := c.send(httptrace.WithClientTrace(ctx, trace), client.addresses[replicaIndex])
	if err == nil {
		preferReplica()
		c.results <- attemptResult[T]{value: value}
	}
	client.hedges.endHedge(err == nil, time.Since(slow.startTime), c.delay)
}
