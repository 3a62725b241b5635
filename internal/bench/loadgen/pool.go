package loadgen

import (
	"math"
	"slices"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

const (
	// cacheLineSize aligns every buffer.
	cacheLineSize = 64
	// minBufferSize holds most control datagrams.
	minBufferSize = 2 * cacheLineSize
	// maxTrackHeaderLength bounds what a synthetic track adds to a bundle's header.
	maxTrackHeaderLength = 400
)

// listBufferSizes returns the size classes for plan, in ascending order: a
// geometric series for messages, and the largest segment of each rendition.
// Segments vary in size from one to the next, for all viewers at once, so with
// finer classes each would grow to hold a whole audience.
func listBufferSizes(plan *scenario.Scenario) []int {
	var sizes []int
	for size := minBufferSize; size/2 < udp.MaxMessageLength; size *= 2 {
		sizes = append(sizes, size, size+size/2)
	}
	for index := range plan.Channels {
		for rendition := range plan.Channels[index].Renditions {
			sizes = append(sizes, getSegmentBufferSize(&plan.Channels[index], rendition))
		}
	}
	slices.Sort(sizes)
	return slices.Compact(sizes)
}

func getSegmentBufferSize(channel *scenario.Channel, rendition int) int {
	length := math.Ceil(float64(channel.Renditions[rendition]) / 8 * channel.SegmentDuration.Seconds() * channel.SegmentSizeFactor.Max)
	// The margin covers the padding of shorter segments, which is not monotonic in their length.
	size := fec.NewLayout(int(length) + maxTrackHeaderLength*len(channel.AudioTracks)).GetBufferLength()
	return (size + size/64 + cacheLineSize) &^ (cacheLineSize - 1)
}

// bufferPool recycles message and segment buffers by size class. It holds no
// more than the peak that was in use. It is not safe for concurrent use.
type bufferPool struct {
	arena *arena
	// unused is the rest of the latest chunk.
	unused []byte
	sizes  []int
	free   [][][]byte
}

func newBufferPool(arena *arena, sizes []int) *bufferPool {
	return &bufferPool{arena: arena, sizes: sizes, free: make([][][]byte, len(sizes))}
}

// acquireBuffer returns a buffer of length bytes with arbitrary contents.
func (p *bufferPool) acquireBuffer(length int) []byte {
	class, _ := slices.BinarySearch(p.sizes, length)
	if class == len(p.sizes) {
		return make([]byte, length)
	}
	if free := p.free[class]; len(free) > 0 {
		p.free[class] = free[:len(free)-1]
		return free[len(free)-1][:length]
	}
	size := p.sizes[class]
	if len(p.unused) < size {
		p.unused = p.arena.takeChunk()
	}
	buffer := p.unused[:length:size]
	p.unused = p.unused[size:]
	return buffer
}

// releaseBuffer takes back a prefix of a buffer from acquireBuffer.
func (p *bufferPool) releaseBuffer(buffer []byte) {
	if class, isPooled := slices.BinarySearch(p.sizes, cap(buffer)); isPooled {
		p.free[class] = append(p.free[class], buffer)
	}
}
