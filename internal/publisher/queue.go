package publisher

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/disk"
)

// An upload of several records amortizes the round trips of a backlog. But it is saved, or repeated
// at another replica, as a whole, and each file costs time however small it is. See journal/backlog.md.
const (
	maxBatchLength = 32 << 20
	maxBatchCount  = 16
)

// endReserveLength is the excess over the spool's limit in which streams can still end.
const endReserveLength = 1 << 20

var errQueueRemoved = errors.New("channel was removed from the spool")

// channelQueue holds the records of one channel in upload order.
type channelQueue struct {
	*Publisher
	name   string
	wakeup chan struct{}
	// removed is closed when the queue leaves the Publisher's table.
	removed chan struct{}
	// The Publisher's mutex guards these. userCount counts the callers between acquireChannel and releaseChannel.
	records     []*record
	userCount   int
	lastUseTime time.Time
	// lastDiscarded is the last record that has left records without being saved.
	lastDiscarded atomic.Pointer[record]
	// removedIndex is the highest index that has left records.
	removedIndex atomic.Uint64

	// appendMutex orders appends, and guards the fields of this group.
	appendMutex               sync.Mutex
	lastSerial, lastIndex     uint64
	hasAppended, hasDirectory bool
	// lastRecord is the newest record that is not late.
	lastRecord *record
	// unspooledCount counts the queued records since the last one that the spool has taken.
	unspooledCount uint64
	// gapSerial is 0, or names the one file from which a later process restores those records as gaps.
	gapSerial uint64
	// damagedCount counts lost records whose gaps need the tracks of the next submission.
	damagedCount uint64

	// numbering belongs to uploadRecords. It is zero until the end of the origin's timeline is known.
	numbering numbering
	// savedNumbering is the numbering of the acknowledged indexes up to savedIndex. Their late records need it after a takeover.
	savedNumbering numbering
	savedIndex     uint64
	// yieldTime is when yieldLease last waited.
	yieldTime time.Time
	// deferral belongs to uploadRecords.
	deferral skipDeferral
	// firstNewIndex is that of this process's first submission, until its number is checked. It is 0 if the spool held no records.
	firstNewIndex uint64
	// refusal and progress also belong to uploadRecords. refusal is the outcome of the last upload until pollChannel permits another.
	refusal  upload.Outcome
	progress channelProgress
	// batchCountLimit also belongs to uploadRecords. It is 0 until a takeover.
	batchCountLimit int
	// refusalDelay also belongs to uploadRecords. It is 0 unless the origin has no room for the channel.
	refusalDelay time.Duration
	// known is the latest end of the channel that the origin has reported to this spool. The Publisher's mutex guards it.
	known knownState
	// loadedSourceTime is that of the newest record that the spool knew of at loadTime.
	loadTime, loadedSourceTime time.Time
	// hasTimedRecord is false until this process's first submission.
	hasTimedRecord bool
	// acknowledgedIndex is the highest index that known includes, even while its record is still queued.
	acknowledgedIndex uint64
	// countMutex orders the calls of recordWaitingCount. It is locked before the Publisher's mutex.
	countMutex sync.Mutex
	// isAheadOfOrigin tells the synthetic source that records were discarded because the origin lacks their predecessors.
	isAheadOfOrigin atomic.Bool
	// pinnedProgress tells it where the channel ended when a record was discarded because its number was taken.
	pinnedProgress atomic.Pointer[channelProgress]
}

func (p *Publisher) loadChannel(name string) error {
	hasDamage := false
	records, damagedSerials, err := p.spool.loadRecords(name, func(err error) {
		hasDamage = true
		p.reportDamage(err)
	})
	if err != nil {
		return err
	}
	if len(records) == 0 {
		if err := p.spool.removeChannel(name); isAbsentOrDamaged(err) {
			p.reportDamage(err)
		} else if err != nil || !hasDamage {
			return err
		}
	}
	queue, err := p.acquireChannel(name)
	if err != nil {
		return err
	}
	defer p.releaseChannel(queue)
	if len(records) == 0 {
		queue.damagedCount = cmp.Or(uint64(len(damagedSerials)), queue.loadWaitingCount())
		return nil
	}
	if err := readHeader(p.spool.getNumberingPath(name), &queue.numbering); err != nil && !isAbsentOrDamaged(err) {
		return err
	}
	if queue.lastIndex = 0; queue.numbering != (numbering{}) {
		queue.savedNumbering, queue.savedIndex = queue.numbering, queue.getSavedIndex()
	}
	records, damagedSerials = fillLostRecords(records, damagedSerials, queue.getSavedIndex())
	for _, stored := range records {
		p.spoolLength += stored.fileLength
		queue.enqueueRecord(stored)
		queue.loadedSourceTime = selectLatest(queue.loadedSourceTime, stored.SourceTime)
	}
	queue.firstNewIndex = queue.lastIndex + 1
	for _, serial := range damagedSerials {
		queue.lastSerial = max(queue.lastSerial, serial)
		queue.removeFile(serial)
	}
	return nil
}

