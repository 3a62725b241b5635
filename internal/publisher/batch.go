package publisher

import (
	"context"
	"time"
)

// An upload of several records amortizes the round trips of a backlog. But it is saved, or repeated
// at another replica, as a whole, and each file costs time however small it is. See journal/backlog.md.
const (
	maxBatchLength = 32 << 20
	maxBatchCount  = 16
	// maxBatchDuration bounds what a failed upload wastes, and how long viewers wait, on an uplink that does not keep up.
	maxBatchDuration = 20 * time.Second
)

// waitForBatch returns the oldest records that fit one upload, and their size.
func (q *channelQueue) waitForBatch(ctx context.Context) (batch []*record, length int64, err error) {
	for {
		q.mutex.Lock()
		batch, length = q.getBatch()
		q.mutex.Unlock()
		if len(batch) > 0 {
			return batch, length, nil
		}
		var decisionTimer <-chan time.Time
		if len(q.events.held) > 0 {
			decisionTimer = time.After(decisionInterval)
		}
		select {
		case <-q.wakeup:
		case <-decisionTimer:
			q.events.updateHeld(ctx, q.name, q.learnSequence)
		case <-q.removed:
			return nil, 0, errQueueRemoved
		case <-ctx.Done():
			return nil, 0, ctx.Err()
		}
	}
}

// getBatch returns either candidates or numbered records. The caller holds the mutex.
func (q *channelQueue) getBatch() (batch []*record, length int64) {
	for _, next := range q.records {
		if len(batch) > 0 && (length+next.getLength() > maxBatchLength || !q.canJoinBatch(batch, next)) {
			break
		}
		batch, length = append(batch, next), length+next.getLength()
	}
	return batch, length
}

func (q *channelQueue) canJoinBatch(batch []*record, next *record) bool {
	isCandidate := q.getSequence(next) == 0
	if len(batch) == maxBatchCount || q.refusalDelay > 0 || next.IsPinned != batch[0].IsPinned || isCandidate != (q.getSequence(batch[0]) == 0) {
		return false
	}
	return !isCandidate || next.getLength() == 0 || countRecordsWithSegments(batch) < max(1, q.batchCountLimit)
}

func countRecordsWithSegments(records []*record) (count int) {
	for _, stored := range records {
		if stored.getLength() > 0 {
			count++
		}
	}
	return count
}

// computeBatchCountLimit returns how many candidates can be uploaded before the origin takes their
// session for unreachable. If uploads do not keep up with the source, it doubles the count of batch, up to maxBatchDuration.
func computeBatchCountLimit(batch []*record, uploadDuration time.Duration) int {
	var targetDuration time.Duration
	for _, stored := range batch {
		targetDuration = max(targetDuration, stored.Entry.TargetDuration)
	}
	count := countRecordsWithSegments(batch)
	entryDuration := max(1, uploadDuration/time.Duration(count))
	if entryDuration < targetDuration {
		return int(min(getIdleTimeout(targetDuration)/entryDuration, maxBatchCount))
	}
	// One slow upload can also have waited for the end of an outage.
	return min(2*count, max(2, int(maxBatchDuration/entryDuration)))
}
