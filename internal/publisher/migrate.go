package publisher

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"os"
	"time"

	"github.com/bolero-sports/spillway/internal/system/disk"
)

// Up to version 3, a spool had no sessions, counted its indexes from 1, and chose the sequence numbers.
// Its records become session 0. The origin may have saved those with a number, so they are uploaded under
// it, which is idempotent. From the first refusal on, they are candidates.

const (
	firstSessionVersion = 4
	// minClockIndex exceeds every index of those versions. It is 13 days of Unix microseconds.
	minClockIndex = 1 << 40
	// numberingName is the file in a channel's directory that holds the numbering of its records.
	numberingName = "numbering"
)

// numbering maps the indexes from FirstIndex on to sequence numbers.
type numbering struct {
	FirstIndex    uint64 `json:"first_index"`
	FirstSequence uint64 `json:"first_sequence"`
}

func (n numbering) hasIndex(index uint64) bool {
	return n != numbering{} && index >= n.FirstIndex && index < minClockIndex
}

func (n numbering) getSequence(index uint64) uint64 { return n.FirstSequence + index - n.FirstIndex }

// savedNumbering is the numbering of the acknowledged indexes up to SavedIndex, which their late records need.
type savedNumbering struct {
	SavedIndex uint64    `json:"saved_index,omitempty"`
	Numbering  numbering `json:"numbering,omitzero"`
}

// channelSource holds the fields of knownState that version 4 keeps for each session.
type channelSource struct {
	RemovedIndex uint64          `json:"removed_index,omitempty"`
	Lag          time.Duration   `json:"lag,omitempty"`
	SubmitTime   time.Time       `json:"submit_time,omitzero"`
	SourceTime   time.Time       `json:"source_time,omitzero"`
	SourceState  json.RawMessage `json:"source_state,omitempty"`
}

func migrateKnownState(state *knownState) {
	if source := state.channelSource; source.RemovedIndex > 0 || !source.SubmitTime.IsZero() {
		state.Sessions = []sessionState{{
			RemovedOrdinal: source.RemovedIndex, Index: source.RemovedIndex, SubmitTime: source.SubmitTime, SourceTime: source.SourceTime,
			Lag: source.Lag, SourceState: source.SourceState,
		}}
	}
	state.channelSource = channelSource{}
}

func migrateRecord(stored *record) {
	switch {
	case stored.Version >= firstSessionVersion || stored.IsPinned:
	case stored.Entry.IsLate:
		stored.Ordinal, stored.PreviousIndex = stored.LastIndex, stored.LastIndex
	default:
		stored.Ordinal, stored.PreviousIndex = stored.Index, stored.Index-1
	}
}

func (s spool) getNumberingPath(channel string) string {
	return s.GetPath(channelsName, channel, numberingName)
}

// loadNumbering also notes the records whose sequence numbers are known to be saved, so that they become no gaps.
func (q *channelQueue) loadNumbering() error {
	if err := readHeader(q.spool.getNumberingPath(q.name), &q.numbering); err != nil && !isAbsentOrDamaged(err) {
		return err
	}
	if nextSequence := q.known.LastSequence + 1; q.numbering != (numbering{}) && nextSequence > 1 && nextSequence >= q.numbering.FirstSequence {
		source := q.getOrCreateSession(0)
		source.RemovedOrdinal = max(source.RemovedOrdinal, q.numbering.FirstIndex+nextSequence-q.numbering.FirstSequence-1)
	}
	return nil
}

// getSequence returns the sequence number under which stored is uploaded, or 0 if it is a candidate. Only uploadRecords calls it.
func (q *channelQueue) getSequence(stored *record) uint64 {
	switch saved := q.known.savedNumbering; {
	case stored.IsPinned:
		return stored.Index
	case stored.isIdle:
	case q.numbering.hasIndex(stored.Index):
		return q.numbering.getSequence(stored.Index)
	case stored.Entry.IsLate && saved.Numbering.hasIndex(stored.Index) && stored.Index <= saved.SavedIndex:
		return saved.Numbering.getSequence(stored.Index)
	}
	return 0
}

// recordSave extends the savedNumbering to index, which was saved under current.
func (s *savedNumbering) recordSave(current numbering, index uint64) {
	earlier := s.Numbering
	if !earlier.hasIndex(current.FirstIndex) || current.FirstIndex > s.SavedIndex+1 || earlier.getSequence(current.FirstIndex) != current.FirstSequence {
		s.Numbering = current
	}
	s.SavedIndex = index
}

// dropNumbering makes refused, and the records after it, candidates. It also keeps a later
// process from uploading under their numbers, which the channel may reach by then.
func (q *channelQueue) dropNumbering(refused *record) {
	if refused.Entry.IsLate {
		q.discardRecord(refused, reasonNumberTaken)
		return
	}
	q.numbering = numbering{}
	if err := errors.Join(os.RemoveAll(q.spool.getNumberingPath(q.name)), disk.SyncDirectory(q.spool.GetPath(channelsName, q.name))); err != nil {
		q.options.Logger.Warn("spool file was not removed", "error", err)
	}
}

// removeSavedRecords precedes the first candidate of a migrated spool. It removes the
// records that the earlier release has saved under numbers that are lost or have expired.
func (q *channelQueue) removeSavedRecords(ctx context.Context) error {
	reply, err := q.origin.getChannelReply(ctx, q.name)
	if q.mayHoldSavedRecords = false; err != nil || reply.Lease == nil {
		return err
	}
	for _, stored := range q.listOldestRecords(math.MaxInt) {
		if stored.isIdle || stored.Index >= minClockIndex || stored.Entry.PublisherID != reply.Lease.PublisherID || stored.SourceTime.UnixNano() > reply.Lease.SourceUnixNanos {
			break
		}
		q.discardRecord(stored, "this publisher has already saved the segment")
	}
	return nil
}
