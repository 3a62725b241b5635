package revocation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// MaxLength bounds the encoded records that a replica accepts from operators: 2.7 million subjects of 36 bytes.
	// Merges between nodes have twice the room, because two replicas may have accepted different records.
	MaxLength = 128 << 20
	// pageLength bounds the records in a response or a frame of the file, and so the time for which a merge runs.
	pageLength = 256 << 10
	// The subjects of a merge with at most maxRecentCount records overtake a backlog, as far as they are among the last maxRecentCount.
	maxRecentCount = 128
	// pruneInterval is the step in which retention ends, so that nodes prune at the same instant and keep equal digests.
	// Records stay for one more interval, which covers any tolerated difference of clocks.
	pruneInterval = time.Hour
)

// ErrFull means that a List has no room for another subject.
var ErrFull = errors.New("the revocation list is full")

// Cursor is a position in the log of one List. A restart or a compaction begins a log with another ID.
type Cursor struct {
	LogID  uint64 `json:"log_id"`
	Offset int    `json:"offset"`
}

// State summarizes a List.
type State struct {
	End Cursor `json:"end"`
	// Digest is equal for lists with equal records.
	Digest uint64 `json:"digest"`
	// Version is the highest of any record.
	Version     uint32 `json:"version"`
	RecordCount int    `json:"record_count"`
}

// List is one node's copy of the revocations. The zero value is empty. It is safe for concurrent use.
type List struct {
	// hasFingerprints halves the memory of a list that no other node follows.
	hasFingerprints bool
	// table is nil until the first record.
	table   atomic.Pointer[table]
	changed wait.Signal

	// mutex guards the fields below, and every use of table but IsRevoked.
	mutex          sync.Mutex
	recentSubjects [][]byte
	changeTime     time.Time
}

// IsRevoked never blocks.
func (l *List) IsRevoked(subject string, now time.Time) bool {
	t := l.table.Load()
	return t != nil && int64(t.getExpiryTime(subject)) > now.Unix()
}

// GetState returns the zero State for a list that has never had a record.
func (l *List) GetState() State {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if t := l.table.Load(); t != nil {
		return t.State
	}
	return State{}
}

// computeRetentionCutoff returns the RetentionTime below which records are dropped at now.
func computeRetentionCutoff(now time.Time) int64 {
	return now.Truncate(pruneInterval).Add(-pruneInterval).Unix()
}

// Merge adds the encoded records in data. Malformed data changes nothing.
func (l *List) Merge(data []byte, now time.Time) error { return l.mergeUpTo(logCapacity, data, now) }

// mergeUpTo is Merge, but stops with ErrFull at a new subject that would take the current records beyond maxLength bytes.
func (l *List) mergeUpTo(maxLength int, data []byte, now time.Time) error {
	recordCount := 0
	for rest := data; len(rest) > 0; rest, recordCount = rest[len(cutRecord(rest)):], recordCount+1 {
		if cutRecord(rest) == nil {
			return fmt.Errorf("offset %d: %w", len(data)-len(rest), errMalformed)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if recordCount == 0 && l.table.Load() == nil {
		return nil
	}
	cutoff := computeRetentionCutoff(now)
	t := l.compactIfNeeded(cutoff, now)
	defer func(previous State) {
		if t.State != previous {
			l.announceChange(now)
		}
	}(t.State)
	var converted, merged [maxRecordLength]byte
	for record := cutRecord(data); record != nil; record = cutRecord(data) {
		data, record = data[len(record):], t.convertRecord(&converted, record)
		known := t.findRecord(record.getSubject())
		if known != nil {
			record = mergeRecords(merged[:], known, record)
		}
		if bytes.Equal(record, known) || int64(record.getRetentionTime()) < cutoff {
			continue
		}
		if known == nil && t.currentLength+len(record) > maxLength || t.End.Offset+len(record) > logCapacity {
			return fmt.Errorf("%w with %d subjects in %d bytes", ErrFull, t.RecordCount, t.currentLength)
		}
		t.appendRecord(record)
		if recordCount <= maxRecentCount {
			l.recentSubjects = append(l.recentSubjects[max(0, len(l.recentSubjects)+1-maxRecentCount):], bytes.Clone(record.getSubject()))
		}
	}
	return nil
}

func (l *List) announceChange(now time.Time) {
	l.changeTime = now
	l.changed.Notify()
}

// compactIfNeeded returns the table. It first replaces one that has records below cutoff, or a third of whose log is replaced records.
func (l *List) compactIfNeeded(cutoff int64, now time.Time) *table {
	previous := l.table.Load()
	if previous != nil && int64(previous.minRetentionTime) >= cutoff && previous.End.Offset <= previous.currentLength*3/2+pageLength {
		return previous
	}
	t := newTable(l.hasFingerprints)
	if previous != nil {
		for _, record := range previous.listRecords(0) {
			if int64(record.getRetentionTime()) >= cutoff && previous.isCurrent(record) {
				t.appendRecord(record)
			}
		}
	}
	l.table.Store(t)
	l.announceChange(now)
	return t
}

// readPage appends to buffer the current records among about pageLength bytes of the log, from start or, if that is of another log, from its beginning.
// It omits replaced records, because a node that catches up would otherwise enforce a revocation that has been undone.
func (l *List) readPage(buffer []byte, start Cursor) (page []byte, next Cursor) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	t := l.table.Load()
	if t == nil {
		return buffer, Cursor{}
	}
	if start.LogID != t.End.LogID {
		start.Offset = 0
	}
	for offset, record := range t.listRecords(start.Offset) {
		if offset+len(record) > start.Offset+pageLength {
			return buffer, Cursor{t.End.LogID, offset}
		}
		if t.isCurrent(record) {
			buffer = append(buffer, record...)
		}
	}
	return buffer, t.End
}

// readRecent returns the current records of the subjects that small merges have changed last.
func (l *List) readRecent() (records []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, subject := range l.recentSubjects {
		records = append(records, l.table.Load().findRecord(subject)...)
	}
	return records
}

// readCurrent returns the current records of the subjects of records, as far as l has any.
func (l *List) readCurrent(records []byte) (current []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for t, record := l.table.Load(), cutRecord(records); t != nil && record != nil; record = cutRecord(records) {
		current, records = append(current, t.findRecord(record.getSubject())...), records[len(record):]
	}
	return current
}

// raiseExpiryTimes gives each of records the expiry of its subject in l if that is later, and returns their number.
func (l *List) raiseExpiryTimes(records []byte) (raisedCount int) {
	for t, record := l.table.Load(), cutRecord(records); t != nil && record != nil; record = cutRecord(records) {
		if expiryTime := t.getExpiryTime(string(record.getSubject())); expiryTime > record.getExpiryTime() {
			binary.BigEndian.PutUint32(record[expiryOffset:], expiryTime)
			binary.BigEndian.PutUint32(record[retentionOffset:], expiryTime)
			raisedCount++
		}
		records = records[len(record):]
	}
	return raisedCount
}

// ListRevoked returns the records that are in force at now, in no particular order.
func (l *List) ListRevoked(now time.Time) (records []Record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if t := l.table.Load(); t != nil {
		for _, record := range t.listRecords(0) {
			if int64(record.getExpiryTime()) > now.Unix() && t.isCurrent(record) {
				records = append(records, Record{string(record.getSubject()), record.getVersion(), record.getExpiryTime(), record.getRetentionTime()})
			}
		}
	}
	return records
}
