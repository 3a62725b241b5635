package publisher

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/transport/overload"
)

const (
	// maxBacklogUploadCount connections fill an uplink, and leave a live upload a fifth of it. See journal/live-first.md.
	maxBacklogUploadCount = 4
	// maxLiveRecordCount covers a segment, its remainder after a splice, and late audio.
	maxLiveRecordCount = 3
	// Uploads that arrive within maxOvertakeDuration may pass a more delayed one. Without a bound, they could starve it until its spool overflows.
	maxOvertakeDuration = 10 * time.Second
)

// backlogQueue orders the uploads that are not live. A live upload never waits for it.
type backlogQueue struct {
	uploads overload.PrioritySemaphore
	// buffers leaves half of the Publisher's buffers to live uploads.
	buffers *semaphore.Weighted
}

func newBacklogQueue() *backlogQueue {
	return &backlogQueue{uploads: overload.PrioritySemaphore{Capacity: maxBacklogUploadCount}, buffers: semaphore.NewWeighted(maxBufferedLength / 2)}
}

// backlogKey maps to the function that ends an upload's turn.
type backlogKey struct{}

// waitForTurn returns the context for the upload of batch, which has length bytes. The least delayed channel goes first, because it is live again soonest.
func (b *backlogQueue) waitForTurn(ctx context.Context, batch []*record, length int64) (_ context.Context, endUpload func(), err error) {
	oldest := batch[0]
	isRecent := time.Since(oldest.SubmitTime)-oldest.HoldDuration <= oldest.Entry.TargetDuration
	if length == 0 || isRecent && countRecordsWithSegments(batch) <= maxLiveRecordCount {
		return ctx, func() {}, nil
	}
	endTurn, err := b.uploads.Acquire(ctx, 1, time.Now().Add(min(time.Since(oldest.SubmitTime), maxOvertakeDuration)).UnixNano())
	if err != nil {
		return nil, nil, err
	}
	length = min(length, maxBufferedLength/2)
	if err := b.buffers.Acquire(ctx, length); err != nil {
		endTurn()
		return nil, nil, err
	}
	return context.WithValue(ctx, backlogKey{}, endTurn), func() {
		b.buffers.Release(length)
		endTurn()
	}, nil
}

// markBacklog applies upload.BacklogHeader to a request that has waited for its turn. The turn ends before the origin's hold and commit.
func markBacklog(request *http.Request) *http.Request {
	endTurn, isBacklog := request.Context().Value(backlogKey{}).(func())
	if !isBacklog {
		return request
	}
	request.Header.Set(upload.BacklogHeader, "1")
	return request.WithContext(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{Got1xxResponse: func(statusCode int, _ textproto.MIMEHeader) error {
		if statusCode != http.StatusContinue {
			endTurn()
		}
		return nil
	}}))
}
