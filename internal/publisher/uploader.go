package publisher

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// maxRefusalDelay bounds the backoff of a channel for which the origin has no room.
const maxRefusalDelay = 30 * time.Second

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
	oldest := batch[0]
	if oldest.yieldsLease && time.Since(q.yieldTime) > minYieldInterval {
		if err := q.yieldLease(ctx); err != nil {
			return err
		}
	}
	// An older copy of the spool would give new submissions the numbers that were saved since.
	if oldest.Index == q.firstNewIndex && !oldest.IsPinned {
		if q.firstNewIndex = 0; q.getSavedIndex() >= oldest.Index {
			q.clearNumbering()
		}
	}
	isNumbered := oldest.IsPinned || q.numbering.hasIndex(oldest.Index) || q.followsTakeover(oldest)
	if !isNumbered && oldest.Entry.IsLate {
		q.discardRecord(oldest, "the entry that the late segment belongs to was not saved")
		return nil
	}
	if !isNumbered || q.refusal != "" && !q.followsTakeover(oldest) {
		return q.pollChannel(ctx)
	}
	if oldest.maySkipTime && !oldest.isSkipPermitted {
		return q.pollBeforeSkip(ctx)
	}
	startTime := time.Now()
	entries, result, err := q.sendBatch(ctx, batch, length)
	if err != nil {
		return err
	}
	q.raiseBatchCountLimit(batch, time.Since(startTime))
	if newest := batch[len(batch)-1]; result.Outcome == upload.Saved && !newest.Entry.IsLate && newest.Entry.Sequence == result.LastSequence {
		q.compareLag(newest.SourceTime, result.End, newest.Entry.TargetDuration)
	}
	q.recordKnownStatus(result.ChannelStatus, batch[:result.SavedCount]...)
	for index, saved := range batch[:result.SavedCount] {
		q.reportEvent(EventAcknowledged, saved, &entries[index], "")
		q.removeOldest()
		if !saved.Entry.IsLate {
			q.savedNumbering, q.savedIndex = q.savedNumbering.selectEarliest(q.savedIndex, q.numbering), saved.Index
		}
	}
	q.recordWaitingCount(0)
	if result.Outcome != upload.TooManyChannels {
		q.refusalDelay = 0
	}
	if result.Outcome == upload.Saved {
		return nil
	}
	return q.handleRefusal(ctx, batch[result.SavedCount:], result)
}

func (q *channelQueue) sendBatch(ctx context.Context, batch []*record, length int64) ([]upload.Entry, upload.Result, error) {
	length = min(length, maxBufferedLength)
	if err := q.buffers.Acquire(ctx, length); err != nil {
		return nil, upload.Result{}, err
	}
	defer q.buffers.Release(length)
	var entries []upload.Entry
	var segments [][]byte
	for _, stored := range batch {
		q.assignSequence(stored)
		var entry upload.Entry
		var entrySegments [][]byte
		err := retryDiskErrors(ctx, q.options.Logger, func() (err error) {
			entry, entrySegments, err = q.spool.readSegments(stored, q.reportDamage)
			return err
		})
		if err != nil {
			return nil, upload.Result{}, err
		}
		if !stored.IsPinned && stored.Index == q.numbering.FirstIndex {
			entry.Discontinuity, entry.Reservation = true, q.numbering.Reservation
		}
		entries, segments = append(entries, entry), append(segments, entrySegments...)
		if stored.uploadStart.IsZero() {
			stored.uploadStart = time.Now()
			q.reportEvent(EventUpload, stored, &entry, "")
		}
	}
	for index, stored := range batch {
		uncertainty := max(0, getLatestSourceTime(stored, findFirstTimely(batch[index+1:]), 0).Sub(stored.SourceTime))
		entries[index].Source = upload.Source{UnixNanos: stored.SourceTime.UnixNano(), Uncertainty: uncertainty, Age: time.Since(stored.SourceTime)}
	}
	entries[0].Known = q.getKnownStatus()
	result, err := q.origin.uploadEntries(ctx, entries, segments)
	return entries, result, err
}

