package udp

import (
	"runtime"

	"golang.org/x/sys/unix"
)

const hugePageSize = 2 << 20

// Pages is memory from which a Sender sends without a copy. The kernel reads such memory until the
// last packet has left, at an unknown time. The Go heap would reuse it for other data, whereas a
// mapping is only removed, which leaves the packets their pages.
type Pages struct {
	// The pointer also keeps the runtime from batching this object with others, which would delay its cleanup.
	data []byte
}

// AllocatePages returns length bytes of zeros, and their owner. The bytes are valid while the owner is
// reachable, and a byte that has been sent must not change. The first denseLength bytes will all be
// written; the rest occupies memory only where it is written.
//
// Both results are nil if denseLength is too short to gain, or if the process has reached its limit of mappings.
func AllocatePages(length, denseLength int) ([]byte, *Pages) {
	if denseLength < 2*minZeroCopyLength {
		return nil, nil
	}
	mappedLength, hugeLength := length, (denseLength+hugePageSize/4)/hugePageSize*hugePageSize
	if hugeLength > 0 {
		// The kernel aligns a mapping for huge pages only if its length is a multiple of their size.
		mappedLength = (length + hugePageSize - 1) / hugePageSize * hugePageSize
	}
	data, err := unix.Mmap(-1, 0, mappedLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, nil
	}
	if hugeLength > 0 {
		// A kernel without huge pages refuses the advice, which only costs speed.
		_ = unix.Madvise(data[:hugeLength], unix.MADV_HUGEPAGE)
	}
	_ = unix.Madvise(data[:denseLength], unix.MADV_POPULATE_WRITE) // Before Linux 5.14 each page takes a fault instead.
	owner := &Pages{data: data}
	runtime.AddCleanup(owner, func(data []byte) { _ = unix.Munmap(data) }, data)
	return data[:length:length], owner
}
