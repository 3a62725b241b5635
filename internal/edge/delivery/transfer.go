package delivery

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/congestion"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// transfer is one attempt to send one segment in one rendition, or to announce a gap.
type transfer struct {
	// segment is nil for an expired entry, and encoding is nil for any gap.
	segment  *Segment
	encoding *fec.Encoded
	blocks   []blockState
	sequence uint64
	priority time.Duration
	// announceTime is when the announcement was last sent.
	announceTime time.Duration
	// wireRate is the least rate of the viewer's allowance until grantEndTime. Afterwards only its grant counts.
	wireRate     float64
	grantEndTime time.Duration
	// pendingCount is the sum of the blocks' pendingCount.
	pendingCount int32
	// trailingCount global repair symbols follow the pending ones, in bursts that are trailingInterval apart.
	trailingCount uint8
	// firstPartCount is the number of symbols of the first part that a join has been planned to get.
	firstPartCount   uint16
	trailingInterval time.Duration
	id               wire.TransferID
	// firstRendition is the one that was granted before any replacement, or the one that the viewer held when it attached.
	rendition, firstRendition uint8
	// isAnnounced is set once the viewer confirms the announcement.
	isOpen, isAnnounced bool
}

type blockState struct {
	// pendingCount symbols are due. The next has index sentCount, which wraps to the source symbols when repair runs out.
	pendingCount, sentCount uint16
	lastPacket              congestion.PacketRecord
}

func (s *session) getSlot(sequence uint64) *transfer {
	return &s.transfers[sequence%wire.TransferSlotCount]
}

// openTransfer replaces the transfer in the slot of sequence.
func (e *Engine) openTransfer(now time.Duration, s *session, sequence uint64, segment *Segment, rendition int, encoding *fec.Encoded) *transfer {
	t := s.getSlot(sequence)
	*t = transfer{
		segment: segment, encoding: encoding, blocks: t.blocks[:0], sequence: sequence, priority: t.priority, grantEndTime: t.grantEndTime,
		id: t.id + wire.TransferSlotCount, announceTime: minTime, isOpen: true, firstRendition: t.firstRendition,
	}
	s.announcementRetryTime, s.reminderCount = now, 0
	if encoding == nil {
		return t
	}
	s.recordRendition(segment, uint8(rendition))
	t.rendition, t.wireRate = uint8(rendition), e.computeRealTimeRate(segment, rendition, s.controller.GetLoss())
	if s.phase == phasePlaying && !segment.LacksVideo() {
		s.controller.SetLowestRate(congestion.Rate(e.computeRealTimeRate(segment, max(0, s.findAvailableRendition(segment, 0)), s.controller.GetLoss())))
	}

	layout := encoding.GetLayout()
	t.blocks = slices.Grow(t.blocks, layout.GetBlockCount())[:layout.GetBlockCount()]
	clear(t.blocks)
	if s.start != nil && !s.isMove && layout.GetGlobalCount() > 0 {
		e.planJoinTransfer(s, t)
		return t
	}
	for index := range slices.Backward(t.blocks) {
		neededCount, firstIndex := s.start.getRemainder(encoding, index, s.id)
		t.blocks[index].sentCount = uint16(firstIndex)
		e.queueSymbols(s, t, index, neededCount)
	}
	t.firstPartCount = t.blocks[0].pendingCount
	return t
}

// recordRendition notes the rendition of a new transfer. A drop below the
// grant was forced by a deadline, and is held so that the rendition does not oscillate.
// A deadline that a late save has missed says nothing of the viewer's link.
func (s *session) recordRendition(segment *Segment, rendition uint8) {
	s.holdCount = max(s.holdCount, 1) - 1
	isOnTime := segment.SavedTime-segment.DueTime <= scaleDuration(segment.TargetDuration, maxPlayableDelay)
	if isOnTime && rendition < s.rendition && int(rendition) < s.admission.GetRendition() {
		s.holdCount = lateHoldCount
	}
	s.rendition = rendition
}

// queueSymbols makes neededCount symbols of a block due, with their repair.
// It is the tail if less than a feedback delay of other symbols is due, and so is the part with which playback starts.
func (e *Engine) queueSymbols(s *session, t *transfer, blockIndex, neededCount int) {
	if neededCount == 0 {
		return
	}
	pendingBytes := float64(t.pendingCount) * float64(wire.GetSymbolWireSize(t.encoding.GetLayout().GetSymbolSize()))
	isTail := s.controller.GetSendDuration(congestion.ByteCount(pendingBytes)) < s.controller.GetRTT()+linkmeter.ReportInterval ||
		s.phase != phasePlaying && s.playsParts && !s.isMove && blockIndex == 0
	count := neededCount + computeRepairCount(e.shared.Settings.Load().Repair, neededCount, s.controller.GetLoss(), isTail, s.phase != phasePlaying)
	t.addPending(blockIndex, count)
}

func (t *transfer) addPending(blockIndex, count int) {
	t.blocks[blockIndex].pendingCount += uint16(count)
	t.pendingCount += int32(count)
}

// applyMissing queues the symbols that the viewer lacks and that are not in
// flight. It returns the number of missing bytes.
func (e *Engine) applyMissing(now time.Duration, s *session, t *transfer, missing []uint8) int {
	layout := t.encoding.GetLayout()
	missingCount := 0
	for index := range missing {
		block := &t.blocks[index]
		neededCount := min(int(missing[index]), layout.GetSourceCount(index))
		missingCount += neededCount
		if neededCount == 0 {
			t.pendingCount -= int32(block.pendingCount)
			block.pendingCount = 0
		} else if block.pendingCount == 0 && s.controller.IsSettled(now, block.lastPacket) {
			t.trailingCount = 0
			e.queueSymbols(s, t, index, neededCount)
		}
	}
	return missingCount * layout.GetSymbolSize()
}

// close releases the transfer's segment. The slot keeps its ID and its block storage.
func (t *transfer) close() { *t = transfer{id: t.id, blocks: t.blocks[:0]} }
