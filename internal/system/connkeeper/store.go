package connkeeper

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/rawsocket"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
)

const flushTimeout = time.Second

// Store is the edge's end of a Keeper. It implements checkpoint.Store.
type Store struct {
	channel     channel
	checkpoints *os.File
	// mapping is the mappedLength bytes of checkpoints from mappedStart, or nil. It lasts as long as the process.
	mapping     []byte
	largeLength atomic.Int64

	mutex sync.Mutex
	// inherited holds the logs that await their OpenLog, by formatAddresses. A socket that has been closed meanwhile has no cookie.
	inherited map[string]*slotLog
	// All slots from slotCount on are free too.
	freeSlots []uint32
	slotCount uint32
	// changes await the Keeper, which may be paused. A slot has at most two, because it is free only after the second.
	changes   []change
	isSending bool
}

// change passes socket to the Keeper, or frees slot if that is nil.
type change struct {
	slot   uint32
	socket syscall.RawConn
}

// Inherit returns what the parent has passed to AttachProcess. store is nil without such a parent, and in a second call.
// The connections without a checkpoint are reset.
func Inherit() (store *Store, continuations []checkpoint.Continuation, err error) {
	text := os.Getenv(descriptorsVariable)
	if text == "" {
		return nil, nil, nil
	}
	_ = os.Unsetenv(descriptorsVariable) // It cannot fail for a valid name.
	var channelDescriptor, fileDescriptor int
	if _, err = fmt.Sscan(text, &channelDescriptor, &fileDescriptor); err == nil {
		unix.CloseOnExec(channelDescriptor)
		unix.CloseOnExec(fileDescriptor)
		err = unix.SetNonblock(channelDescriptor, true)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s must be two open descriptors, got %q: %w", descriptorsVariable, text, err)
	}
	store = &Store{channel: channel{os.NewFile(uintptr(channelDescriptor), "keeper")}, checkpoints: os.NewFile(uintptr(fileDescriptor), "checkpoints")}
	store.mapFile()
	continuations, err = store.receiveConnections()
	return store, continuations, err
}

