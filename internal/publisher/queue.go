package publisher

import (
	"context"
	"errors"
	"fmt"
	"os"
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

	// appendMutex orders appends, and guards the three fields below.
	appendMutex           sync.Mutex
	lastSerial, lastIndex uint64
	hasAppended           bool

	// numbering belongs to uploadRecords. It is zero until the end of the origin's timeline is known.
	numbering numbering
	// refusalDelay also belongs to uploadRecords. It is 0 unless the origin has no room for the channel.
	refusalDelay time.Duration
	// known is the latest end of the channel that the origin has reported to this spool. The Publisher's mutex guards it.
	known upload.ChannelStatus
	// isAheadOfOrigin tells the synthetic source that records were discarded because the origin lacks their predecessors.
	isAheadOfOrigin atomic.Bool
}

func (p *Publisher) loadChannel(name string) error {
	records, err := p.spool.loadRecords(name, p.reportDamage)
	if err != nil {
		return err
	}
	if len(records) == 0 {
		return p.spool.removeChannel(name)
	}
	queue, err := p.acquireChannel(name)
	if err != nil {
		return err
	}
	defer p.releaseChannel(queue)
	for _, stored := range records {
		queue.enqueueRecord(stored)
	}
	if err := readHeader(p.spool.getNumberingPath(name), &queue.numbering); !isAbsentOrDamaged(err) {
		return err
	}
	return nil
}

// appendRecord syncs a record. It assigns the next index unless the record is late or pinned.
func (q *channelQueue) appendRecord(stored *record, segments [][]byte) error {
	q.appendMutex.Lock()
	defer q.appendMutex.Unlock()
	if err := q.checkFreeSpace(stored.getLength()); err != nil {
		return err
	}
	if stored.Entry.IsLate {
		stored.LastIndex = q.lastIndex
	} else if !stored.IsPinned {
		stored.Index = q.lastIndex + 1
		// The source has restarted with this process.
		stored.Entry.Discontinuity = stored.Entry.Discontinuity || !q.hasAppended
	}
	if !q.hasAppended {
		if err := disk.CreateDirectory(q.spool.GetPath(channelsName, q.name)); err != nil {
			return fmt.Errorf("spool channel %s: %w", q.name, err)
		}
	}
	stored.serial = q.lastSerial + 1
	if err := q.spool.writeFrames(q.spool.getRecordPath(q.name, stored.serial), stored, segments...); err != nil {
		return fmt.Errorf("spool channel %s: %w", q.name, err)
	}
	q.hasAppended = true
	q.enqueueRecord(stored)
	return nil
}

func (q *channelQueue) checkFreeSpace(length int64) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.spoolLength+length > int64(q.options.MaxSpoolSize) {
		return fmt.Errorf("%w: %d bytes wait for the origin, and the limit is %s", ErrSpoolFull, q.spoolLength, q.options.MaxSpoolSize)
	}
	return nil
}

func (q *channelQueue) enqueueRecord(stored *record) {
	q.lastSerial, q.lastIndex = stored.serial, max(q.lastIndex, stored.Index, stored.LastIndex)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.records = append(q.records, stored)
	q.spoolLength += stored.getLength()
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
		if len(batch) > 0 && (len(batch) == maxBatchCount || q.refusalDelay > 0 || length+next.getLength() > maxBatchLength ||
			next.Entry.IsLate || next.IsPinned != batch[0].IsPinned) {
			break
		}
		batch, length = append(batch, next), length+next.getLength()
	}
	return batch, length
}

// removeOldest deletes the oldest record. A file that remains or returns is uploaded again by the next process, which is harmless.
func (q *channelQueue) removeOldest() {
	q.mutex.Lock()
	oldest := q.records[0]
	q.mutex.Unlock()
	if err := os.RemoveAll(q.spool.getRecordPath(q.name, oldest.serial)); err != nil {
		q.options.Logger.Warn("spool file was not removed", "error", err)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.records[0], q.records = nil, q.records[1:]
	q.spoolLength -= oldest.getLength()
	q.recordCount--
	q.changed.Notify()
}
