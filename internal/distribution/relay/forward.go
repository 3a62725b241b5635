package relay

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/cache"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// maxTransferCount bounds the segments that can be forwarded before they are complete.
	maxTransferCount = 1 << 14
	// forwardLength is the unit in which an incomplete segment is forwarded. Each costs a wake-up and a write for each client.
	forwardLength = 64 << 10
)

// transfer is a live segment on its way through this node.
type transfer struct {
	mutex sync.Mutex
	// prefix is the longest unverified beginning that any attempt has received. changed is closed when it grows.
	prefix  []byte
	changed chan struct{}
	// edges have asked for the segment, and openChains can take one more. The mutex of the Relay's referrals guards both.
	edges      []string
	openChains []chain
}

func newTransferCache() *cache.Cache[media.Digest, *transfer] {
	return cache.New[media.Digest](cache.Options[*transfer]{Capacity: maxTransferCount, GetSize: func(*transfer) int64 { return 1 }, Lifetime: livePolicy.timeout})
}

func (r *Relay) getTransfer(digest media.Digest) *transfer {
	t, _ := r.transfers.Get(context.Background(), digest, func() (*transfer, error) { return &transfer{changed: make(chan struct{})}, nil })
	return t
}

func (t *transfer) extendPrefix(prefix []byte) {
	prefix = prefix[:len(prefix)/forwardLength*forwardLength]
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(prefix) > len(t.prefix) {
		close(t.changed)
		t.prefix, t.changed = prefix, make(chan struct{})
	}
}

func (t *transfer) releasePrefix() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.prefix = nil
}

func (t *transfer) watchPrefix() (prefix []byte, changed <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.prefix, t.changed
}

// OpenSegment implements feed.Source. A node that is cut off from the origin refuses a segment that it has
// not heard of, so that its client moves on at once. An edge serves only what it fetches for its own viewers.
func (r *Relay) OpenSegment(ctx context.Context, request feed.SegmentRequest) (io.ReadCloser, error) {
	if !r.hasSequence(request) && r.GetStatus().IsStale(time.Now()) || r.isPeer() && !r.liveSegments.Contains(request.Digest) {
		return nil, feed.ErrUnavailable
	}
	// A PartialSegment is sent in chunks, and a client can time its bytes only once a whole chunk has arrived.
	if request.Priority == Replay {
		segment, err := r.getSegment(ctx, request, r.computeForwardKey(request))
		if err != nil {
			return nil, err
		}
		return io.NopCloser(bytes.NewReader(segment)), nil
	}
	if err := r.referEdge(ctx, request); err != nil {
		return nil, err
	}
	if segment := r.peekSegment(request.Digest); segment != nil {
		return io.NopCloser(bytes.NewReader(segment)), nil
	}
	reader := &transferReader{transfer: r.getTransfer(request.Digest), offset: request.Start, done: make(chan struct{})}
	go func() {
		defer close(reader.done)
		reader.segment, reader.err = r.getSegment(ctx, request, r.computeForwardKey(request))
	}()
	if _, err := reader.waitForBytes(nil); err != nil {
		return nil, err
	}
	return feed.PartialSegment{ReadCloser: io.NopCloser(reader)}, nil
}

// ExpectsSegment implements feed.FetchingSource. A node whose timeline is
// behind its client's has probably lost the origin.
func (r *Relay) ExpectsSegment(request feed.SegmentRequest) bool {
	return r.hasSequence(request) && !r.GetStatus().IsStale(time.Now())
}

func (r *Relay) hasSequence(request feed.SegmentRequest) bool {
	return getLastSequence(r.ListRecent(request.Channel)) >= request.Sequence
}

// transferReader reads a segment while it arrives. It ends early once it has waited for feed.ProgressInterval
// in total, because inside a response a slow upstream path would look like a slow or hung node.
type transferReader struct {
	transfer     *transfer
	offset       int
	waitDuration time.Duration
	// segment and err are set when done is closed.
	done    chan struct{}
	segment []byte
	err     error
}

func (r *transferReader) Read(buffer []byte) (int, error) {
	startTime := time.Now()
	available, err := r.waitForBytes(time.After(max(feed.ProgressInterval-r.waitDuration, time.Nanosecond)))
	length := copy(buffer, available)
	r.offset, r.waitDuration = r.offset+length, r.waitDuration+time.Since(startTime)
	return length, err
}

// waitForBytes returns the bytes from r.offset that have arrived, or io.EOF at the timeout and at the end of the segment.
func (r *transferReader) waitForBytes(timeout <-chan time.Time) ([]byte, error) {
	for {
		prefix, changed := r.transfer.watchPrefix()
		if len(prefix) > r.offset {
			return prefix[r.offset:], nil
		}
		select {
		case <-changed:
		case <-timeout:
			return nil, io.EOF
		case <-r.done:
			if len(r.segment) <= r.offset {
				return nil, cmp.Or(r.err, io.EOF)
			}
			return r.segment[r.offset:], nil
		}
	}
}
