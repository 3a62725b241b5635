package relay

import (
	"context"
	"fmt"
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
	// maxConcurrentRanges bounds the connections that ranges use to one upstream.
	maxConcurrentRanges = 64
	// rangeTimeout frees the slot of a range whose upstream hangs.
	rangeTimeout = 10 * time.Second
)

// fetchRanges returns the verified segment from rangeCount concurrent requests, whose slots the caller has acquired.
func (u *upstream) fetchRanges(ctx context.Context, request feed.SegmentRequest, rangeCount int, onProgress func(isWaiting bool)) ([]byte, error) {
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
	return segment, nil
}

// acquireRangeSlots returns the number of ranges for request, or 0 for one ordinary request. It does not wait for a slot.
func (u *upstream) acquireRangeSlots(request feed.SegmentRequest) (count int) {
	maxCount := min(request.Length/minRangeLength, maxRangeCount)
	if request.Priority != Live || maxCount < 2 || !u.prefersRanges.Load() || !u.isDistant() {
		return 0
	}
	for count < maxCount && u.rangeSlots.TryAcquire(1) {
		count++
	}
	return count
}

// fetchRange releases one slot. It outlives a cancelled fetch, which would otherwise cost a handshake for each range.
func (u *upstream) fetchRange(request feed.SegmentRequest, start int, buffer []byte, onProgress func(isWaiting bool)) error {
	defer u.rangeSlots.Release(1)
	ctx, cancel := context.WithTimeout(u.lifetime, rangeTimeout)
	defer cancel()
	return u.client.FetchRange(ctx, request, start, buffer, onProgress)
}
