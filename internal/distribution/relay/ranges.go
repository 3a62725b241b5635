package relay

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
)

// See journal/distant-origin.md for these values.
const (
	// minRangeLength takes TCP two round trips from its initial window.
	minRangeLength = 24 << 10
	// maxRangeCount, for one segment, leaves slots for a smaller rendition of the same entry.
	maxRangeCount = 48
	// minConcurrentRanges and maxConcurrentRanges bound the limit of rangeSlots.
	minConcurrentRanges = 8
	maxConcurrentRanges = 64
	// rangeTimeout frees the slot of a range whose upstream hangs.
	rangeTimeout = 10 * time.Second
)

// rangeSlots limits the connections that ranges use to one upstream. The limit grows only with completed
// segments and is reset by a failure, so that a hedge or a retry adds few handshakes to an overload.
type rangeSlots struct {
	mutex sync.Mutex
	// The limit is minConcurrentRanges + addedCount.
	usedCount, addedCount int
}

// acquireSlots returns how many of maxCount slots were free.
func (s *rangeSlots) acquireSlots(maxCount int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := max(0, min(maxCount, minConcurrentRanges+s.addedCount-s.usedCount))
	s.usedCount += count
	return count
}

func (s *rangeSlots) releaseSlot(hasFailed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.usedCount--; hasFailed {
		s.addedCount = 0
	}
}

func (s *rangeSlots) raiseLimit(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addedCount = min(s.addedCount+count, maxConcurrentRanges-minConcurrentRanges)
}

// fetchRanges returns the verified segment from rangeCount concurrent requests, whose slots the caller has acquired.
func (u *upstream) fetchRanges(ctx context.Context, request feed.SegmentRequest, rangeCount int, onProgress func(feed.Progress)) ([]byte, error) {
	segment, results := make([]byte, request.Length), make(chan error, rangeCount)
	for index := range rangeCount {
		start, end := index*request.Length/rangeCount, (index+1)*request.Length/rangeCount
		go func() { results <- u.fetchRange(request, start, segment[start:end], onProgress) }()
	}
	for range rangeCount {
		select {
		case err := <-results:
			if err != nil {
				return nil, err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if media.ComputeDigest(segment) != request.Digest {
		return nil, fmt.Errorf("%w %s", feed.ErrCorrupt, request.Digest)
	}
	u.rangeSlots.raiseLimit(rangeCount)
	return segment, nil
}

// acquireRangeSlots returns the number of ranges for request, or 0 for one ordinary request. It does not wait for a slot.
func (u *upstream) acquireRangeSlots(request feed.SegmentRequest) int {
	maxCount := min(request.Length/minRangeLength, maxRangeCount)
	if request.Priority != Live || maxCount < 2 || !u.prefersRanges.Load() || !u.isDistant() {
		return 0
	}
	return u.rangeSlots.acquireSlots(maxCount)
}

// fetchRange releases one slot. It outlives a cancelled fetch, which would otherwise cost a handshake for each range.
func (u *upstream) fetchRange(request feed.SegmentRequest, start int, buffer []byte, onProgress func(feed.Progress)) error {
	ctx, cancel := context.WithTimeout(u.lifetime, rangeTimeout)
	defer cancel()
	err := u.client.FetchRange(ctx, request, start, buffer, onProgress)
	u.rangeSlots.releaseSlot(err != nil)
	return err
}