// getSavedIndex returns the highest index whose sequence number is known to be saved, or 0.
func (q *channelQueue) getSavedIndex() uint64 {
	nextSequence := q.getKnownStatus().LastSequence + 1
	if q.numbering == (numbering{}) || nextSequence == 1 || nextSequence < q.numbering.FirstSequence {
		return 0
	}
	return q.numbering.FirstIndex + nextSequence - q.numbering.FirstSequence - 1
}

// appendRecord syncs a record. It assigns the next index unless the record is late or pinned.
// If it cannot sync a record with such an index, it queues it in memory or as a gap.
func (q *channelQueue) appendRecord(stored *record, segments [][]byte) error {
	q.appendMutex.Lock()
	defer q.appendMutex.Unlock()
	q.unspooledCount = min(q.unspooledCount, uint64(q.countRecords()))
	if stored.Entry.IsLate || stored.IsPinned {
		stored.SourceTime = stored.SubmitTime
		if stored.Entry.IsLate {
			stored.LastIndex = q.lastIndex
		}
		err := q.writeRecord(stored, segments)
		if errors.Is(err, ErrNotSynced) {
			stored.fileLength = 0
			q.enqueueRecord(stored)
		}
		return err
	}
	if stored.Entry.IsEnd && q.lastRecord != nil && q.lastRecord.Entry.IsEnd && q.lastRecord != q.lastDiscarded.Load() {
		return nil
	}
	stored.Index = q.lastIndex + q.damagedCount + 1
	stored.isRestored = stored.Entry.HoldDuration > 0 && stored.SubmitTime.Before(q.loadTime)
	q.timeRecord(stored)
	// The source has restarted with this process.
	stored.Entry.Discontinuity = stored.Entry.Discontinuity || !q.hasAppended
	for _, gap := range listGapsBefore(nil, stored, q.damagedCount) {
		q.enqueueUnspooled(gap)
	}
	q.damagedCount = 0
	// The record's sync commits the first count, which an acknowledgement can replace before the record is queued.
	q.recordWaitingCount(1)
	defer q.recordWaitingCount(0)
	err := q.writeRecord(stored, segments)
	if err != nil {
		stored.yieldsLease = stored.yieldsLease || stored.contents == nil && !stored.Entry.IsEnd && q.unspooledCount == 0
		q.enqueueUnspooled(stored)
		if stored.Entry.IsEnd {
			q.options.Logger.Warn("the end of the stream waits in memory", "channel", q.name, "error", err)
			return nil
		}
	}
	return err
}

// writeRecord syncs and queues a record. The caller holds appendMutex.
func (q *channelQueue) writeRecord(stored *record, segments [][]byte) error {
	stored.UnspooledCount, stored.RemovedIndex = q.unspooledCount, q.removedIndex.Load()
	parts, err := encodeFrames(stored, segments...)
	if err != nil {
		return err
	}
	stored.fileLength = 0
	for _, part := range parts {
		stored.fileLength += int64(len(part))
	}
	if err := q.reserveSpace(stored); err != nil {
		return err
	}
	if err := q.writeFile(stored, parts); err != nil {
		q.releaseSpace(stored)
		// A gap would renew the lease, and make a standby discard its copy of the segments.
		if !stored.IsPinned && q.unsyncedBytes.TryAcquire(stored.fileLength) {
			stored.contents, err = bytes.Join(parts, nil), fmt.Errorf("%w: %w", ErrNotSynced, err)
			q.hasAppended = true
		}
		return fmt.Errorf("spool channel %s: %w", q.name, err)
	}
	q.hasAppended, q.unspooledCount, q.gapSerial = true, 0, 0
	q.enqueueRecord(stored)
	return nil
}

// writeFile gives stored the next serial number. A failed write may leave a file, which removeOldest or the next attempt removes or replaces.
func (q *channelQueue) writeFile(stored *record, parts [][]byte) error {
	stored.serial = q.lastSerial + 1
	if !q.hasDirectory {
		if err := disk.CreateDirectory(q.spool.GetPath(channelsName, q.name)); err != nil {
			return err
		}
		q.hasDirectory = true
	}
	return q.spool.WriteFile(q.spool.getRecordPath(q.name, stored.serial), parts...)
}

