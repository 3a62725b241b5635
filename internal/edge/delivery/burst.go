package delivery

import (
	"time"

	"github.com/bolero-sports/spillway/internal/edge/congestion"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// repeatAnnouncementLoss is the loss from which every burst carries the announcement until it is confirmed.
const repeatAnnouncementLoss = 0.005

// sendBurst sends the next symbols of t as one message: a header per symbol, and the shared payloads.
func (e *Engine) sendBurst(now time.Duration, s *session, t *transfer) {
	symbolSize := t.encoding.GetLayout().GetSymbolSize()
	packetSize := wire.GetSymbolWireSize(symbolSize)
	count := min(int(t.pendingCount), s.controller.GetBurstCount(packetSize), max(e.shared.Pacer.GetMaxBurstSizeAt(now)/packetSize, 1))
	datagramSize := wire.SymbolHeaderSize + symbolSize

	if s.phase == phaseStarting && t.announceTime == minTime {
		// The viewer can verify no part without the announcement, so it does not wait behind the first burst.
		e.sendControl(now, s, e.sealAnnouncement(now, s, t))
	}
	e.output.Begin(s.address, datagramSize)
	repairCount := e.appendSymbols(s, t, s.controller.StartBurst(now, count, packetSize), count)
	byteCount := count * packetSize
	if t.announceTime == minTime || !t.isAnnounced && (s.phase != phasePlaying || s.controller.GetLoss() > repeatAnnouncementLoss) {
		// The last datagram of a message may be shorter, so the announcement usually needs no message of its own.
		announcement := e.sealAnnouncement(now, s, t)
		if len(announcement) <= datagramSize {
			copy(e.output.Reserve(len(announcement)), announcement)
		} else {
			e.output.Add(s.address, announcement)
		}
		byteCount += wire.IPOverhead + len(announcement)
	}

	e.shared.Counters.SentBytes.Add(uint64(byteCount))
	if repairBytes := repairCount * packetSize; repairBytes > 0 {
		e.shared.Counters.RepairBytes.Add(uint64(repairBytes))
		if !e.shared.Settings.Load().SharedBudget {
			byteCount -= repairBytes
		}
	}
	e.shared.Pacer.Charge(now, byteCount)
	s.chargeAllowance(now, byteCount, t.wireRate)
	s.lastBurstTime, s.reminderTime = now, now+s.controller.GetReportTimeout()
	if s.controller.IsQueueShallow() {
		e.shortTickEnd = now + shortTickPeriod
	}
}

// appendSymbols adds count pending symbols, lowest block first, and returns how many of them are repair.
func (e *Engine) appendSymbols(s *session, t *transfer, first congestion.PacketRecord, count int) (repairCount int) {
	layout := t.encoding.GetLayout()
	symbol := wire.Symbol{Tag: t.encoding.GetTag(), PacketNumber: first.Number, SendTime: first.SendTime}
	t.pendingCount -= int32(count)
	var burstFlags wire.SymbolFlags
	if t.pendingCount == 0 {
		burstFlags = wire.SymbolFlush
	}
	for blockIndex, position := 0, 0; position < count; blockIndex++ {
		block := &t.blocks[blockIndex]
		if block.pendingCount == 0 {
			continue
		}
		sourceCount, totalCount := layout.GetSourceCount(blockIndex), layout.GetTotalCount(blockIndex)
		for ; block.pendingCount > 0 && position < count; position++ {
			index := int(block.sentCount)
			if index >= sourceCount {
				index %= totalCount
				repairCount++
			}
			symbol.Block, symbol.Index, symbol.Flags = uint8(blockIndex), uint8(index), burstFlags|wire.GetHalfFlag(position, count)
			symbol.PutHeader((*[wire.SymbolHeaderSize]byte)(e.output.Reserve(wire.SymbolHeaderSize)), s.id)
			e.output.Append(t.encoding.GetSymbol(blockIndex, index))
			symbol.PacketNumber++
			block.sentCount++
			block.pendingCount--
		}
		block.lastPacket = congestion.PacketRecord{Number: symbol.PacketNumber - 1, SendTime: first.SendTime}
	}
	return repairCount
}
