package fec

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// Encoded is an encrypted segment and its repair symbols. It is safe for concurrent use.
type Encoded struct {
	layout      Layout
	key         Key
	tag         wire.SegmentTag
	partDigests [wire.MaxPartCount]wire.PartDigest
	ciphertext  []byte
	// repair holds RepairCount entries per block, each nil until first requested.
	repair []atomic.Pointer[[MaxSymbolSize]byte]
}

// Encode encrypts a copy of segment, which must not be empty.
func Encode(segment []byte, key Key) *Encoded {
	layout := NewLayout(len(segment))
	keyDigest := media.ComputeDigest(key[:])
	encoded := &Encoded{
		key:        key,
		tag:        wire.SegmentTag(binary.BigEndian.Uint32(keyDigest[:])),
		layout:     layout,
		ciphertext: make([]byte, layout.getPaddedLength()),
		repair:     make([]atomic.Pointer[[MaxSymbolSize]byte], layout.GetBlockCount()*RepairCount),
	}
	applyKeystream(encoded.ciphertext, segment, 0, key)
	for part := range layout.GetPartCount() {
		digest := media.ComputeDigest(segment[layout.GetPartOffset(part):layout.GetPartOffset(part+1)])
		encoded.partDigests[part] = wire.PartDigest(digest[:])
	}
	return encoded
}

// GetTag returns the tag of the segment's symbols.
func (e *Encoded) GetTag() wire.SegmentTag { return e.tag }

// DescribeSegment sets the fields of announcement that describe e, which encodes that rendition of entry.
func (e *Encoded) DescribeSegment(announcement *wire.Announcement, entry *media.Entry, renditionIndex int) {
	rendition := &entry.Renditions[renditionIndex]
	announcement.Rendition, announcement.Bitrate = uint8(renditionIndex), rendition.Bitrate
	announcement.Container, announcement.Discontinuity = entry.Container, entry.Discontinuity
	announcement.Length, announcement.InitLength = e.layout.GetSegmentLength(), rendition.InitLength
	announcement.Digest, announcement.PartDigests, announcement.Key, announcement.Tag = rendition.Digest, e.partDigests, e.key, e.tag
}

// GetLayout returns the segment's layout.
func (e *Encoded) GetLayout() Layout { return e.layout }

// GetSymbol returns a symbol, which the caller must not modify. index must be
// below the layout's GetTotalCount(block). The first request for a repair symbol
// computes that symbol alone, in a few microseconds.
func (e *Encoded) GetSymbol(block, index int) []byte {
	sourceCount, size := e.layout.GetSourceCount(block), e.layout.GetSymbolSize()
	if index < sourceCount {
		return symbolArray{data: e.ciphertext, size: size}.getSymbol(e.layout.GetSourceOffset(block) + index)
	}
	cached := &e.repair[block*RepairCount:][:RepairCount][index-sourceCount]
	symbol := cached.Load()
	if symbol == nil {
		// Concurrent callers may both compute the symbol; their results are equal.
		symbol = e.computeRepairSymbol(block, index)
		cached.Store(symbol)
	}
	return symbol[:size:size]
}

func (e *Encoded) computeRepairSymbol(block, index int) *[MaxSymbolSize]byte {
	symbol := new([MaxSymbolSize]byte)
	sources := e.layout.getBlock(e.ciphertext, block)
	for position := range e.layout.GetSourceCount(block) {
		field.GalMulSliceXor(getCoefficient(index, position), sources.getSymbol(position), symbol[:sources.size])
	}
	return symbol
}
