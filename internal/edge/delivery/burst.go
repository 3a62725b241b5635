package delivery

import (
	"time"

	"github.com/bolero-sports/spillway/internal/edge/congestion"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// repeatAnnouncementLoss is the loss from which every burst carries the announcement until it is confirmed.
const repeatAnnouncementLoss = 0.005

// linkBurstDivisor shortens the bursts on a full shared link, whose viewers take turns.
const linkBurstDivisor = 2

// sendBurst sends the next symbols of t as one message.
func (e *Engine) sendBurst(now time.Duration, s *session, t *transfer) {
	datagramSize := t.encoding.GetLayout().GetDatagramSize()
	if s.sharesAddress {
		datagramSize += wire.HeaderSize
	}
	packetSize := wire.IPOverhead + datagramSize
	count := min(int(t.pendingCount), s.controller.GetBurstCount(packetSize), max(e.shared.Pacer.GetMaxBurstSizeAt(now)/packetSize, 1))
	if pacer := s.admission.GetLinkPacer(); pacer != nil {
		count = min(count, max(pacer.GetMaxBurstSize()/linkBurstDivisor/packetSize, 1))
	}

	if s.phase == phaseStarting && t.announceTime == minTime {
		// The viewer can verify no part without the announcement, so it does not wait behind the first burst.
		e.sendControl(now, s, e.sealAnnouncement(now, s, t))
	}
	e.output.Begin(s.address, datagramSize)
	if s.controller.UsesECN() {
		e.output.SetECNCapable()
	}
	first := s.controller.StartBurst(now, count, packetSize)
	repairCount := e.appendSymbols(s, t, linkmeter.Burst{
		FirstPacket: first.Number, SendTime: first.SendTime, PacketSize: uint16(packetSize), PacketCount: uint8(count),
	})
	byteCount := count * packetSize
	e.countMessage(s, count, count*datagramSize)
	if t.announceTime == minTime || !t.isAnnounced && (s.phase != phasePlaying || s.controller.GetLoss() > repeatAnnouncementLoss) {
		// The last datagram of a message may be shorter, so the announcement usually needs no message of its own.
		announcement := e.sealAnnouncement(now, s, t)
		if len(announcement) <= datagramSize {
			copy(e.output.Reserve(len(announcement)), announcement)
		} else {
			e.output.Add(s.address, announcement)
		}
		e.countMessage(s, 1, len(announcement))
		byteCount += wire.IPOverhead + len(announcement)
		e.shared.Ledger.RecordControlBytes(wire.IPOverhead + len(announcement))
	}

	e.shared.Counters.SentBytes.Add(uint64(byteCount))
	e.shared.Ledger.RecordDelivery(t.segment.Duration * time.Duration(count-repairCount) / time.Duration(t.encoding.GetLayout().GetSegmentSourceCount()))
	if repairBytes := repairCount * packetSize; repairBytes > 0 {
		e.shared.Counters.RepairBytes.Add(uint64(repairBytes))
		if !e.shared.Settings.Load().SharedBudget {
			byteCount -= repairBytes
		}
	}
	e.chargePacers(now, s, byteCount)
	s.chargeAllowance(now, byteCount, t.wireRate)
	s.lastBurstTime, s.announcementRetryTime = now, now+s.controller.GetReportTimeout()+e.getInputDelay(now)
	if s.controller.IsQueueShallow() {
		e.shortTickEnd = max(e.shortTickEnd, s.controller.GetSendTime()+shortTick)
	}
}

// chargePacers accounts for byteCount bytes at each bottleneck on the path to s.
func (e *Engine) chargePacers(now time.Duration, s *session, byteCount int) {
	if pacer := s.admission.GetLinkPacer(); pacer != nil {
		pacer.Charge(now, byteCount)
		s.controller.PostponeBurst(pacer.GetSendTime())
	}
	if s.admission.BypassesCut() {
		byteCount = e.shared.Pacer.DiscountBytes(byteCount)
	}
	e.shared.Pacer.Charge(now, byteCount)
}

// appendSymbols fills burst with pending symbols, lowest block first, and returns how many of them are repair.
func (e *Engine) appendSymbols(s *session, t *transfer, burst linkmeter.Burst) (repairCount int) {
	layout := t.encoding.GetLayout()
	t.pendingCount -= int32(burst.PacketCount)
	for blockIndex, offset := 0, 0; offset < int(burst.PacketCount); {
		block := &t.blocks[blockIndex]
		if block.pendingCount == 0 {
			blockIndex++
			continue
		}
		sentCount, totalCount := int(block.sentCount), layout.GetTotalCount(blockIndex)
		index := sentCount % totalCount
		count := min(int(block.pendingCount), int(burst.PacketCount)-offset, totalCount-index)
		e.appendRun(s, t.encoding, blockIndex, index, count)
		s.meter.AddRun(linkmeter.Run{
			Burst: burst, Tag: t.encoding.GetTag(), FirstPosition: wire.NewSymbolPosition(blockIndex, index),
			BurstOffset: uint8(offset), SymbolCount: uint8(count),
		})
		repairCount += min(max(sentCount+count-layout.GetSourceCount(blockIndex), 0), count)
		offset += count
		block.sentCount += uint16(count)
		block.pendingCount -= uint16(count)
		block.lastPacket = congestion.PacketRecord{Number: burst.FirstPacket + uint16(offset-1), SendTime: burst.SendTime}
	}
	return repairCount
}

// appendRun adds count datagrams of block from index to the current message.
func (e *Engine) appendRun(s *session, encoding *fec.Encoded, block, index, count int) {
	for endIndex := index + count; index < endIndex; {
		maxCount := endIndex - index
		if s.sharesAddress {
			wire.Header{Type: wire.TypeAddressedSymbol, Session: s.id}.Append(e.output.Reserve(wire.HeaderSize)[:0])
			maxCount = 1
		}
		datagrams := encoding.GetDatagrams(block, index, maxCount)
		e.output.AppendShared(datagrams, encoding.GetOwner())
		index += len(datagrams) / encoding.GetLayout().GetDatagramSize()
	}
}
