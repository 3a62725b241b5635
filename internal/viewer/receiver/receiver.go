// Package receiver assembles and verifies a viewer's segments, part by part. It knows no peer or
// session: symbols from steering and from any number of edges combine. Only an Announcement, which
// the caller has authenticated, decides what is assembled.
package receiver

import (
	"math/bits"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// MaxBlockCount is the number of blocks in the longest segment.
const MaxBlockCount = media.MaxBundleLength/(fec.MaxSourceCount*fec.MaxSymbolSize) + wire.MaxPartCount

// Buffers supplies a Receiver's memory.
type Buffers interface {
	// AcquireBuffer returns a buffer of at least length bytes with arbitrary contents.
	AcquireBuffer(length int) []byte
	// ReleaseBuffer returns a buffer whose segment was not handed over.
	ReleaseBuffer(buffer []byte)
}

// Receiver holds two segments, one with an even and one with an odd sequence number.
type Receiver struct {
	buffers       Buffers
	computeDigest func([]byte) media.Digest
	segments      [wire.TransferSlotCount]Segment
	unannounced   symbolQueue
	// failureCount is the number of parts that have failed their digest since TakeFailureCount.
	failureCount int
}

// Segment is an announced segment or gap.
type Segment struct {
	wire.Announcement
	assembler fec.Assembler
	// global has a buffer only after the first global repair symbol.
	global        fec.GlobalDecoder
	authenticator wire.SymbolAuthenticator
	// verifiedParts has a bit for each part that is verified.
	verifiedParts uint8
	// isHeld is false for an unused slot, and after Take or Discard.
	isHeld bool
}

// New returns an empty Receiver. computeDigest must return the same as media.ComputeDigest.
func New(buffers Buffers, computeDigest func([]byte) media.Digest) Receiver {
	return Receiver{buffers: buffers, computeDigest: computeDigest}
}

// getPrefixPartCount returns the number of leading parts that are verified.
func (s *Segment) getPrefixPartCount() int { return bits.TrailingZeros8(^s.verifiedParts) }

// IsComplete reports whether all parts are verified. A gap is complete.
func (s *Segment) IsComplete() bool {
	return s.getPrefixPartCount() == s.assembler.GetLayout().GetPartCount()
}

// GetPrefix returns the verified beginning of the segment.
func (s *Segment) GetPrefix() []byte {
	if s.getPrefixPartCount() == 0 {
		return nil
	}
	return s.assembler.GetBuffer()[:s.assembler.GetLayout().GetPartOffset(s.getPrefixPartCount())]
}

// AppendMissingCounts appends, for each block, the number of further symbols that it needs.
func (s *Segment) AppendMissingCounts(counts []uint8) []uint8 {
	for block := range s.assembler.GetLayout().GetBlockCount() {
		counts = append(counts, uint8(s.assembler.GetMissingCount(block)))
	}
	return counts
}

// Find returns the segment with sequence, or nil. The result is valid until the Receiver is changed.
func (r *Receiver) Find(sequence uint64) *Segment {
	if segment := &r.segments[sequence%wire.TransferSlotCount]; segment.isHeld && segment.Sequence == sequence {
		return segment
	}
	return nil
}

// TakeFailureCount returns the number of parts that have failed their digest since the previous call.
func (r *Receiver) TakeFailureCount() int {
	count := r.failureCount
	r.failureCount = 0
	return count
}

// Announce starts to assemble a segment, in place of any other in its slot. It keeps
// the same segment in another encoding if that is complete.
func (r *Receiver) Announce(now time.Duration, announcement *wire.Announcement) {
	if held := r.Find(announcement.Sequence); held != nil && (held.IsComplete() || held.Key == announcement.Key) {
		return
	}
	segment := &r.segments[announcement.Sequence%wire.TransferSlotCount]
	r.discardSegment(segment)
	*segment = Segment{Announcement: *announcement, isHeld: true}
	if announcement.Length == 0 {
		return
	}
	layout := fec.NewLayout(announcement.Length)
	segment.authenticator = wire.NewSymbolAuthenticator(announcement.Key)
	segment.assembler = fec.NewAssembler(layout, r.buffers.AcquireBuffer(layout.GetBufferLength()))
	r.unannounced.takeSymbols(now, r.buffers, announcement.Tag, func(symbol wire.Symbol) {
		if segment.authenticator.Verify(&symbol) {
			r.storeSymbol(segment, &symbol)
		}
	})
	r.verifyParts(segment)
	r.applyGlobalSymbols(segment)
}

// storeSymbol reports whether segment needed the authentic symbol.
func (r *Receiver) storeSymbol(segment *Segment, symbol *wire.Symbol) bool {
	layout := segment.assembler.GetLayout()
	if int(symbol.Block) != layout.GetBlockCount() {
		return segment.assembler.AddSymbol(int(symbol.Block), int(symbol.Index), symbol.Payload)
	}
	if layout.GetGlobalCount() == 0 || segment.IsComplete() {
		return false
	}
	if segment.global.GetBuffer() == nil {
		segment.global = fec.NewGlobalDecoder(layout, r.buffers.AcquireBuffer(layout.GetGlobalBufferLength()))
	}
	return segment.global.AddSymbol(int(symbol.Index), symbol.Payload)
}

// applyGlobalSymbols reports whether the global repair symbols have completed some parts. It must follow verifyParts.
func (r *Receiver) applyGlobalSymbols(segment *Segment) bool {
	return segment.global.GetBuffer() != nil && segment.global.RecoverBlocks(&segment.assembler, segment.Key) && r.verifyParts(segment)
}

// Result is the effect of one symbol.
type Result struct {
	// IsAuthentic and IsForged give the result of the MAC. Neither is set before the symbol's Announcement.
	IsAuthentic, IsForged bool
	// IsNew says that the symbol is authentic and was needed, and so is no replay.
	IsNew bool
	// IsTail says that it is among the last that a sender has for its segment.
	IsTail bool
	// HasCompletedPart is also set for a part that failed its digest.
	HasCompletedPart bool
}

// AddSymbol does not allocate. A symbol that precedes its Announcement is kept for a second.
func (r *Receiver) AddSymbol(now time.Duration, symbol *wire.Symbol) (result Result) {
	// Both segments have the tag if their contents are equal.
	for index := range r.segments {
		segment := &r.segments[index]
		if segment.Tag != symbol.Tag || segment.Length == 0 {
			continue
		}
		if result.IsAuthentic = segment.authenticator.Verify(symbol); !result.IsAuthentic {
			return Result{IsForged: true}
		}
		block := int(symbol.Block)
		result.IsTail = segment.isTail(block, int(symbol.Index))
		if !r.storeSymbol(segment, symbol) {
			continue
		}
		result.IsNew = true
		if block < segment.assembler.GetLayout().GetBlockCount() && segment.assembler.GetMissingCount(block) == 0 && r.verifyParts(segment) {
			result.HasCompletedPart = true
		}
		if r.applyGlobalSymbols(segment) {
			result.HasCompletedPart = true
		}
	}
	if !result.IsAuthentic {
		r.unannounced.addSymbol(now, r.buffers, symbol)
	}
	return result
}

// isTail reports whether a symbol of an incomplete segment is near the end of its block, and no later block needs any.
func (s *Segment) isTail(block, index int) bool {
	// A full queue drops the end of the last burst, so the tail is as long as a typical one.
	const tailLength = 32
	layout := s.assembler.GetLayout()
	if index < layout.GetSourceCount(block)-tailLength {
		return false
	}
	for later := block + 1; later < layout.GetBlockCount(); later++ {
		if s.assembler.GetMissingCount(later) > 0 {
			return false
		}
	}
	return !s.IsComplete()
}

// verifyParts decrypts and checks the parts that have become complete, and reports whether there were any.
func (r *Receiver) verifyParts(segment *Segment) (hasCompletedPart bool) {
	for part := range segment.assembler.GetLayout().GetPartCount() {
		if segment.verifiedParts&(1<<part) != 0 || !segment.assembler.IsPartComplete(part) {
			continue
		}
		hasCompletedPart = true
		if digest := r.computeDigest(segment.assembler.DecryptPart(part, segment.Key)); wire.PartDigest(digest[:]) == segment.PartDigests[part] {
			segment.verifiedParts |= 1 << part
		} else {
			segment.assembler.ResetPart(part)
			r.failureCount++
		}
	}
	return hasCompletedPart
}

// Take hands over the bytes of a complete segment, with their buffer. Its Announcement stays readable.
func (r *Receiver) Take(segment *Segment) []byte {
	data := segment.GetPrefix()
	segment.assembler = fec.Assembler{}
	r.discardSegment(segment)
	return data
}

// DiscardBefore releases the segments before sequence.
func (r *Receiver) DiscardBefore(sequence uint64) {
	for index := range r.segments {
		if segment := &r.segments[index]; segment.Sequence < sequence {
			r.discardSegment(segment)
		}
	}
}

// Reset releases all buffers.
func (r *Receiver) Reset() {
	for index := range r.segments {
		r.discardSegment(&r.segments[index])
	}
	r.unannounced.release(r.buffers)
	*r = New(r.buffers, r.computeDigest)
}

// discardSegment keeps the tag, so that late symbols are not taken for those of an unannounced segment.
func (r *Receiver) discardSegment(segment *Segment) {
	for _, buffer := range [...][]byte{segment.assembler.GetBuffer(), segment.global.GetBuffer()} {
		if buffer != nil {
			r.buffers.ReleaseBuffer(buffer)
		}
	}
	segment.assembler, segment.global, segment.verifiedParts, segment.isHeld = fec.Assembler{}, fec.GlobalDecoder{}, 0, false
}
