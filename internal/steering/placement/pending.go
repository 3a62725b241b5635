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
}

func (p *placements) addPlacements(other placements) {
	p.count += other.count
	p.weight += other.weight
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

func (q *pendingQueue) countBefore(cutoff time.Duration) (count float64) {
	for _, bucket := range q.buckets {
		if bucket.startTime < cutoff {
			count += bucket.count
		}
	}
	return count
}

// removeBefore drops the placements made before cutoff and returns their number.
func (q *pendingQueue) removeBefore(cutoff time.Duration) float64 {
	removedCount := q.countBefore(cutoff)
	q.buckets = slices.DeleteFunc(q.buckets, func(bucket pendingBucket) bool { return bucket.startTime < cutoff })
	q.total = placements{}
	for _, bucket := range q.buckets {
		q.total.addPlacements(bucket.placements)
	}
	return removedCount
}
