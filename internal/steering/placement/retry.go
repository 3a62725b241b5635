package placement

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// minRetryAfter keeps a refused viewer from asking again before any report can change the answer much.
	minRetryAfter = 500 * time.Millisecond
	// minRetrySpread and maxRetrySpread bound the interval over which retries
	// are spread. With the minimum, a backlog finds free slots within one report interval.
	minRetrySpread = 1500 * time.Millisecond
	maxRetrySpread = 30 * time.Second
)

// retryScheduler spreads refused viewers so that they return at no more than a given rate.
type retryScheduler struct {
	// backlog estimates the viewers that are waiting to retry.
	backlog    float64
	updateTime time.Duration
}

// scheduleRetry returns the retry-after time for one more refused viewer. retryRate is in joins/s.
func (r *retryScheduler) scheduleRetry(now time.Duration, retryRate float64, random *rand.Rand) time.Duration {
	// By Little's law, backlog = retryRate * mean wait, and the mean wait is about half the spread.
	spreadSeconds := min(max(2*r.backlog/retryRate, minRetrySpread.Seconds()), maxRetrySpread.Seconds())
	meanWaitSeconds := minRetryAfter.Seconds() + spreadSeconds/2
	r.backlog = r.backlog*math.Exp((r.updateTime-now).Seconds()/meanWaitSeconds) + 1
	r.updateTime = now
	return minRetryAfter + time.Duration(random.Float64()*spreadSeconds*float64(time.Second))
}
