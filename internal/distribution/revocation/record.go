// Package revocation replicates the list of revoked subjects from the origin to every node.
//
// The list is a last-writer-wins map, so nodes can merge its records in any order, from any number of sources.
// It is not in the origin's Raft log, where a million records would delay segments. See journal/revocation.md.
package revocation

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
)

// An encoded record is the subject's length in one byte, three 32-bit big-endian integers, and the subject.
const (
	versionOffset    = 1
	expiryOffset     = 5
	retentionOffset  = 9
	recordHeaderSize = 13
	maxRecordLength  = recordHeaderSize + auth.MaxSubjectLength
)

var errMalformed = errors.New("revocation record is truncated, or its subject has an invalid length")

// Record is the state of one subject. Its times are in seconds since 1970.
type Record struct {
	// Subject has the form of auth.ShortenSubject, and is not empty.
	Subject string
	// Version orders the records of a subject. Of two with one version, the later ExpiryTime wins.
	Version uint32
	// ExpiryTime ends the revocation. It is 0 in a record that undoes one.
	ExpiryTime uint32
	// RetentionTime is when no node enforces this record, or one that it has replaced, any longer.
	RetentionTime uint32
}

// Append appends the encoded form of r.
func (r Record) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(len(r.Subject)))
	for _, field := range [...]uint32{r.Version, r.ExpiryTime, r.RetentionTime} {
		buffer = binary.BigEndian.AppendUint32(buffer, field)
	}
	return append(buffer, r.Subject...)
}

// encodedRecord is a Record as memory, files and responses hold it.
type encodedRecord []byte

// cutRecord returns the first record of data, or nil if that is malformed.
func cutRecord(data []byte) encodedRecord {
	if len(data) == 0 || data[0] == 0 || data[0] > auth.MaxSubjectLength || len(data) < recordHeaderSize+int(data[0]) {
		return nil
	}
	return data[:recordHeaderSize+int(data[0])]
}

func (r encodedRecord) getSubject() []byte       { return r[recordHeaderSize:] }
func (r encodedRecord) getVersion() uint32       { return binary.BigEndian.Uint32(r[versionOffset:]) }
func (r encodedRecord) getExpiryTime() uint32    { return binary.BigEndian.Uint32(r[expiryOffset:]) }
func (r encodedRecord) getRetentionTime() uint32 { return binary.BigEndian.Uint32(r[retentionOffset:]) }

// mergeRecords writes into buffer the record that results from a and b, which have one subject.
// It is commutative, associative and idempotent.
func mergeRecords(buffer []byte, a, b encodedRecord) encodedRecord {
	if cmp.Or(cmp.Compare(a.getVersion(), b.getVersion()), cmp.Compare(a.getExpiryTime(), b.getExpiryTime())) < 0 {
		a, b = b, a
	}
	merged := append(buffer[:0], a...) //nolint:gocritic // The result is not the buffer's next state.
	binary.BigEndian.PutUint32(merged[retentionOffset:], max(a.getRetentionTime(), b.getRetentionTime()))
	return merged
}
