package revocation

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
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
// A slice of the log is valid only while the table is reachable.
type table struct {
	log   []byte
	index atomic.Pointer[index]
	State
	// hasFingerprints means that each record has a fingerprint in place of its subject: the xxHash from which
	// all nodes compute the digest, and 32 bits of a hash with a secret seed, against chosen collisions.
	hasFingerprints bool
	// currentLength is the bytes of the records that no later one has replaced.
	currentLength    int
	minRetentionTime uint32
}

// index has a blocked Bloom filter in front of its slots. It is an eighth of their size, and so stays in the CPU's cache.
type index struct{ slots, filter []atomic.Uint32 }

func newIndex(slotCount int) *index {
	created := &index{}
	words := mapMemory[atomic.Uint32](created, slotCount+slotCount/8)
	created.slots, created.filter = words[:slotCount], words[slotCount:]
	return created
}

// findFilterBits returns three bits of one word.
func (i *index) findFilterBits(hash uint64) (word *atomic.Uint32, mask uint32) {
	return &i.filter[hash>>32&uint64(len(i.filter)-1)], 1<<(hash%32) | 1<<(hash>>5%32) | 1<<(hash>>10%32)
}

func newTable(hasFingerprints bool) *table {
	t := &table{hasFingerprints: hasFingerprints, State: State{End: Cursor{LogID: rand.Uint64() | 1}}, minRetentionTime: math.MaxUint32}
	t.log = mapMemory[byte](t, logCapacity)
	t.index.Store(newIndex(minSlotCount))
	return t
}

// mapMemory returns zeros that are valid while owner is reachable. Only the pages that are written take memory.
// They are outside the Go heap, which the garbage collector lets grow to twice its live size.
func mapMemory[Element byte | atomic.Uint32, Owner any](owner *Owner, count int) []Element {
	memory, err := unix.Mmap(-1, 0, count*int(reflect.TypeFor[Element]().Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_NORESERVE)
	if err != nil {
		return make([]Element, count)
	}
	if count < logCapacity {
		_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Without huge pages, each use of a large index also misses the TLB.
	}
	runtime.AddCleanup(owner, func(memory []byte) { _ = unix.Munmap(memory) }, memory) // It fails only for an invalid mapping.
	return unsafe.Slice((*Element)(unsafe.Pointer(&memory[0])), count)
}

// findSlot returns the slot and the current record of subject, or else a free slot and nil.
func findSlot(log []byte, slots []atomic.Uint32, subject []byte, hash uint64) (*atomic.Uint32, encodedRecord) {
	for slotIndex := hash >> 32; ; slotIndex++ {
		slot := &slots[slotIndex&uint64(len(slots)-1)]
		value := slot.Load()
		if value == 0 {
			return slot, nil
		}
		if (value^uint32(hash))&^offsetMask == 0 {
			if record := cutRecord(log[value&offsetMask-1:]); bytes.Equal(record.getSubject(), subject) {
				return slot, record
			}
		}
	}
}

// getExpiryTime returns 0 for a subject without a record.
func (t *table) getExpiryTime(subject string) (expiryTime uint32) {
	var buffer [auth.MaxSubjectLength]byte
	if record := t.findRecord(t.convertSubject(append(buffer[:0], subject...))); record != nil {
		expiryTime = record.getExpiryTime()
	}
	runtime.KeepAlive(t)
	return expiryTime
}

// convertSubject returns subject as the records of t have it. It may overwrite subject.
func (t *table) convertSubject(subject []byte) []byte {
	if !t.hasFingerprints {
		return subject
	}
	sharedHash, secretHash := xxhash.Sum64(subject), uint32(maphash.Bytes(hashSeed, subject))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(subject[:0], sharedHash), secretHash)
}

// convertRecord writes record into buffer as t holds it.
func (t *table) convertRecord(buffer *[maxRecordLength]byte, record encodedRecord) encodedRecord {
	buffer[0] = byte(len(t.convertSubject(buffer[recordHeaderSize:copy(buffer[:], record)])))
	return cutRecord(buffer[:])
}

func (t *table) computeDigest(record encodedRecord) uint64 {
	subjectHash := xxhash.Sum64(record.getSubject())
	if t.hasFingerprints {
		subjectHash = binary.BigEndian.Uint64(record.getSubject())
	}
	var buffer [maxRecordLength]byte
	return xxhash.Sum64(append(binary.BigEndian.AppendUint64(buffer[:0], subjectHash), record[versionOffset:recordHeaderSize]...))
}

func (t *table) findRecord(subject []byte) (record encodedRecord) {
	current, hash := t.index.Load(), maphash.Bytes(hashSeed, subject)
	if word, mask := current.findFilterBits(hash); word.Load()&mask == mask {
		_, record = findSlot(t.log, current.slots, subject, hash)
	}
	runtime.KeepAlive(current)
	return record
}

// indexRecord makes the record at offset the current one of its subject in target, and returns the previous one or nil.
func (t *table) indexRecord(target *index, offset int) encodedRecord {
	subject := cutRecord(t.log[offset:]).getSubject()
	hash := maphash.Bytes(hashSeed, subject)
	slot, previous := findSlot(t.log, target.slots, subject, hash)
	word, mask := target.findFilterBits(hash)
	word.Or(mask)
	slot.Store(uint32(hash)&^offsetMask | uint32(offset+1))
	return previous
}

// appendRecord requires room for record in the log.
func (t *table) appendRecord(record encodedRecord) {
	if slotCount := len(t.index.Load().slots); 2*t.RecordCount >= slotCount {
		grown := newIndex(2 * slotCount)
		for offset := range t.listRecords(0) {
			t.indexRecord(grown, offset)
		}
		t.index.Store(grown)
	}
	copy(t.log[t.End.Offset:], record)
	if previous := t.indexRecord(t.index.Load(), t.End.Offset); previous != nil {
		t.Digest -= t.computeDigest(previous)
	} else {
		t.RecordCount++
		t.currentLength += len(record)
	}
	t.End.Offset += len(record)
	t.Digest += t.computeDigest(record)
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
