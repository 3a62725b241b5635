package loadgen

import (
	"math/bits"
)

const (
	// minBufferShift makes the smallest buffer 128 bytes, which holds most control datagrams.
	minBufferShift = 7
	// classStepBits gives four size classes in each doubling, so that at most 20% of a buffer is unused.
	classStepBits = 2
	classCount    = (bits.UintSize - minBufferShift) << classStepBits
)

// bufferPool recycles datagram and segment buffers by size class. It holds no
// more than the peak that was in use. It is not safe for concurrent use.
type bufferPool struct {
	free [classCount][][]byte
}

// acquire returns a buffer of length bytes with arbitrary contents.
func (p *bufferPool) acquire(length int) []byte {
	class, capacity := getSizeClass(length)
	free := p.free[class]
	if len(free) == 0 {
		return make([]byte, length, capacity)
	}
	p.free[class] = free[:len(free)-1]
	return free[len(free)-1][:length]
}

// release takes back a prefix of a buffer from acquire.
func (p *bufferPool) release(buffer []byte) {
	if class, capacity := getSizeClass(cap(buffer)); capacity == cap(buffer) {
		p.free[class] = append(p.free[class], buffer)
	}
}

// getSizeClass returns the index and capacity of the smallest class that holds length bytes.
func getSizeClass(length int) (class, capacity int) {
	last := uint(max(length, 1<<minBufferShift) - 1)
	shift := bits.Len(last) - 1 - classStepBits
	steps := int(last >> shift)
	return (shift-minBufferShift+classStepBits)<<classStepBits + steps, (steps + 1) << shift
}
