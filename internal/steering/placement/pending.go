package placement

import (
	"slices"
	"time"
)

const (
	// pendingBucketDuration is the time resolution of unreported placements.
	pendingBucketDuration = 20 * time.Millisecond
	// maxPendingBucketCount covers 10 s of missing reports; after that the newest bucket grows.
	maxPendingBucketCount = 512
)

// placements is a number of viewers, and their demand as a multiple of the mean demand.
type placements struct {
	count  float64
	weight float64
	// firstAttemptCount is a part of count. See Placer.recordAttempt.
	firstAttemptCount float64
}

func (p *placements) addPlacements(other placements) {
	p.count += other.count
	p.weight += other.weight
	p.firstAttemptCount += other.firstAttemptCount
}

type pendingBucket struct {
	placements
	startTime time.Duration
}

// pendingQueue holds this node's placements on one edge that no report reflects yet.
type pendingQueue struct {
	total   placements
	buckets []pendingBucket
}

func (q *pendingQueue) pushPlacements(now time.Duration, added placements) {
	length := len(q.buckets)
	if length == 0 || now-q.buckets[length-1].startTime >= pendingBucketDuration && length < maxPendingBucketCount {
		q.buckets = append(q.buckets, pendingBucket{startTime: now})
	}
	q.buckets[len(q.buckets)-1].addPlacements(added)
	q.total.addPlacements(added)
}

func (q *pendingQueue) sumBefore(cutoff time.Duration) (sum placements) {
	for _, bucket := range q.buckets {
		if bucket.startTime < cutoff {
			sum.addPlacements(bucket.placements)
		}
	}
	return sum
}

// removeBefore drops the placements made before cutoff and returns their sum.
func (q *pendingQueue) removeBefore(cutoff time.Duration) placements {
	removed := q.sumBefore(cutoff)
	q.buckets = slices.DeleteFunc(q.buckets, func(bucket pendingBucket) bool { return bucket.startTime < cutoff })
	q.total = placements{}
	for _, bucket := range q.buckets {
		q.total.addPlacements(bucket.placements)
	}
	return removed
}
