package loadgen

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// chunkSize holds the largest segment, and wastes under 8% on 2.4 MB ones.
	chunkSize = 32 << 20
	// spareChunkCount is how many chunks are kept ready once the expected demand is met.
	spareChunkCount = 4
)

// arena supplies the shards with memory that is already resident. In a virtual
// machine the first write to a page can cost 3 s per GiB, which an event loop
// cannot afford. The memory is outside the Go heap, so it can use huge pages.
type arena struct {
	ready chan []byte
	// wakeUp tells the threads of prepareChunks that a chunk was taken.
	wakeUp chan struct{}
	// unpreparedCount is the part of the expected demand that no thread has started on.
	unpreparedCount atomic.Int64

	mutex  sync.Mutex
	mapped [][]byte
}

func newArena(expectedBytes int64) *arena {
	chunkCount := (expectedBytes + chunkSize - 1) / chunkSize
	a := &arena{ready: make(chan []byte, chunkCount+spareChunkCount), wakeUp: make(chan struct{}, spareChunkCount)}
	a.unpreparedCount.Store(chunkCount)
	return a
}

// prepareChunks makes the expected demand resident, and then replaces the
// chunks that are taken, until ctx is done. Several threads may run it.
func (a *arena) prepareChunks(ctx context.Context) {
	for ctx.Err() == nil {
		if a.unpreparedCount.Add(-1) < 0 {
			select {
			case <-a.wakeUp:
			case <-ctx.Done():
				return
			}
		}
		chunk := a.mapChunk()
		for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
			chunk[offset] = 0
		}
		select {
		case a.ready <- chunk:
		case <-ctx.Done():
		}
	}
}

// takeChunk never waits: without a prepared chunk, it returns one that is not resident.
func (a *arena) takeChunk() []byte {
	if len(a.ready) <= spareChunkCount {
		select {
		case a.wakeUp <- struct{}{}:
		default:
		}
	}
	select {
	case chunk := <-a.ready:
		return chunk
	default:
		return a.mapChunk()
	}
}

// mapChunk panics when memory is exhausted, as an allocation on the Go heap would.
func (a *arena) mapChunk() []byte {
	chunk, err := unix.Mmap(-1, 0, chunkSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		panic(os.NewSyscallError("mmap", err))
	}
	// A kernel without huge pages refuses the advice, which only costs speed.
	_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.mapped = append(a.mapped, chunk)
	return chunk
}

// close unmaps every chunk. No buffer may be used afterwards.
func (a *arena) close() (err error) {
	for _, chunk := range a.mapped {
		err = errors.Join(err, unix.Munmap(chunk))
	}
	return err
}
