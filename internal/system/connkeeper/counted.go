package connkeeper

import (
	"encoding/binary"

	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
)

// A process that exits cleanly counts the unsent bytes of its sockets in its session records, and one that crashes does not. So the file
// ends with a table that exists from a process's start until its clean exit. A row has the cookie of a socket and its Offsets.Sent at the
// last clean exit. One byte follows the rows of a complete table. A release that does not know the table counts at each clean exit too.
const (
	countedTableStart = mappedStart + mappedLength
	countedRowLength  = 2 * fieldSize
)

// setCountedOffsets sets the CountedOffset of each of continuations, whose sockets have cookies.
func (s *Store) setCountedOffsets(continuations []checkpoint.Continuation, cookies []uint64) {
	if offsets := s.readCountedTable(); offsets != nil {
		for index, cookie := range cookies {
			continuations[index].CountedOffset = offsets[cookie]
		}
		return
	}
	var rows []byte
	for index, cookie := range cookies {
		continuations[index].CountedOffset = continuations[index].Offsets.Sent
		rows = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(rows, cookie), continuations[index].CountedOffset)
	}
	if _, err := s.checkpoints.WriteAt(rows, countedTableStart); err == nil {
		_ = s.checkpoints.Truncate(countedTableStart + int64(len(rows)) + 1) // Without the table, a crash passes for a clean exit, which counts no byte twice.
	}
}

// readCountedTable maps cookies to offsets. It returns nil without a complete table.
func (s *Store) readCountedTable() map[uint64]uint64 {
	status, err := s.checkpoints.Stat()
	if err != nil || (status.Size()-countedTableStart)%countedRowLength != 1 {
		return nil
	}
	rows := make([]byte, status.Size()-countedTableStart-1)
	if _, err := s.checkpoints.ReadAt(rows, countedTableStart); err != nil {
		return nil
	}
	offsets := map[uint64]uint64{}
	for ; len(rows) > 0; rows = rows[countedRowLength:] {
		offsets[getField(rows, 0)] = getField(rows, 1)
	}
	return offsets
}

// MarkCleanExit must precede the close of the connections, at which this process counts their unsent bytes.
func (s *Store) MarkCleanExit() {
	_ = s.checkpoints.Truncate(countedTableStart) // Only an extension can fail, and such a file has no table.
}
