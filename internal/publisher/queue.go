package publisher

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/system/disk"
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
	// sessions is in the order of last use.
	sessions []*encoderSession
	// known has the latest end of the channel that the origin has reported to this spool. Only uploadRecords changes it.
	known    knownState
	loadTime time.Time

	// appendMutex orders appends, and guards the fields of this group. It is locked before countMutex.
	appendMutex  sync.Mutex
	lastSerial   uint64
	hasDirectory bool
	// damagedCount counts lost records whose gaps need the tracks of the next submission.
	damagedCount uint64

	// The fields of this group belong to uploadRecords.
	events eventReporter
	// batchCountLimit bounds the candidates of an upload. It is 0 before the first.
	batchCountLimit int
	// busySessions has those for which the origin has had no room since the last wait.
	busySessions []uint64
	// refusalDelay is 0 unless the origin has no room for the channel.
	refusalDelay time.Duration
	// isAwaitingLease is true from the refusal of a pinned record until pollLease permits another upload.
	isAwaitingLease bool
	// numbering and mayHoldSavedRecords concern the records of an earlier version.
	numbering           numbering
	mayHoldSavedRecords bool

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
	queue.appendMutex.Lock()
	defer queue.appendMutex.Unlock()
	if len(records) == 0 {
		queue.damagedCount = cmp.Or(uint64(len(damagedSerials)), queue.loadWaitingCount())
		return nil
	}
	if err := queue.loadNumbering(); err != nil {
		return err
	}
	queue.restoreRecords(records, damagedSerials)
	return nil
}

// restoreRecords queues what an earlier process has spooled. intact is not empty.
func (q *channelQueue) restoreRecords(intact []*record, damagedSerials []uint64) {
	for _, stored := range intact {
		if !stored.IsPinned {
			stored.session = q.getOrCreateSession(stored.Session)
			q.mayHoldSavedRecords = q.mayHoldSavedRecords || stored.Version < firstSessionVersion
		}
	}
	records, unusedSerials := fillLostRecords(intact, damagedSerials)
	for _, stored := range records {
		q.mutex.Lock()
		if q.spoolLength += stored.fileLength; stored.FollowsIdle {
			q.pushRecord(q.newIdleRecord(stored.session, stored.PreviousIndex))
		}
		q.mutex.Unlock()
		q.enqueueRecord(stored)
	}
	for _, serial := range unusedSerials {
		q.lastSerial = max(q.lastSerial, serial)
		q.removeFile(serial)
	}
}

// appendRecord syncs and queues a record.
func (q *channelQueue) appendRecord(stored *record, segments [][]byte) error {
	q.appendMutex.Lock()
	defer q.appendMutex.Unlock()
	if stored.SourceTime = stored.SubmitTime; stored.IsPinned {
		return q.writeRecord(stored, segments)
	}
	source := q.getOrCreateSession(stored.Session)
	q.mutex.Lock()
	source.unspooledCount = min(source.unspooledCount, source.lastOrdinal-source.RemovedOrdinal)
	stored.session, stored.FollowsIdle = source, source.idleTimer == nil && source.Index > 0 && !source.HasEnded && !stored.Entry.IsLate
	q.mutex.Unlock()
	if !stored.Entry.IsLate {
		return q.appendCandidate(stored, segments)
	}
	if stored.Ordinal, stored.PreviousIndex = source.lastOrdinal, source.Index; stored.Index >= minClockIndex {
		stored.SourceTime = source.SourceTime.Add(-time.Duration(source.Index-min(stored.Index, source.Index)) * time.Microsecond)
	}
	err := q.writeRecord(stored, segments)
	if errors.Is(err, ErrNotSynced) {
		stored.fileLength = 0
		q.enqueueRecord(stored)
	}
	return err
}

// appendCandidate makes stored the next record of its session. If it cannot sync it, it queues it in memory or as a gap.
func (q *channelQueue) appendCandidate(stored *record, segments [][]byte) error {
	source := stored.session
	isContinuous := source.hasSpooled || stored.resumesSource || stored.ContinuedSession != 0 && source.Index == 0
	source.assignTimes(stored, q.loadTime)
	source.assignIndex(stored, q.damagedCount, q.loadTime)
	stored.Entry.Discontinuity = stored.Entry.Discontinuity || !isContinuous
	for _, gap := range listGapsBefore(nil, stored, q.damagedCount) {
		q.enqueueUnspooled(gap)
	}
	q.damagedCount = 0
	// The record's sync commits the first count, which an acknowledgement can replace before the record is queued.
	q.recordWaitingCount(1)
	defer q.recordWaitingCount(0)
	err := q.writeRecord(stored, segments)
	if err != nil {
		q.enqueueUnspooled(stored)
		if stored.Entry.IsEnd {
			q.options.Logger.Warn("the end of the stream waits in memory", "channel", q.name, "error", err)
			return nil
		}
	}
	return err
}

// describePredecessors sets the fields from which a later process infers the lost records before stored.
func (q *channelQueue) describePredecessors(stored *record) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !stored.IsPinned {
		stored.UnspooledCount, stored.RemovedOrdinal = stored.session.unspooledCount, stored.session.RemovedOrdinal
	}
}

// writeRecord syncs and queues a record. The caller holds appendMutex.
func (q *channelQueue) writeRecord(stored *record, segments [][]byte) error {
	q.describePredecessors(stored)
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
		if !stored.IsPinned && q.unsyncedBytes.TryAcquire(stored.fileLength) {
			stored.contents, err = bytes.Join(parts, nil), fmt.Errorf("%w: %w", ErrNotSynced, err)
			stored.session.hasSpooled = stored.session.hasSubmitted
		}
		return fmt.Errorf("spool channel %s: %w", q.name, err)
	}
	if source := stored.session; source != nil {
		source.hasSpooled, source.unspooledCount, source.gapSerial = source.hasSubmitted, 0, 0
	}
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
	q.lastSerial = max(q.lastSerial, stored.serial)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !stored.IsPinned {
		stored.session.recordEnqueue(stored)
		q.updateIdleTimer(stored)
	}
	q.pushRecord(stored)
}

// pushRecord hands stored to uploadRecords. The caller holds the mutex.
func (q *channelQueue) pushRecord(stored *record) {
	q.records = append(q.records, stored)
	q.recordCount++
	select {
	case q.wakeup <- struct{}{}:
	default:
	}
}

func (q *channelQueue) listOldestRecords(maxCount int) []*record {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Clone(q.records[:min(len(q.records), maxCount)])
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
	q.unsyncedBytes.Release(int64(len(oldest.contents)))
	oldest.contents = nil
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !oldest.IsPinned {
		oldest.session.RemovedOrdinal = max(oldest.session.RemovedOrdinal, oldest.Ordinal)
	}
	q.records[0], q.records = nil, q.records[1:]
	q.spoolLength -= oldest.fileLength
	q.recordCount--
	q.changed.Notify()
}
