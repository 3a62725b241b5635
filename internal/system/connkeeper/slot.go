package connkeeper

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
)

// A slot has two copies that are written in turn, so a process that dies in a write leaves the previous checkpoint. The file is sparse.
const (
	copyLength = 2 << 20
	slotLength = 2 * copyLength
	// A copy of over smallCopyLength bytes is freed once it is obsolete, and counts toward maxLargeLength until then.
	smallCopyLength, maxLargeLength = 16 << 10, 1 << 30
)

// After all slots, the file has two further copies for each of the first ones, which take the usual checkpoint without a system call.
// They are adjacent, because a mapping of the sparse copies would need a page table for each.
const (
	mappedCopyLength = 4 << 10
	mappedSlotLength = 2 * mappedCopyLength
	mappedLength     = 1 << 30
	mappedStart      = maxSlotCount * slotLength
)

// The fields of a copy's header are 64-bit integers with these indexes. The checksum covers the rest, and the encoded checkpoint that follows.
const (
	fieldChecksum = iota
	fieldLength
	fieldCookie
	fieldGeneration
	fieldSentOrigin
	fieldReceivedOrigin
	fieldCount

	fieldSize    = 8
	headerLength = fieldCount * fieldSize
)

var (
	encodingBuffers = sync.Pool{New: func() any { return new([]byte) }}
	errNoCheckpoint = errors.New("the connection has no checkpoint")
)

// slotLog implements checkpoint.Log.
type slotLog struct {
	store *Store
	slot  uint32
	// cookie identifies the socket until the machine restarts. It keeps a slot's next connection from being taken for its previous one.
	cookie     uint64
	generation uint64
	// origin is added to the kernel's counters for the offsets of a checkpoint.
	origin checkpoint.Offsets
	// largeLength is that of the newest copy, or 0 if that is small.
	largeLength int
	// isAllocated is set once the mapped copies have memory, without which a write to them would raise SIGBUS.
	isAllocated bool
}

// getCopyOffset must not change between releases, because a supervisor passes the file from one to the next.
func (l *slotLog) getCopyOffset(generation uint64) int64 {
	return int64(l.slot)*slotLength + int64(generation%2)*copyLength
}

// getMappedOffset returns at least mappedStart+mappedLength for a slot without mapped copies.
func (l *slotLog) getMappedOffset(generation uint64) int64 {
	return mappedStart + int64(l.slot)*mappedSlotLength + int64(generation%2)*mappedCopyLength
}

// writeCopy never overwrites the previous generation.
func (l *slotLog) writeCopy(data []byte, generation uint64) error {
	offset := l.getMappedOffset(generation) - mappedStart
	if !l.isAllocated && offset < int64(len(l.store.mapping)) {
		l.isAllocated = unix.Fallocate(int(l.store.checkpoints.Fd()), 0, l.getMappedOffset(0), mappedSlotLength) == nil
	}
	if !l.isAllocated || len(data) > mappedCopyLength {
		_, err := l.store.checkpoints.WriteAt(data, l.getCopyOffset(generation))
		return err
	}
	copy(l.store.mapping[offset:], data)
	return nil
}

// Save makes every checkpoint a barrier.
func (l *slotLog) Save(saved *checkpoint.Checkpoint, _ bool) error {
	buffer := encodingBuffers.Get().(*[]byte)
	defer encodingBuffers.Put(buffer)
	data := slices.Grow((*buffer)[:0], headerLength)[:headerLength]
	if saved != nil {
		data = saved.Encode(data)
	}
	*buffer = data
	largeLength := 0
	if len(data) > copyLength || len(data) > smallCopyLength && l.store.largeLength.Load() > maxLargeLength {
		data = data[:headerLength]
	} else if len(data) > smallCopyLength {
		largeLength = len(data)
	}
	header := [fieldCount]uint64{
		fieldLength: uint64(len(data)), fieldCookie: l.cookie, fieldGeneration: l.generation + 1, fieldSentOrigin: l.origin.Sent, fieldReceivedOrigin: l.origin.Received,
	}
	for index, value := range header {
		binary.LittleEndian.PutUint64(data[index*fieldSize:], value)
	}
	binary.LittleEndian.PutUint64(data, xxhash.Sum64(data[fieldSize:]))
	if err := l.writeCopy(data, l.generation+1); err != nil {
		return err
	}
	if l.largeLength > 0 {
		l.store.freeRange(l.getCopyOffset(l.generation), copyLength)
	}
	l.generation++
	l.setLargeLength(largeLength)
	return nil
}