// followsTakeover reports whether stored is a late record whose entry was saved under an earlier numbering.
func (q *channelQueue) followsTakeover(stored *record) bool {
	return stored.Entry.IsLate && !q.numbering.hasIndex(stored.Index) && q.savedNumbering.hasIndex(stored.Index) && stored.Index <= q.savedIndex
}

func (q *channelQueue) assignSequence(stored *record) {
	sequence, current := stored.Index, q.numbering
	if q.followsTakeover(stored) {
		current = q.savedNumbering
	}
	if !stored.IsPinned {
		sequence = current.FirstSequence + stored.Index - current.FirstIndex
	}
	if sequence != stored.Entry.Sequence {
		stored.Entry.Sequence, stored.uploadStart = sequence, time.Time{}
	}
}

func (q *channelQueue) storeNumbering(next numbering) {
	q.numbering = next
	path := q.spool.getNumberingPath(q.name)
	// Waiting could last forever, because the uploads are what frees a full disk. After a restart, selectNumbering recovers the numbers.
	if err := q.spool.writeFrames(path, q.numbering); err != nil {
		q.options.Logger.Warn("numbering was not spooled", "channel", q.name, "error", errors.Join(err, os.RemoveAll(path)))
	}
}

// clearNumbering keeps a later process from uploading under refused numbers, which the channel may reach by then.
func (q *channelQueue) clearNumbering() {
	if q.numbering != (numbering{}) {
		q.storeNumbering(numbering{})
	}
}

// handleRefusal acts on the origin's refusal of unsaved[0].
func (q *channelQueue) handleRefusal(ctx context.Context, unsaved []*record, result upload.Result) error {
	oldest := unsaved[0]
	switch {
	case result.Outcome == upload.TooManyChannels:
		return q.waitForRoom(ctx)
	case oldest.Entry.IsLate:
		q.discardRecord(oldest, reasonNumberTaken)
	case oldest.IsPinned && oldest.Index > result.LastSequence && result.Outcome != upload.ChannelBusy:
		q.isAheadOfOrigin.Store(true)
		for _, stored := range unsaved {
			q.discardRecord(stored, fmt.Sprint("the origin's timeline ends at sequence ", result.LastSequence))
		}
	default:
		q.refusal = result.Outcome
		if result.Outcome == upload.ChannelBusy {
			return wait.Sleep(ctx, standbyInterval)
		}
	}
	return nil
}

// waitForRoom delays the next attempt for a channel that the origin has no room for. Its
// records stay in the spool, except that they leave half of it to the channels that can be saved.
func (q *channelQueue) waitForRoom(ctx context.Context) error {
	const reason = "the origin has reached its limit of channels"
	if q.refusalDelay == 0 {
		q.options.Logger.Error("channel is not saved; retrying", "channel", q.name, "reason", reason)
	}
	q.refusalDelay = min(2*q.refusalDelay+standbyInterval, maxRefusalDelay)
	for range q.refusalDelay / standbyInterval {
		for oldest := q.findExcessRecord(); oldest != nil; oldest = q.findExcessRecord() {
			q.discardRecord(oldest, reason)
		}
		if err := wait.Sleep(ctx, standbyInterval); err != nil {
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
	if oldest.IsPinned {
		oldest.Entry.Sequence = oldest.Index
	} else if oldest.uploadStart.IsZero() {
		oldest.Entry.Sequence = 0
	}
	q.options.Logger.Warn("entry was not saved", "channel", q.name, "sequence", oldest.Entry.Sequence, "reason", reason)
	q.lastDiscarded.Store(oldest)
	q.reportEvent(EventRefused, oldest, &oldest.Entry, reason)
	q.removeOldest()
	q.recordWaitingCount(0)
}

func (q *channelQueue) reportEvent(eventType EventType, stored *record, entry *upload.Entry, reason string) {
	if q.options.OnEvent == nil {
		return
	}
	event := Event{
		Type: eventType, Time: time.Now(), StartedAt: stored.uploadStart, Channel: q.name,
		Sequence: entry.Sequence, Duration: entry.Duration, Renditions: entry.Renditions, Tracks: entry.Tracks, Reason: reason,
	}
	if eventType == EventUpload {
		event.Time = event.StartedAt
	}
	q.options.OnEvent(event)
}
