package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
)

const (
	// firstRetryDelay lets a replica that is one disk sync behind catch up. Each
	// later retry of the same upstream waits twice as long, up to maxRetryDelay.
	firstRetryDelay = 20 * time.Millisecond
	maxRetryDelay   = 250 * time.Millisecond
	// hedgeRate, per second, and hedgeBurst bound a node's hedges. When every upstream is
	// slow, each hedge only adds a transfer and, once its loser is cancelled, a handshake.
	hedgeRate  = 0.25
	hedgeBurst = 8
)

var errOvertaken = errors.New("a request that was sent later to another upstream finished first")

// hedgePolicy says when a request also goes to the next upstream.
type hedgePolicy struct {
	// silenceTimeout is the time without progress on any attempt, beyond one round trip, that starts another.
	silenceTimeout time.Duration
	// slowTimeout is the time after which a single attempt gets a second one, whatever its progress.
	slowTimeout time.Duration
	// maxSlowTimeout bounds the increase of slowTimeout for an upstream that has recently finished before its hedge.
	// It is 0 for no increase.
	maxSlowTimeout time.Duration
	// timeout ends the request.
	timeout time.Duration
	// retries repeats the upstreams that failed until timeout, instead of trying each once.
	retries bool
}

var (
	// livePolicy detects a hung upstream after 3 missed progress responses, and
	// a slow one early enough to refetch within a viewer's 1.5 s of margin.
	livePolicy = hedgePolicy{3 * feed.ProgressInterval, 900 * time.Millisecond, 1800 * time.Millisecond, 6 * time.Second, true}
	// replayPolicy does not retry, so that it adds little load under pressure. It hedges after
	// an upstream's queue of 1 s, and while the viewer still has more than a segment of buffer.
	replayPolicy = hedgePolicy{1500 * time.Millisecond, 1500 * time.Millisecond, 0, 15 * time.Second, false}
	// lookupPolicy is for small answers, which send no progress responses.
	lookupPolicy = hedgePolicy{500 * time.Millisecond, 2 * time.Second, 0, 4 * time.Second, false}
)

// isFinal reports whether err is an answer after which no other upstream is asked.
func isFinal(err error) bool {
	return err == nil || isReferral(err) || feed.IsDefinite(err)
}

func isReferral(err error) bool {
	_, ok := errors.AsType[*feed.ReferralError](err)
	return ok
}

// isNodeFailure reports whether err counts against the upstream, as opposed to being its answer.
func isNodeFailure(err error) bool {
	return !isFinal(err) && !errors.Is(err, feed.ErrUnavailable) && !errors.Is(err, feed.ErrOverloaded)
}

// attemptFunc sends a request to one upstream, and calls onProgress when it receives anything.
type attemptFunc[T any] func(ctx context.Context, upstream *upstream, onProgress func()) (T, error)

// candidate is an upstream that may be tried from readyTime.
type candidate struct {
	upstream   *upstream
	readyTime  time.Time
	retryDelay time.Duration
	// startTime is that of its latest attempt.
	startTime time.Time
}

type attemptResult[T any] struct {
	candidate candidate
	value     T
	err       error
}

// hedgedRequest is the state of one runHedged call.
type hedgedRequest[T any] struct {
	policy    hedgePolicy
	budget    *rate.Limiter
	attempt   attemptFunc[T]
	startTime time.Time
	// queue holds the upstreams to try, and running those being tried, oldest first.
	queue   []candidate
	running []*upstream
	// progressOffset is the time of the last progress or start of an attempt, since startTime.
	progressOffset atomic.Int64
	results        chan attemptResult[T]
	lastErr        error
}

