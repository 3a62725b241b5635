package fec

import (
	"crypto/cipher"
	"sync"
	"sync/atomic"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// Encoded holds the symbol datagrams of a segment, which are the same for every viewer. It is safe for concurrent use.
type Encoded struct {
	layout        Layout
	key           Key
	authenticator wire.SymbolAuthenticator
	partDigests   [wire.MaxPartCount]wire.PartDigest
	// sources holds the source datagrams of all blocks, in the order in which they are sent.
	sources symbolArray
	// owner keeps the memory of sources and repairArea valid, if that is outside the Go heap.
	owner any
	// repairArea has a position for each repair datagram. If it is empty, each is allocated by itself.
	repairArea symbolArray
	// repair holds RepairCount datagrams per block and then the global ones, each nil until first requested.
	// repairMutex orders the writers.
	repair      []atomic.Pointer[[]byte]
	repairMutex sync.Mutex
}

// GetDatagramSize returns the length of every symbol datagram.
func (l Layout) GetDatagramSize() int { return wire.SymbolOverhead + l.GetSymbolSize() }

// GetSourceLength returns the length of all source datagrams.
func (l Layout) GetSourceLength() int { return l.GetSegmentSourceCount() * l.GetDatagramSize() }

// GetEncodedLength returns the length of all source and repair datagrams.
func (l Layout) GetEncodedLength() int {
	return l.GetSourceLength() + l.getSegmentRepairCount()*l.GetDatagramSize()
}

// Encode encrypts a copy of segment, which must not be empty.
func Encode(segment []byte, key Key) *Encoded { return EncodeInto(nil, nil, segment, key) }

// EncodeInto is like Encode, but places all datagrams in buffer unless that is nil. buffer must
// have GetEncodedLength zero bytes. Those after GetSourceLength are written only as repair is requested.
// The Encoded retains owner.
func EncodeInto(buffer []byte, owner any, segment []byte, key Key) *Encoded {
	layout := NewLayout(len(segment))
	if buffer == nil {
		buffer = make([]byte, layout.GetSourceLength())
	}
	e := &Encoded{
		layout: layout, key: key, owner: owner, authenticator: wire.NewSymbolAuthenticator(key),
		sources:    symbolArray{data: buffer[:layout.GetSourceLength()], size: layout.GetDatagramSize()},
		repairArea: symbolArray{data: buffer[layout.GetSourceLength():], size: layout.GetDatagramSize()},
		repair:     make([]atomic.Pointer[[]byte], layout.getSegmentRepairCount()),
	}
	e.encryptSources(segment, newKeystream(key, 0))
	for part := range layout.GetPartCount() {
		digest := media.ComputeDigest(segment[layout.GetPartOffset(part):layout.GetPartOffset(part+1)])
		e.partDigests[part] = wire.PartDigest(digest[:])
	}
	return e
}

func (e *Encoded) encryptSources(segment []byte, keystream cipher.Stream) {
	for block := range e.layout.GetBlockCount() {
		for index := range e.layout.GetSourceCount(block) {
			datagram := e.sources.getSymbol(e.layout.GetSourceOffset(block) + index)
			length := min(len(segment), e.layout.GetSymbolSize())
			keystream.XORKeyStream(wire.GetSymbolPayload(datagram), segment[:length])
			segment = segment[length:]
			e.authenticator.Seal(datagram, block, index)
		}
	}
}

// GetTag returns the tag of the segment's symbols.
func (e *Encoded) GetTag() wire.SegmentTag { return e.authenticator.GetTag() }

// DescribeSegment sets the fields of announcement that describe e, which encodes that rendition of entry.
func (e *Encoded) DescribeSegment(announcement *wire.Announcement, entry *media.Entry, renditionIndex int) {
	rendition := &entry.Renditions[renditionIndex]
	announcement.Rendition, announcement.Bitrate = uint8(renditionIndex), rendition.Bitrate
	announcement.Container, announcement.Discontinuity = entry.Container, entry.Discontinuity
	announcement.ProgramTime = entry.GetProgramTime().UnixMilli()
	announcement.Length, announcement.InitLength = e.layout.GetSegmentLength(), rendition.InitLength
	announcement.Digest, announcement.PartDigests, announcement.Key, announcement.Tag = rendition.Digest, e.partDigests, e.key, e.GetTag()
}

// GetOwner returns the owner that was passed to EncodeInto. It must stay reachable while a datagram is in use.
func (e *Encoded) GetOwner() any { return e.owner }

// GetLayout returns the segment's layout.
func (e *Encoded) GetLayout() Layout { return e.layout }

// GetDatagrams returns the datagrams of block from index that are adjacent in memory: at least one, and at most maxCount.
// The caller must not modify them. index must be below the layout's GetTotalCount(block). The first
// request for a repair symbol computes that symbol alone, in a few microseconds.
func (e *Encoded) GetDatagrams(block, index, maxCount int) []byte {
	sourceCount, size := e.layout.GetSourceCount(block), e.layout.GetDatagramSize()
	if index < sourceCount {
		return e.sources.data[(e.layout.GetSourceOffset(block)+index)*size:][:min(maxCount, sourceCount-index)*size]
	}
	slot := block*RepairCount + index - sourceCount
	if e.repair[slot].Load() == nil {
		e.computeRepair(block, index, slot)
	}
	return *e.repair[slot].Load()
}

// GetSymbol returns the payload of one datagram.
func (e *Encoded) GetSymbol(block, index int) []byte {
	return wire.GetSymbolPayload(e.GetDatagrams(block, index, 1))
}

func (e *Encoded) computeRepair(block, index, slot int) {
	e.repairMutex.Lock()
	defer e.repairMutex.Unlock()
	if e.repair[slot].Load() != nil {
		return
	}
	var datagram []byte
	if len(e.repairArea.data) > 0 {
		datagram = e.repairArea.getSymbol(slot)
		clear(datagram) // An untouched page that is read before it is written takes two faults and a TLB flush.
	} else {
		datagram = make([]byte, e.layout.GetDatagramSize())
	}
	startBlock, endBlock, repairIndex := block, block+1, index
	if block == e.layout.GetBlockCount() {
		startBlock, endBlock, repairIndex = e.layout.GetGlobalStartBlock(), block, maxGlobalSourceCount+index
	}
	payload, firstSource := wire.GetSymbolPayload(datagram), e.layout.GetSourceOffset(startBlock)
	for position := range e.layout.GetSourceOffset(endBlock) - firstSource {
		field.GalMulSliceXor(getCoefficient(repairIndex, position), wire.GetSymbolPayload(e.sources.getSymbol(firstSource+position)), payload)
	}
	e.authenticator.Seal(datagram, block, index)
	e.repair[slot].Store(&datagram)
}
