package publisher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// retryInterval is the delay after an upload for which the origin is busy.
	retryInterval = 500 * time.Millisecond
	// maxRefusalDelay bounds the backoff of a channel for which the origin has no room.
	maxRefusalDelay = 30 * time.Second
)

// uploadRecords uploads the channel's records in order, one batch at a time.
func (q *channelQueue) uploadRecords(ctx context.Context) error {
	for {
		batch, length, err := q.waitForBatch(ctx)
		if errors.Is(err, errQueueRemoved) {
			return nil
		}
		if err == nil {
			err = q.uploadBatch(ctx, batch, length)
		}
		if err != nil {
			return fmt.Errorf("channel %s: %w", q.name, err)
		}
	}
}

func (q *channelQueue) uploadBatch(ctx context.Context, batch []*record, length int64) error {
	isCandidate := q.getSequence(batch[0]) == 0
	switch {
	case batch[0].IsPinned && q.isAwaitingLease:
		return q.pollLease(ctx, batch[0])
	case isCandidate && q.mayHoldSavedRecords:
		return q.removeSavedRecords(ctx)
	}
	uploadCtx, endUpload, err := q.backlog.waitForTurn(ctx, batch, length)
	if err != nil {
		return err
	}
	startTime := time.Now()
	result, err := q.sendBatch(uploadCtx, batch, length)
	if endUpload(); err != nil {
		return err
	}
	if length > 0 {
		q.batchCountLimit = computeBatchCountLimit(batch, time.Since(startTime))
	}
	q.removeSaved(ctx, batch[:result.SavedCount], result)
	if result.Outcome != upload.TooManyChannels {
		q.refusalDelay = 0
	}
	switch unsaved := batch[result.SavedCount:]; {
	case result.Outcome == upload.Saved:
	case result.Outcome == upload.TooManyChannels:
		return q.waitForRoom(ctx)
	case isCandidate:
		q.batchCountLimit = 1
		return q.deferSession(ctx, unsaved[0].Session)
	case unsaved[0].IsPinned:
		return q.handlePinnedRefusal(ctx, unsaved, result)
	default:
		q.dropNumbering(unsaved[0])
	}
	return nil
}

func (q *channelQueue) sendBatch(ctx context.Context, batch []*record, length int64) (upload.Result, error) {
	length = min(length, maxBufferedLength)
	if err := q.buffers.Acquire(ctx, length); err != nil {
		return upload.Result{}, err
	}
	defer q.buffers.Release(length)
	entries := make([]upload.Entry, len(batch))
	var segments [][]byte
	for index, stored := range batch {
		var entrySegments [][]byte
		err := retryDiskErrors(ctx, q.options.Logger, func() (err error) {
			entries[index], entrySegments, err = q.spool.readSegments(stored, q.reportDamage)
			return err
		})
		if err != nil {
			return upload.Result{}, err
		}
		segments = append(segments, entrySegments...)
	}
	now, records := time.Now(), q.listOldestRecords(2*maxBatchCount)
	for index, stored := range batch {
		entry := &entries[index]
		if entry.Sequence = q.getSequence(stored); entry.Sequence == 0 {
			entry.Candidate = newCandidate(stored, findSuccessor(stored, records[index+1:]), entry.DeriveKind(), now)
			// The origin waits that long for other backlogs. An outage counts also if nothing was spooled during it.
			entry.Candidate.SpoolDelay = max(entry.Candidate.SpoolDelay, q.origin.outage.getReconnectDelay())
		} else {
			entry.Source = upload.Source{UnixNanos: stored.SourceTime.UnixNano(), Age: now.Sub(stored.SourceTime)}
			entry.Discontinuity = entry.Discontinuity || !stored.IsPinned && stored.Index == q.numbering.FirstIndex
		}
	}
	entries[0].Known = q.getKnownStatus()
	q.events.reportUploads(batch, entries, entries[0].Known.LastSequence)
	return q.origin.uploadEntries(ctx, entries, segments, now)
}

// removeSaved reports and removes the oldest records, which result acknowledges.
func (q *channelQueue) removeSaved(ctx context.Context, saved []*record, result upload.Result) {
	q.recordAcknowledgement(result.ChannelStatus, saved)
	// The events of earlier candidates come first.
	q.events.updateHeld(ctx, q.name, q.learnSequence)
	for index, stored := range saved {
		switch {
		case stored.isIdle:
		case len(result.Decisions) > 0:
			q.events.reportDecision(*stored.event, result.Decisions[index])
		default:
			q.events.emitEvent(EventAcknowledged, *stored.event)
		}
		q.removeOldest()
	}
	q.recordWaitingCount(0)
}

// waitForRoom delays the next attempt for a channel that the origin has no room for. Its
// records stay in the spool, except that they leave half of it to the channels that can be saved.
func (q *channelQueue) waitForRoom(ctx context.Context) error {
	const reason = "the origin has reached its limit of channels"
	if q.refusalDelay == 0 {
		q.options.Logger.Error("channel is not saved; retrying", "channel", q.name, "reason", reason)
	}
	q.refusalDelay = min(2*q.refusalDelay+retryInterval, maxRefusalDelay)
	for range q.refusalDelay / retryInterval {
		for oldest := q.findExcessRecord(); oldest != nil; oldest = q.findExcessRecord() {
			q.discardRecord(oldest, reason)
		}
		if err := wait.Sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
	return nil
}

// findExcessRecord returns the oldest record while the spool is over half full, or else nil.
func (q *channelQueue) findExcessRecord() *record {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.records) == 0 || q.spoolLength <= int64(q.options.MaxSpoolSize)/2 {
		return nil
	}
	return q.records[0]
}

// discardRecord removes oldest, which is the first record of the queue.
func (q *channelQueue) discardRecord(oldest *record, reason string) {
	if !oldest.isIdle {
		event := *cmp.Or(oldest.event, new(newEvent(&oldest.Entry)))
		event.Sequence, event.Reason = q.getSequence(oldest), reason
		q.options.Logger.Warn("entry was not saved", "channel", q.name, "sequence", event.Sequence, "reason", reason)
		q.events.emitEvent(EventRefused, event)
	}
	q.removeOldest()
	q.recordWaitingCount(0)
}
