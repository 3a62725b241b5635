package publisher

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/disk"
)

// The spool remembers where each channel ended, and every upload repeats that. An origin that has lost entries
// then skips their sequence numbers. See journal/origin-loss.md.

// maxCadenceOffset bounds the random offset of a process's source times from those of its predecessor.
const maxCadenceOffset = time.Millisecond

// knownState is the file knownName/CHANNEL.
type knownState struct {
	upload.ChannelStatus
	// Lag and the times are those of the newest record, which they outlive.
	Lag        time.Duration `json:"lag,omitempty"`
	SubmitTime time.Time     `json:"submit_time,omitzero"`
	SourceTime time.Time     `json:"source_time,omitzero"`
	// WaitingCount is set only by earlier versions, in place of countsName.
	WaitingCount uint64 `json:"waiting_count,omitempty"`
	lagComparison
	// RemovedIndex is the highest index that has left the queue. Numbering is that of the acknowledged indexes up to SavedIndex.
	RemovedIndex uint64    `json:"removed_index,omitempty"`
	SavedIndex   uint64    `json:"saved_index,omitempty"`
	Numbering    numbering `json:"numbering,omitzero"`
	// SourceState is that of the newest queued record that has one.
	SourceState json.RawMessage `json:"source_state,omitempty"`
}

// timeRecord is assignSourceTime for the successor of q.lastRecord, or of an earlier process's last record.
func (q *channelQueue) timeRecord(stored *record) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	previous := q.lastRecord
	switch {
	case previous != nil && !q.hasTimedRecord && !stored.resumesSource:
		// A new encoder does not inherit the lag of a spooled record.
		previous = &record{Entry: upload.Entry{Program: previous.Entry.Program}, SubmitTime: previous.SubmitTime, SourceTime: previous.SourceTime.Add(previous.Lag)}
	case previous != nil || stored.Entry.BeginsEncoder || q.known.SubmitTime.After(stored.SubmitTime):
	case stored.resumesSource && !q.known.SourceTime.IsZero():
		previous = &record{SubmitTime: q.known.SubmitTime, SourceTime: q.known.SourceTime, Lag: discardJitter(q.known.Lag, stored)}
	}
	assignSourceTime(previous, stored)
	// Source times identify records, and another process may have continued the same cadence from a newer copy of the spool.
	if !q.hasTimedRecord && previous != nil {
		stored.SourceTime = stored.SourceTime.Add(1 + rand.N(maxCadenceOffset))
	}
	q.hasTimedRecord = true
	if q.known.Lag, q.known.SubmitTime, q.known.SourceTime = stored.Lag, stored.SubmitTime, stored.SourceTime; stored.Entry.IsEnd {
		q.known.Lag, q.known.SourceTime = 0, time.Time{}
	}
}

// countWaitingEntries returns the number of entries that are not saved yet.
func (q *channelQueue) countWaitingEntries() (count uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, stored := range q.records {
		if stored.Index > q.acknowledgedIndex && !stored.IsPinned && !stored.Entry.IsLate && !stored.Entry.IsEnd {
			count++
		}
	}
	return count
}

// recordWaitingCount stores the number of unsaved entries plus addedCount outside of their directory, whose damage it outlasts.
// It is the length of a sparse file, so it needs no free block, and a journaling file system commits it with the next sync.
func (q *channelQueue) recordWaitingCount(addedCount uint64) {
	q.countMutex.Lock()
	defer q.countMutex.Unlock()
	file, err := os.OpenFile(q.spool.GetPath(countsName, q.name), os.O_WRONLY|os.O_CREATE, disk.FileMode)
	if err == nil {
		err = errors.Join(file.Truncate(int64(q.countWaitingEntries()+addedCount)), file.Close())
	}
	if err != nil {
		q.options.Logger.Warn("the number of waiting entries was not spooled", "channel", q.name, "error", err)
	}
}

