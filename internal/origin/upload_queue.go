package origin

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/transport/overload"
)

// The log commits in order, so an upload waits for the files of all that have begun before it. See journal/live-first.md.
// An upload's weight is its number of entries and files, plus one for each lengthPerWeight bytes.
const (
	lengthPerWeight = 512 << 10
	// maxBacklogWeight keeps the peers' fetches busy over a round trip of 70 ms, and is about 130 ms of work for one core.
	maxBacklogWeight = 256
	maxLiveWeight    = 2 * maxBacklogWeight
	// maxQueueDuration is below the time for which a publisher waits for a response.
	maxQueueDuration = 10 * time.Second
	// After maxReceiveDuration, an upload is limited by its publisher's link, and no longer keeps others waiting.
	maxReceiveDuration = time.Second
)

// uploadQueue admits one class of uploads. The publisher with the least weight in the queue and in progress goes first.
type uploadQueue struct {
	running overload.PrioritySemaphore

	mutex            sync.Mutex
	publisherWeights map[uint64]int
}

func newUploadQueue(maxWeight int) *uploadQueue {
	return &uploadQueue{running: overload.PrioritySemaphore{Capacity: maxWeight}, publisherWeights: map[uint64]int{}}
}

// waitForTurn returns once the segments of entries may be stored. endTurn may be called repeatedly.
func (q *uploadQueue) waitForTurn(ctx context.Context, entries []upload.Entry) (endTurn func(), err error) {
	publisherID, weight := entries[0].PublisherID, len(entries)
	for _, segment := range upload.ListSegments(entries) {
		weight += 1 + segment.Length/lengthPerWeight
	}
	ctx, cancel := context.WithTimeout(ctx, maxQueueDuration)
	defer cancel()
	release, err := q.running.Acquire(ctx, weight, int64(q.addWeight(publisherID, weight)))
	if err != nil {
		q.addWeight(publisherID, -weight)
		return nil, fmt.Errorf("replica is busy with other uploads: %w", err)
	}
	return sync.OnceFunc(func() {
		q.addWeight(publisherID, -weight)
		release()
	}), nil
}

// addWeight returns the publisher's new weight.
func (q *uploadQueue) addWeight(publisherID uint64, weight int) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.publisherWeights[publisherID] += weight; q.publisherWeights[publisherID] == 0 {
		delete(q.publisherWeights, publisherID)
	}
	return q.publisherWeights[publisherID]
}