func (l *slotLog) setLargeLength(length int) {
	if length != l.largeLength {
		l.store.largeLength.Add(int64(length - l.largeLength))
		l.largeLength = length
	}
}

// freeCopies erases the slot.
func (l *slotLog) freeCopies() {
	l.store.freeRange(l.getCopyOffset(0), slotLength)
	if offset := l.getMappedOffset(0); offset < mappedStart+mappedLength {
		l.store.freeRange(offset, mappedSlotLength)
	}
}

func (l *slotLog) Close() {
	l.setLargeLength(0)
	l.store.queueChange(change{slot: l.slot})
}

// loadCheckpoint sets the remaining fields of l from its slot and cookie.
func (l *slotLog) loadCheckpoint() (*checkpoint.Checkpoint, error) {
	var newest []byte
	offsets := []int64{l.getCopyOffset(0), l.getCopyOffset(1)}
	if l.getMappedOffset(0) < mappedStart+mappedLength {
		offsets = append(offsets, l.getMappedOffset(0), l.getMappedOffset(1))
	}
	for _, offset := range offsets {
		data := l.readCopy(offset)
		if data != nil && getField(data, fieldCookie) == l.cookie && getField(data, fieldGeneration) > l.generation {
			newest, l.generation = data, getField(data, fieldGeneration)
			l.origin = checkpoint.Offsets{Sent: getField(data, fieldSentOrigin), Received: getField(data, fieldReceivedOrigin)}
		}
	}
	if len(newest) > smallCopyLength {
		l.setLargeLength(len(newest))
	}
	if len(newest) <= headerLength {
		return nil, errNoCheckpoint
	}
	return checkpoint.Decode(newest[headerLength:])
}

func getField(data []byte, index int) uint64 {
	return binary.LittleEndian.Uint64(data[index*fieldSize:])
}

// readCopy returns nil unless the copy at offset is complete.
func (l *slotLog) readCopy(offset int64) []byte {
	data := make([]byte, headerLength)
	if _, err := l.store.checkpoints.ReadAt(data, offset); err != nil || getField(data, fieldLength) < headerLength || getField(data, fieldLength) > copyLength {
		return nil
	}
	data = make([]byte, getField(data, fieldLength))
	if _, err := l.store.checkpoints.ReadAt(data, offset); err != nil || getField(data, fieldChecksum) != xxhash.Sum64(data[fieldSize:]) {
		return nil
	}
	return data
}

// readCounters returns how many bytes all processes have written to socket and read from it. It fails after a FIN or reset.
func readCounters(socket int) (checkpoint.Offsets, error) {
	for previous := (*unix.TCPInfo)(nil); ; {
		unacknowledgedLength, sendErr := unix.IoctlGetInt(socket, unix.SIOCOUTQ)
		unreadLength, receiveErr := unix.IoctlGetInt(socket, unix.SIOCINQ)
		info, infoErr := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err := errors.Join(sendErr, receiveErr, infoErr); err != nil {
			return checkpoint.Offsets{}, err
		}
		if info.State != unix.BPF_TCP_ESTABLISHED {
			return checkpoint.Offsets{}, os.ErrClosed
		}
		// The lengths match the counters only if no packet has changed those in between.
		if previous != nil && previous.Bytes_acked == info.Bytes_acked && previous.Bytes_received == info.Bytes_received {
			return checkpoint.Offsets{Sent: info.Bytes_acked + uint64(unacknowledgedLength), Received: info.Bytes_received - uint64(unreadLength)}, nil
		}
		previous = info
	}
}
