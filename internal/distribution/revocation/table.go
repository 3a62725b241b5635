package revocation

import (
	"fmt"
	"hash/maphash"
	"iter"
	"math"
	"math/rand/v2"
	"runtime"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

const (
	// A slot of the index is 0, or has a record's offset plus 1 in its low offsetBitCount bits, and hash bits above them.
	offsetBitCount = 28
	offsetMask     = 1<<offsetBitCount - 1
	logCapacity    = offsetMask
	minSlotCount   = 64
)

var hashSeed = maphash.MakeSeed()

// table is an append-only log of records, with an open-addressing index of each subject's current one.
// Only getExpiryTime may run concurrently with other methods. It takes no lock, so no change delays a join.
//
// The log is outside the Go heap, which the garbage collector lets grow to twice its live size.
// A slice of the log is valid only while the table is reachable.
type table struct {
	log   []byte
	slots atomic.Pointer[[]atomic.Uint32]
	State
	// currentLength is the bytes of the records that no later one has replaced.
	currentLength    int
	minRetentionTime uint32
}

// newTable reserves address space. Only the pages that records fill take memory.
func newTable() (*table, error) {
	log, err := unix.Mmap(-1, 0, logCapacity, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map memory for revocations: %w", err)
	}
	t := &table{log: log, State: State{End: Cursor{LogID: rand.Uint64() | 1}}, minRetentionTime: math.MaxUint32}
	t.slots.Store(new(make([]atomic.Uint32, minSlotCount)))
	runtime.AddCleanup(t, func(log []byte) { _ = unix.Munmap(log) }, log) // It fails only for an invalid mapping.
	return t, nil
}

// findSlot returns the slot and the current record of subject, or else a free slot and nil.
func findSlot[Text string | []byte](log []byte, slots []atomic.Uint32, subject Text, hash uint64) (*atomic.Uint32, encodedRecord) {
	for index := hash >> 32; ; index++ {
		slot := &slots[index&uint64(len(slots)-1)]
		value := slot.Load()
		if value == 0 {
			return slot, nil
		}
		if (value^uint32(hash))&^offsetMask == 0 {
			if record := cutRecord(log[value&offsetMask-1:]); string(record.getSubject()) == string(subject) {
				return slot, record
			}
		}
	}
}

// getExpiryTime returns 0 for a subject without a record.
func (t *table) getExpiryTime(subject string) (expiryTime uint32) {
	if _, record := findSlot(t.log, *t.slots.Load(), subject, maphash.String(hashSeed, subject)); record != nil {
		expiryTime = record.getExpiryTime()
	}
	runtime.KeepAlive(t)
	return expiryTime
}

func (t *table) findRecord(subject []byte) encodedRecord {
	_, record := findSlot(t.log, *t.slots.Load(), subject, maphash.Bytes(hashSeed, subject))
	return record
}

// indexRecord makes the record at offset the current one of its subject in slots, and returns the previous one or nil.
func (t *table) indexRecord(slots []atomic.Uint32, offset int) encodedRecord {
	subject := cutRecord(t.log[offset:]).getSubject()
	hash := maphash.Bytes(hashSeed, subject)
	slot, previous := findSlot(t.log, slots, subject, hash)
	slot.Store(uint32(hash)&^offsetMask | uint32(offset+1))
	return previous
}

// appendRecord requires room for record in the log.
func (t *table) appendRecord(record encodedRecord) {
	if slotCount := len(*t.slots.Load()); 2*t.RecordCount >= slotCount {
		slots := make([]atomic.Uint32, 2*slotCount)
		for offset := range t.listRecords(0) {
			t.indexRecord(slots, offset)
		}
		t.slots.Store(&slots)
	}
	copy(t.log[t.End.Offset:], record)
	if previous := t.indexRecord(*t.slots.Load(), t.End.Offset); previous != nil {
		t.Digest -= xxhash.Sum64(previous)
	} else {
		t.RecordCount++
		t.currentLength += len(record)
	}
	t.End.Offset += len(record)
	t.Digest += xxhash.Sum64(record)
	t.Version, t.minRetentionTime = max(t.Version, record.getVersion()), min(t.minRetentionTime, record.getRetentionTime())
}

// listRecords yields the records from offset on with their offsets, including replaced ones.
func (t *table) listRecords(offset int) iter.Seq2[int, encodedRecord] {
	return func(yield func(int, encodedRecord) bool) {
		for offset < t.End.Offset {
			record := cutRecord(t.log[offset:t.End.Offset])
			if record == nil || !yield(offset, record) {
				return
			}
			offset += len(record)
		}
	}
}

// isCurrent reports whether no later record has replaced record, which is a slice of the log.
func (t *table) isCurrent(record encodedRecord) bool {
	if t.currentLength == t.End.Offset {
		return true
	}
	current := t.findRecord(record.getSubject())
	return current != nil && &current[0] == &record[0]
}