// mapFile ignores an error, such as a limit of the address space, after which each checkpoint takes a system call.
func (s *Store) mapFile() {
	s.mapping, _ = unix.Mmap(int(s.checkpoints.Fd()), mappedStart, mappedLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

func (s *Store) receiveConnections() (continuations []checkpoint.Continuation, err error) {
	s.inherited = map[string]*slotLog{}
	isUsed := map[uint32]bool{}
	var failed []*slotLog
	var cookies []uint64
	for {
		slot, socket, err := s.channel.receiveMessage()
		if err != nil {
			return nil, fmt.Errorf("receive the previous process's connections: %w", err)
		}
		if slot >= maxSlotCount {
			break
		}
		isUsed[slot], s.slotCount = true, max(s.slotCount, slot+1)
		log := &slotLog{store: s, slot: slot}
		if continuation, err := log.continueSocket(socket); err != nil {
			failed = append(failed, log)
		} else {
			s.inherited[formatAddresses(continuation.Socket)], continuations = log, append(continuations, continuation)
			cookies = append(cookies, log.cookie)
		}
	}
	s.setCountedOffsets(continuations, cookies)
	for slot := range s.slotCount {
		if !isUsed[slot] {
			s.freeSlots = append(s.freeSlots, slot)
		}
	}
	for _, log := range failed {
		log.Close()
	}
	return continuations, nil
}

// continueSocket closes descriptor.
func (l *slotLog) continueSocket(descriptor int) (continuation checkpoint.Continuation, err error) {
	file := os.NewFile(uintptr(descriptor), "viewer")
	defer file.Close()
	counters, err := readCounters(descriptor)
	if err != nil {
		return continuation, err // The kernel finishes a connection that is closing.
	}
	if l.cookie, err = unix.GetsockoptUint64(descriptor, unix.SOL_SOCKET, unix.SO_COOKIE); err == nil {
		continuation.Checkpoint, err = l.loadCheckpoint()
	}
	var connection net.Conn
	if err == nil {
		connection, err = rawsocket.DuplicateConnection(file)
	}
	if err != nil {
		checkpoint.ResetOnClose(file)
		return continuation, err
	}
	continuation.Socket = connection.(*net.TCPConn)
	continuation.Offsets = checkpoint.Offsets{Sent: l.origin.Sent + counters.Sent, Received: l.origin.Received + counters.Received}
	return continuation, nil
}

// OpenLog implements checkpoint.Store.
func (s *Store) OpenLog(socket checkpoint.Socket, offsets checkpoint.Offsets) checkpoint.Log {
	raw, _ := socket.SyscallConn() // It fails only for a nil connection.
	log := &slotLog{store: s}
	var counters checkpoint.Offsets
	var cookieErr, counterErr error
	err := raw.Control(func(descriptor uintptr) {
		log.cookie, cookieErr = unix.GetsockoptUint64(int(descriptor), unix.SOL_SOCKET, unix.SO_COOKIE)
		counters, counterErr = readCounters(int(descriptor))
	})
	s.mutex.Lock()
	if len(s.inherited) > 0 {
		if inherited := s.inherited[formatAddresses(socket)]; inherited != nil && (err != nil || inherited.cookie == log.cookie) {
			delete(s.inherited, formatAddresses(socket))
			s.mutex.Unlock()
			return inherited
		}
	}
	hasSlot := errors.Join(err, cookieErr, counterErr) == nil && s.allocateSlot(&log.slot)
	if s.mutex.Unlock(); !hasSlot {
		return discardingLog{}
	}
	log.origin = checkpoint.Offsets{Sent: offsets.Sent - counters.Sent, Received: offsets.Received - counters.Received}
	s.queueChange(change{log.slot, raw})
	return log
}

func formatAddresses(socket checkpoint.Socket) string {
	return fmt.Sprint(socket.LocalAddr(), socket.RemoteAddr())
}

// allocateSlot requires s.mutex.
func (s *Store) allocateSlot(slot *uint32) bool {
	switch count := len(s.freeSlots); {
	case count > 0:
		*slot, s.freeSlots = s.freeSlots[count-1], s.freeSlots[:count-1]
	case s.slotCount < maxSlotCount:
		*slot = s.slotCount
		s.slotCount++
	default:
		return false
	}
	return true
}

// discardingLog is that of a connection that the Keeper never gets.
type discardingLog struct{}

func (discardingLog) Save(*checkpoint.Checkpoint, bool) error { return nil }
func (discardingLog) Close()                                  {}

func (s *Store) queueChange(next change) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changes = append(s.changes, next); !s.isSending {
		s.isSending = true
		go s.sendChanges()
	}
}

// sendChanges ignores errors. Without its socket a connection ends with this process, and the kernel kills this process after the Keeper's.
func (s *Store) sendChanges() {
	for {
		s.mutex.Lock()
		changes := s.changes
		s.changes, s.isSending = nil, len(changes) > 0
		if s.mutex.Unlock(); len(changes) == 0 {
			return
		}
		for _, next := range changes {
			if next.socket != nil {
				_ = s.channel.sendMessage(next.slot, func(send func(int)) { _ = next.socket.Control(func(socket uintptr) { send(int(socket)) }) })
				continue
			}
			(&slotLog{store: s, slot: next.slot}).freeCopies()
			_ = s.channel.sendMessage(next.slot, withoutSocket)
			s.mutex.Lock()
			s.freeSlots = append(s.freeSlots, next.slot)
			s.mutex.Unlock()
		}
	}
}

// Flush waits up to flushTimeout until the Keeper has been sent every socket.
func (s *Store) Flush() {
	for deadline := time.Now().Add(flushTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		s.mutex.Lock()
		isSending := s.isSending
		if s.mutex.Unlock(); !isSending {
			return
		}
	}
}

// freeRange erases a part of the file, and returns its memory. After a failure, the cookie and the generation still tell it from a current copy.
func (s *Store) freeRange(offset, length int64) {
	_ = unix.Fallocate(int(s.checkpoints.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}
