package delivery

import (
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge/congestion"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// trailingBurstCount is the number of trailing repair symbols in one burst.
	trailingBurstCount = 4
	// A network's slowest links have slowestLinkFraction of its SlowRate, which ignores outliers.
	slowestLinkFraction = 0.5
)

// planJoinTransfer makes the symbols of a join's first segment due, which must have global repair symbols. Those follow
// all source symbols, so that repair which the viewer does not need delays nothing. See journal/global-repair.md.
func (e *Engine) planJoinTransfer(s *session, t *transfer) {
	layout, mode, loss := t.encoding.GetLayout(), e.shared.Settings.Load().Repair, s.controller.GetLoss()
	earlyPartCount, coveredCount := 0, 0
	if s.playsParts {
		earlyPartCount = countEarlyParts(layout.GetSegmentLength(), s.start.prior.SlowRate, s.segmentDuration)
	}
	for index := range t.blocks {
		count, firstIndex := s.start.getRemainder(t.encoding, index, s.id)
		if index >= max(earlyPartCount, layout.GetGlobalStartBlock()) {
			coveredCount += count
		} else {
			// The least remainder of steering's part is rarely needed, unless a slow link's queue has overflowed.
			count += computeRepairCount(mode, count, loss, true, count > wire.MinFirstPartRemainder || earlyPartCount > 1)
		}
		t.blocks[index].sentCount = uint16(firstIndex)
		t.addPending(index, count)
	}
	t.firstPartCount = t.blocks[0].pendingCount
	globalCount := min(computeRepairCount(mode, coveredCount, loss, true, true), fec.GlobalCount)
	t.blocks = append(t.blocks, blockState{})
	t.addPending(layout.GetBlockCount(), globalCount)
	if mode == config.RepairTail {
		s.planTrailingRepair(t, fec.GlobalCount-globalCount)
	}
}

// extendFirstPart sends further symbols of the first part, if a repeated Attach shows that more of steering's were lost
// than the edge has replaced. That is over a round trip before feedback shows it.
func (e *Engine) extendFirstPart(now time.Duration, s *session, t *transfer, attach *wire.Attach) {
	if t.encoding == nil || attach.HeldTag != t.encoding.GetTag() || len(attach.Missing) == 0 {
		return
	}
	count := min(int(attach.Missing[0]), t.encoding.GetLayout().GetSourceCount(0)) - int(t.firstPartCount)
	if count > 0 {
		count += computeRepairCount(e.shared.Settings.Load().Repair, count, s.controller.GetLoss(), true, true)
		t.firstPartCount += uint16(count)
		t.addPending(0, count)
		e.scheduleSession(now, s)
	}
}

// countEarlyParts returns the number of parts that begin to play before a segment of length bytes has arrived at rate.
func countEarlyParts(length int, rate congestion.Rate, segmentDuration time.Duration) int {
	return 1 + int(wire.MaxPartCount*rate.GetDuration(congestion.ByteCount(length))/segmentDuration)
}

// planTrailingRepair plans up to maxCount further global symbols, at the rate of the network's slowest links. The transfer
// is faster than those, so their queues may overflow. The trailing symbols replace the dropped ones without a round trip.
func (s *session) planTrailingRepair(t *transfer, maxCount int) {
	layout, slowRate := t.encoding.GetLayout(), slowestLinkFraction*s.start.prior.SlowRate
	length := congestion.ByteCount(layout.GetSourceLength())
	excess := length - slowRate.GetByteCount(s.controller.GetSendDuration(length)+minSpreadDuration)
	// After one round trip they would be queued ahead of the repair that feedback asks for.
	excess = min(excess, slowRate.GetByteCount(s.controller.GetRTT()))
	t.trailingCount = uint8(min(max(int(excess)/layout.GetDatagramSize(), 0), maxCount))
	t.trailingInterval = slowRate.GetDuration(congestion.ByteCount(trailingBurstCount * layout.GetDatagramSize()))
}

// queueTrailingRepair makes the next burst of trailing symbols due, once all other symbols of t are sent.
// A second segment that cannot wait for the first takes precedence.
func (s *session) queueTrailingRepair(t *transfer) {
	if t.pendingCount > 0 || t.trailingCount == 0 || s.canStartTransfer() {
		return
	}
	count := min(t.trailingCount, trailingBurstCount)
	t.trailingCount -= count
	t.addPending(len(t.blocks)-1, int(count))
	s.controller.PostponeBurst(s.lastBurstTime + t.trailingInterval)
}