// loadWaitingCount returns what recordWaitingCount, or an earlier version, has stored.
func (q *channelQueue) loadWaitingCount() uint64 {
	if info, err := os.Stat(q.spool.GetPath(countsName, q.name)); err == nil {
		return uint64(info.Size())
	}
	return q.known.WaitingCount
}

// syncKnownState is called only by uploadRecords, so that a slow disk delays no submission.
func (q *channelQueue) syncKnownState() {
	q.recordWaitingCount(0)
	q.mutex.Lock()
	q.known.WaitingCount = 0
	q.known.RemovedIndex = max(q.known.RemovedIndex, q.acknowledgedIndex, q.removedIndex.Load())
	state := q.known
	q.mutex.Unlock()
	q.writeKnownState(state)
}

func (q *channelQueue) loadKnownStatus() {
	if err := readHeader(q.spool.GetPath(knownName, q.name), &q.known); err != nil && !errors.Is(err, os.ErrNotExist) {
		q.reportDamage(err)
	}
	// An earlier release could report a status for which the origin would now refuse every upload.
	if q.known.Validate() != nil {
		q.known = knownState{}
	}
	q.loadTime, q.loadedSourceTime = time.Now(), q.known.SourceTime
	// The source can keep an index for SubmitLate through a restart.
	q.lastIndex, q.savedIndex, q.savedNumbering = q.known.RemovedIndex, q.known.SavedIndex, q.known.Numbering
}

func (q *channelQueue) getKnownStatus() upload.ChannelStatus {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.known.ChannelStatus
}

// recordKnownStatus syncs status if it is the latest, or from a new log. Only uploadRecords calls it, before it removes the acknowledged records.
func (q *channelQueue) recordKnownStatus(status upload.ChannelStatus, acknowledged ...*record) {
	known := q.getKnownStatus()
	// A log that has never had the channel takes over the known numbering.
	isNewLog := status.LastSequence > 0 && (status.TimelineID != known.TimelineID || status.LogID != known.LogID)
	if status.LastSequence <= known.LastSequence && !isNewLog || status.Validate() != nil {
		return
	}
	q.mutex.Lock()
	q.known.ChannelStatus = status
	for _, saved := range acknowledged {
		q.acknowledgedIndex = max(q.acknowledgedIndex, saved.Index)
		if !saved.Entry.IsLate && !saved.IsPinned {
			q.known.SavedIndex, q.known.Numbering = saved.Index, q.known.Numbering.selectEarliest(q.known.SavedIndex, q.numbering)
		}
	}
	q.mutex.Unlock()
	q.syncKnownState()
}

func (q *channelQueue) writeKnownState(state knownState) {
	if err := q.spool.writeFrames(q.spool.GetPath(knownName, q.name), state); err != nil {
		q.options.Logger.Warn("the last sequence number was not spooled", "channel", q.name, "error", err)
	}
}

// fetchChannelStatus returns what precedes the channel's next entry.
func (q *channelQueue) fetchChannelStatus(ctx context.Context) (upload.ChannelStatus, error) {
	status, err := q.origin.getChannelStatus(ctx, q.name)
	return status.SelectLater(q.getKnownStatus()), err
}

// IsStreamOpen reports whether the newest saved entry of channel that this spool knows of is not the end of a stream.
func (p *Publisher) IsStreamOpen(channel string) bool {
	queue, err := p.acquireChannel(channel)
	if err != nil {
		return false
	}
	defer p.releaseChannel(queue)
	known := queue.getKnownStatus()
	return known.LastSequence > known.StreamEndSequence
}

// GetLastSubmission returns the highest index that the spool knows to have been used for a session of channel, and its newest Submission.SourceState.
// The spool attributes all submissions to session 0.
func (p *Publisher) GetLastSubmission(channel string, session uint64) (index uint64, sourceState json.RawMessage) {
	if session != 0 {
		return 0, nil
	}
	queue, err := p.acquireChannel(channel)
	if err != nil {
		return 0, nil
	}
	defer p.releaseChannel(queue)
	queue.appendMutex.Lock()
	defer queue.appendMutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return queue.lastIndex, queue.known.SourceState
}
