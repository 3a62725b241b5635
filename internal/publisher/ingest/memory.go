package ingest

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
)

const (
	// maxUploadMemory bounds the bodies of all uploads in progress, and maxHeldMemory the segments that wait in all channels.
	maxUploadMemory = 256 << 20
	maxHeldMemory   = 256 << 20
	chunkLength     = 32 << 10
)

var (
	errOutOfMemory = errors.New("uploads in progress exceed the channel's share of memory")
	errTooLarge    = fmt.Errorf("file length must be at most %d bytes", MaxUploadLength)
)

// chunks recycles the buffers of bodies, so that refused uploads leave no garbage.
var chunks = sync.Pool{New: func() any { return new([chunkLength]byte) }}

// memoryBudget is a number of bytes that all channels share.
type memoryBudget struct {
	mutex      sync.Mutex
	freeLength int
}

// memoryAccount is one channel's use of a memoryBudget. It can grow only while it is smaller than
// the free part, so no channel takes more than half, and one that needs little is served when others are refused.
type memoryAccount struct {
	budget *memoryBudget
	// length is guarded by the budget's mutex.
	length int
}

// getLimit returns the length that the account may have now.
func (a *memoryAccount) getLimit() int {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	return max(0, a.budget.freeLength+a.length) / 2
}

func (a *memoryAccount) setLength(length int) {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	a.budget.freeLength, a.length = a.budget.freeLength+a.length-length, length
}

// addLength reports false, and changes nothing, if a positive change would exceed the limit.
func (a *memoryAccount) addLength(change int) bool {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	if change > 0 && a.length+change > a.budget.freeLength-change {
		return false
	}
	a.budget.freeLength, a.length = a.budget.freeLength-change, a.length+change
	return true
}

// readBody returns all of reader, and has charged account before it allocates. The caller calls release in any case.
func readBody(reader io.Reader, account *memoryAccount) (body []byte, release func(), err error) {
	var parts [][]byte
	defer func() {
		for _, part := range parts {
			chunks.Put((*[chunkLength]byte)(part[:chunkLength]))
		}
	}()
	release = func() { account.addLength(-len(parts) * chunkLength) }
	for length := 0; length <= MaxUploadLength; {
		if length == len(parts)*chunkLength {
			if !account.addLength(chunkLength) {
				return nil, release, errOutOfMemory
			}
			parts = append(parts, chunks.Get().(*[chunkLength]byte)[:0])
		}
		last := &parts[len(parts)-1]
		count, err := reader.Read((*last)[len(*last):chunkLength])
		*last, length = (*last)[:len(*last)+count], length+count
		switch {
		case errors.Is(err, io.EOF) && length <= MaxUploadLength:
			return slices.Concat(parts...), release, nil
		case errors.Is(err, errCMAFIngest):
			return nil, release, err
		case err != nil && length <= MaxUploadLength:
			return nil, release, fmt.Errorf("upload is incomplete after %d bytes: %w", length, err)
		}
	}
	return nil, release, errTooLarge
}