// runHedged returns the first final answer from upstreams. It
// moves to the next upstream on failure, silence or slowness, and leaves earlier
// attempts running, because a hedge may be the slower one.
func runHedged[T any](ctx context.Context, upstreams []*upstream, policy hedgePolicy, budget *rate.Limiter, attempt attemptFunc[T]) (value T, err error) {
	ctx, cancel := context.WithTimeout(ctx, policy.timeout)
	defer cancel()
	request := &hedgedRequest[T]{
		policy: policy, budget: budget, attempt: attempt, startTime: time.Now(),
		results: make(chan attemptResult[T], len(upstreams)), lastErr: feed.ErrUnavailable,
	}
	for _, upstream := range upstreams {
		request.queue = append(request.queue, candidate{upstream: upstream})
	}
	for len(request.queue)+len(request.running) > 0 {
		var nextAttempt <-chan time.Time
		if len(request.queue) > 0 {
			delay := time.Until(request.computeNextAttemptTime())
			if delay <= 0 {
				if request.isAttemptAllowed() {
					request.startAttempt(ctx)
					continue
				}
				delay = feed.ProgressInterval
			}
			nextAttempt = time.After(delay)
		}
		select {
		case <-nextAttempt:
		case result := <-request.results:
			if ctx.Err() == nil && request.handleResult(result) {
				return result.value, result.err
			}
		case <-ctx.Done():
			return value, fmt.Errorf("no upstream answered within %v: %w", policy.timeout, request.lastErr)
		}
	}
	return value, request.lastErr
}

func (h *hedgedRequest[T]) computeNextAttemptTime() time.Time {
	readyTime := h.queue[0].readyTime
	if len(h.running) == 0 {
		return readyTime
	}
	newest, silenceTimeout := h.running[len(h.running)-1], h.policy.silenceTimeout
	if h.policy == searchPolicy && newest.hasMissedHeartbeat() {
		silenceTimeout = searchDelay
	}
	offset := time.Duration(h.progressOffset.Load()) + silenceTimeout + newest.getRoundTrip()
	if len(h.running) == 1 {
		offset = min(offset, max(h.policy.slowTimeout, min(h.running[0].getExpectedDuration(), h.policy.maxSlowTimeout)))
	}
	if hedgeTime := h.startTime.Add(offset); hedgeTime.After(readyTime) {
		return hedgeTime
	}
	return readyTime
}

// isAttemptAllowed charges the budget for a hedge, except for the move from a
// faulty upstream to a working one: one hung or slow shield can hold any number of fetches.
func (h *hedgedRequest[T]) isAttemptAllowed() bool {
	return len(h.running) == 0 || len(h.running) == 1 && h.running[0].isWorseThan(h.queue[0].upstream) || h.budget.Allow()
}

func (h *hedgedRequest[T]) recordProgress() { h.progressOffset.Store(int64(time.Since(h.startTime))) }

func (h *hedgedRequest[T]) startAttempt(ctx context.Context) {
	next := h.queue[0]
	next.startTime = time.Now()
	h.queue, h.running = h.queue[1:], append(h.running, next.upstream)
	h.recordProgress()
	go func() {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(next.upstream.lifetime, cancel)()
		value, err := h.attempt(ctx, next.upstream, h.recordProgress)
		h.results <- attemptResult[T]{next, value, err}
	}()
}

// handleResult reports whether result ends the request.
func (h *hedgedRequest[T]) handleResult(result attemptResult[T]) bool {
	finished := result.candidate
	index := slices.Index(h.running, finished.upstream)
	if isFinal(result.err) {
		for _, overtaken := range h.running[:index] {
			overtaken.markSuspect(errOvertaken)
		}
		if index == 0 && len(h.running) > 1 && h.policy.maxSlowTimeout > 0 {
			finished.upstream.recordLostHedge(time.Since(finished.startTime))
		}
		return true
	}
	h.running = slices.Delete(h.running, index, index+1)
	// The attempts that remain were silent or slow when this one began, so its replacement is due at once.
	h.progressOffset.Store(-int64(h.policy.timeout))
	if !errors.Is(h.lastErr, feed.ErrOverloaded) {
		h.lastErr = fmt.Errorf("%s: %w", finished.upstream.Name, result.err)
	}
	if isNodeFailure(result.err) {
		finished.upstream.markSuspect(result.err)
	}
	if h.policy.retries && !errors.Is(result.err, feed.ErrOverloaded) {
		finished.retryDelay = min(max(2*finished.retryDelay, firstRetryDelay), maxRetryDelay)
		finished.readyTime = time.Now().Add(finished.retryDelay)
		h.queue = append(h.queue, finished)
	}
	return false
}