// spoolUnsynced tries once more to write the records that wait in memory. The caller holds the mutex, and no upload runs.
func (q *channelQueue) spoolUnsynced() {
	for _, stored := range q.records {
		if stored.contents == nil {
			continue
		}
		if err := q.spool.WriteFile(q.spool.getRecordPath(q.name, stored.serial), stored.contents); err != nil {
			q.reportDamage(err)
		}
	}
}

func (p *Publisher) reserveSpace(stored *record) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if excess := p.spoolLength + stored.fileLength - int64(p.options.MaxSpoolSize); excess > endReserveLength || excess > 0 && !stored.Entry.IsEnd {
		return fmt.Errorf("%w: %d bytes wait for the origin, and the limit is %s", ErrSpoolFull, p.spoolLength, p.options.MaxSpoolSize)
	}
	p.spoolLength += stored.fileLength
	return nil
}

func (p *Publisher) releaseSpace(stored *record) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.spoolLength -= stored.fileLength
	p.changed.Notify()
}

func (q *channelQueue) enqueueRecord(stored *record) {
	q.lastSerial, q.lastIndex = max(q.lastSerial, stored.serial), max(q.lastIndex, stored.Index, stored.LastIndex)
	if !stored.Entry.IsLate {
		stored.maySkipTime = maySkipTime(q.lastRecord, stored)
		q.lastRecord = stored
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if stored.SourceState != nil {
		q.known.SourceState, stored.SourceState = stored.SourceState, nil
	}
	q.records = append(q.records, stored)
	q.recordCount++
	select {
	case q.wakeup <- struct{}{}:
	default:
	}
}

// waitForBatch returns the oldest records that fit one upload, and their size.
func (q *channelQueue) waitForBatch(ctx context.Context) (batch []*record, length int64, err error) {
	for {
		if batch, length = q.getBatch(); len(batch) > 0 {
			return batch, length, nil
		}
		select {
		case <-q.wakeup:
		case <-q.removed:
			return nil, 0, errQueueRemoved
		case <-ctx.Done():
			return nil, 0, ctx.Err()
		}
	}
}

func (q *channelQueue) getBatch() (batch []*record, length int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, next := range q.records {
		// A late record goes first in its batch, where an outdated numbering is detected.
		// A record without a file waits until the files before it are removed, because a restart with those would reuse its index.
		if len(batch) > 0 && (len(batch) == cmp.Or(q.batchCountLimit, maxBatchCount) || q.refusalDelay > 0 || length+next.getLength() > maxBatchLength ||
			next.maySkipTime && (!isGap(next) || !isGap(batch[len(batch)-1])) ||
			q.followsTakeover(batch[0]) || next.yieldsLease || next.Entry.IsLate || next.Index == q.firstNewIndex || next.IsPinned != batch[0].IsPinned || next.fileLength == 0 && batch[len(batch)-1].fileLength > 0) {
			break
		}
		batch, length = append(batch, next), length+next.getLength()
	}
	return batch, length
}

// raiseBatchCountLimit lets the uploads after a takeover grow as far as they still renew the lease in time, or until they keep up with the source.
func (q *channelQueue) raiseBatchCountLimit(batch []*record, uploadDuration time.Duration) {
	if q.batchCountLimit == 0 {
		return
	}
	limit, targetDuration := 2*len(batch), batch[0].Entry.TargetDuration
	if entryDuration := max(1, uploadDuration/time.Duration(len(batch))); entryDuration < targetDuration {
		limit = int(min(targetDuration*3/2/entryDuration, maxBatchCount))
	}
	q.batchCountLimit = min(max(q.batchCountLimit, limit), maxBatchCount)
}

func (q *channelQueue) countRecords() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.records)
}

func (q *channelQueue) listRecords() []*record {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Clone(q.records)
}

func (q *channelQueue) removeFile(serial uint64) {
	if err := os.RemoveAll(q.spool.getRecordPath(q.name, serial)); err != nil {
		q.options.Logger.Warn("spool file was not removed", "error", err)
	}
}

// removeOldest deletes the oldest record. A file that remains or returns is uploaded again by the next process, which is harmless.
func (q *channelQueue) removeOldest() {
	q.mutex.Lock()
	oldest := q.records[0]
	q.mutex.Unlock()
	q.removeFile(oldest.serial)
	q.removedIndex.Store(max(q.removedIndex.Load(), oldest.Index))
	q.unsyncedBytes.Release(int64(len(oldest.contents)))
	oldest.contents = nil
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.records[0], q.records = nil, q.records[1:]
	q.spoolLength -= oldest.fileLength
	q.recordCount--
	q.changed.Notify()
}
