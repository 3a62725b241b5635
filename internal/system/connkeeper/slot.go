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

// After all slots, the file has two mappedAreas, which take the usual checkpoint without a system call.
const (
	mappedSlotCount                   = 1 << 17
	shortCopyLength, mediumCopyLength = 2 << 10, 4 << 10
	mappedLength                      = mappedSlotCount * 2 * (mediumCopyLength + shortCopyLength)
	mappedStart                       = maxSlotCount * slotLength
)

// copyArea is a part of the file with two adjacent copies for each slot. Its offsets must not change between releases, because a supervisor
// passes the file from one to the next. No copy overlaps another's header, where a client could place a forged checkpoint.
type copyArea struct{ start, copyLength int64 }

var (
	// sparseArea is not mapped, because each of its copies would need a page table.
	sparseArea = copyArea{0, copyLength}
	// mappedAreas has the shortest copies first. Two of those share a page.
	mappedAreas = [...]copyArea{{mappedStart + mappedSlotCount*2*mediumCopyLength, shortCopyLength}, {mappedStart, mediumCopyLength}}
)

func (a *copyArea) getOffset(slot uint32, generation uint64) int64 {
	return a.start + (2*int64(slot)+int64(generation%2))*a.copyLength
}

// listAreas returns those in which slot has copies.
func listAreas(slot uint32) []*copyArea {
	if slot >= mappedSlotCount {
		return []*copyArea{&sparseArea}
	}
	return []*copyArea{&sparseArea, &mappedAreas[0], &mappedAreas[1]}
}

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
	// mappedArea is nil, or that in which the slot has memory, without which a write would raise SIGBUS.
	mappedArea *copyArea
	// obsoleteAreas may have copies that the next mapped one makes obsolete.
	obsoleteAreas []*copyArea
}

// selectArea returns the area for a copy of length bytes. A slot never returns to shorter copies, which would take two system calls each time.
func (l *slotLog) selectArea(length int64) *copyArea {
	if l.mappedArea != nil && length <= l.mappedArea.copyLength {
		return l.mappedArea
	}
	for index := range mappedAreas {
		if area := &mappedAreas[index]; length <= area.copyLength && l.store.mapping != nil && l.slot < mappedSlotCount &&
			unix.Fallocate(int(l.store.checkpoints.Fd()), 0, area.getOffset(l.slot, 0), 2*area.copyLength) == nil {
			if l.mappedArea != nil {
				l.markObsolete(l.mappedArea)
			}
			l.mappedArea = area
			return area
		}
	}
	return &sparseArea
}

func (l *slotLog) markObsolete(area *copyArea) {
	if !slices.Contains(l.obsoleteAreas, area) {
		l.obsoleteAreas = append(l.obsoleteAreas, area)
	}
}

// writeCopy frees the previous generation only once the next is complete.
func (l *slotLog) writeCopy(data []byte, generation uint64) error {
	area := l.selectArea(int64(len(data)))
	if area == &sparseArea {
		l.markObsolete(area)
		if _, err := l.store.checkpoints.WriteAt(data, area.getOffset(l.slot, generation)); err != nil {
			return err
		}
		if l.largeLength > 0 {
			l.store.freeRange(area.getOffset(l.slot, generation-1), copyLength)
		}
		return nil
	}
	copy(l.store.mapping[area.getOffset(l.slot, generation)-mappedStart:], data)
	// After a downgrade, a process that does not know area would take another copy for the newest, and answer a request again.
	for _, obsolete := range l.obsoleteAreas {
		if obsolete != area {
			l.freeArea(obsolete)
		}
	}
	l.obsoleteAreas = l.obsoleteAreas[:0]
	return nil
}

func (l *slotLog) freeArea(area *copyArea) {
	l.store.freeRange(area.getOffset(l.slot, 0), 2*area.copyLength)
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
	for _, area := range listAreas(l.slot) {
		l.freeArea(area)
	}
}

func (l *slotLog) Close() {
	l.setLargeLength(0)
	l.store.queueChange(change{slot: l.slot})
}

// loadCheckpoint sets the remaining fields of l from its slot and cookie.
func (l *slotLog) loadCheckpoint() (*checkpoint.Checkpoint, error) {
	var newest []byte
	for _, area := range listAreas(l.slot) {
		for parity := range uint64(2) {
			data := l.readCopy(area.getOffset(l.slot, parity), area.copyLength)
			if data == nil || getField(data, fieldCookie) != l.cookie {
				continue
			}
			if l.markObsolete(area); getField(data, fieldGeneration) > l.generation {
				newest, l.generation = data, getField(data, fieldGeneration)
				l.origin = checkpoint.Offsets{Sent: getField(data, fieldSentOrigin), Received: getField(data, fieldReceivedOrigin)}
			}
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
func (l *slotLog) readCopy(offset, maxLength int64) []byte {
	data := make([]byte, headerLength)
	if _, err := l.store.checkpoints.ReadAt(data, offset); err != nil || getField(data, fieldLength) < headerLength || getField(data, fieldLength) > uint64(maxLength) {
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
