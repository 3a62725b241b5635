package publisher

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/disk"
)

// The spool remembers where each channel ended, and every upload repeats that. An origin that has lost entries
// then skips their sequence numbers. See journal/origin-loss.md.

// maxKnownLength exceeds the JSON of any knownState.
const maxKnownLength = maxHeaderLength + maxSessionCount*MaxSourceStateLength

// maxAwaitedSilence exceeds the time for which the origin waits for an unreachable session.
const maxAwaitedSilence = time.Hour

// knownState is the file knownName/CHANNEL.
type knownState struct {
	upload.ChannelStatus
	// Sessions is set only while the file is read or written.
	Sessions []sessionState `json:"sessions,omitempty"`
	// WaitingCount is set only by earlier versions, in place of countsName.
	WaitingCount uint64 `json:"waiting_count,omitempty"`
	channelSource
	savedNumbering
}

// countWaitingEntries returns the number of entries that are not saved yet.
func (q *channelQueue) countWaitingEntries() (count uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, stored := range q.records {
		if !stored.IsPinned && stored.Ordinal > stored.session.RemovedOrdinal && !stored.Entry.IsLate && !stored.Entry.IsEnd {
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
	state := q.known
	for _, source := range q.sessions {
		state.Sessions = append(state.Sessions, source.sessionState)
	}
	q.mutex.Unlock()
	if err := q.spool.writeFrames(q.spool.GetPath(knownName, q.name), state); err != nil {
		q.options.Logger.Warn("the last sequence number was not spooled", "channel", q.name, "error", err)
	}
}

// loadKnownState returns the zero value if the channel's file is absent or damaged.
func (p *Publisher) loadKnownState(channel string) (state knownState) {
	if err := readFrame(p.spool.GetPath(knownName, channel), maxKnownLength, &state); err != nil && !errors.Is(err, os.ErrNotExist) {
		p.reportDamage(err)
	}
	// An earlier release could report a status for which the origin would now refuse every upload.
	if state.Validate() != nil {
		return knownState{}
	}
	migrateKnownState(&state)
	return state
}

// wasRunning reports whether the origin may still wait for the session, after a restart of the publisher.
func (s sessionState) wasRunning() bool {
	return !s.HasEnded && s.TargetDuration > 0 && time.Since(s.SubmitTime) < maxAwaitedSilence
}

func (q *channelQueue) restoreKnownState() {
	q.known, q.loadTime = q.loadKnownState(q.name), time.Now()
	for _, state := range q.known.Sessions {
		state.SubmitTime, state.SourceTime = restoreTime(state.SubmitTime), restoreTime(state.SourceTime)
		source := &encoderSession{sessionState: state, lastOrdinal: state.RemovedOrdinal}
		if q.sessions = append(q.sessions, source); state.wasRunning() {
			q.startIdleTimer(source, getIdleTimeout(state.TargetDuration))
		}
	}
	q.known.Sessions = nil
}

func (q *channelQueue) getKnownStatus() upload.ChannelStatus {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.known.ChannelStatus
}

// updateKnownStatus takes status if it is the latest, or from a new log, and reports whether it has.
func (q *channelQueue) updateKnownStatus(status upload.ChannelStatus) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// A log that has never had the channel takes over the known numbering.
	isNewLog := status.LastSequence > 0 && (status.TimelineID != q.known.TimelineID || status.LogID != q.known.LogID)
	if status.LastSequence <= q.known.LastSequence && !isNewLog || status.Validate() != nil {
		return false
	}
	q.known.ChannelStatus = status
	return true
}

// recordAcknowledgement syncs what outlives the saved records. uploadRecords calls it before it removes them.
func (q *channelQueue) recordAcknowledgement(status upload.ChannelStatus, saved []*record) {
	hasChanged := q.updateKnownStatus(status)
	q.mutex.Lock()
	for _, stored := range saved {
		if stored.IsPinned || stored.isIdle || stored.Entry.IsLate {
			continue
		}
		hasChanged, stored.session.RemovedOrdinal = true, max(stored.session.RemovedOrdinal, stored.Ordinal)
		if q.numbering.hasIndex(stored.Index) {
			q.known.recordSave(q.numbering, stored.Index)
		}
	}
	q.mutex.Unlock()
	if hasChanged {
		q.syncKnownState()
	}
}

// learnSequence syncs a status that reaches sequence, which the origin has given to a held candidate after its reply.
// A restored origin then does not reuse that number. After a failure, the next upload's reply has the status.
func (q *channelQueue) learnSequence(ctx context.Context, sequence uint64) {
	if sequence <= q.getKnownStatus().LastSequence {
		return
	}
	if status, err := q.fetchChannelStatus(ctx); err == nil && q.updateKnownStatus(status) {
		q.syncKnownState()
	}
}

// fetchChannelStatus returns what precedes the channel's next entry.
func (q *channelQueue) fetchChannelStatus(ctx context.Context) (upload.ChannelStatus, error) {
	reply, err := q.origin.getChannelReply(ctx, q.name)
	return reply.SelectLater(q.getKnownStatus()), err
}

// IsStreamOpen reports whether the newest saved entry of channel that this spool knows of is not the end of a stream.
func (p *Publisher) IsStreamOpen(channel string) (isOpen bool) {
	p.inspectChannel(channel, func(queue *channelQueue) { isOpen = queue.known.LastSequence > queue.known.StreamEndSequence })
	return isOpen
}
