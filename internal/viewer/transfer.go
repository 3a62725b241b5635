package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// symbolTimeout is how long an announced transfer may bring no symbol while
	// control messages arrive, before the path is taken to drop large datagrams.
	symbolTimeout = 1500 * time.Millisecond
	// maxCorruptCount is the number of consecutive digest failures that EventUnreachable reports.
	maxCorruptCount = 2
)

// transfer is the newest transfer in one of a connection's slots.
type transfer struct {
	id        wire.TransferID
	state     wire.TransferState
	assembler fec.Assembler
	// announcement is set in state TransferReceiving.
	announcement wire.Announcement
}

// readySegment is a verified segment, or a gap, that waits for its predecessor.
type readySegment struct {
	announcement wire.Announcement
	data         []byte
}

func (t *transfer) isUnfinished() bool {
	return t.state == wire.TransferUnannounced || t.state == wire.TransferReceiving
}

func (t *transfer) isReplacedBy(id wire.TransferID) bool {
	return t.state == wire.TransferNone || id.IsNewerThan(t.id)
}

func (t *transfer) begin(host Host, id wire.TransferID, segmentLength int) {
	t.finish(host, wire.TransferUnannounced)
	layout := fec.NewLayout(segmentLength)
	t.id, t.assembler = id, fec.NewAssembler(layout, host.AcquireBuffer(layout.GetBufferLength()))
}

// finish releases the transfer's buffer, if it still has one.
func (t *transfer) finish(host Host, state wire.TransferState) {
	if buffer := t.assembler.GetBuffer(); buffer != nil {
		host.ReleaseBuffer(buffer)
	}
	t.state, t.assembler = state, fec.Assembler{}
}

func (c *connection) hasUnfinishedTransfer() bool {
	return c.transfers[0].isUnfinished() || c.transfers[1].isUnfinished()
}

// handleSymbol is the path of almost every datagram. It does not allocate.
func (v *Viewer) handleSymbol(now time.Duration, c *connection, datagram []byte) {
	var symbol wire.Symbol
	if symbol.Parse(datagram) != nil || symbol.SegmentLength == 0 {
		return
	}
	if c == v.active {
		v.markHeard(now)
	}
	c.symbolWaitEnd = NoDeadline
	c.meter.Observe(now, &symbol)
	c.queue.observeArrival(now, symbol.SendTime)
	slot := symbol.Transfer.GetSlot()
	t := &c.transfers[slot]
	if t.isReplacedBy(symbol.Transfer) {
		t.begin(v.host, symbol.Transfer, symbol.SegmentLength)
		if c.firstSlot < 0 {
			c.firstSlot = slot
		}
	}
	if t.id != symbol.Transfer || t.assembler.GetLayout().GetSegmentLength() != symbol.SegmentLength {
		return
	}
	if t.assembler.AddSymbol(int(symbol.Block), int(symbol.Index), symbol.Payload) &&
		t.assembler.IsComplete() && t.state == wire.TransferReceiving {
		v.verifyTransfer(now, t)
		v.enforceLagLimit(now)
		v.sendFeedback(now, feedbackOptions{})
		v.checkMove(now)
	}
}

// handleAnnouncement reports whether the edge needs feedback, because the transfer is finished.
func (v *Viewer) handleAnnouncement(now time.Duration, announcement *wire.Announcement) bool {
	active, slot := v.active, announcement.Transfer.GetSlot()
	t := &active.transfers[slot]
	isNew := t.isReplacedBy(announcement.Transfer)
	if announcement.Sequence == 0 || !isNew && t.id != announcement.Transfer {
		return false
	}
	if !isNew && t.state != wire.TransferUnannounced {
		return !t.isUnfinished()
	}
	if v.player.nextSequence == 0 {
		v.player.nextSequence = announcement.Sequence
		if active.firstSlot >= 0 && active.firstSlot != slot && announcement.Sequence > 1 {
			v.player.nextSequence-- // This announcement overtook that of the first segment.
		}
	}
	if announcement.Sequence >= v.player.nextSequence+wire.TransferSlotCount {
		return true
	}
	if announcement.Length == 0 || !v.isNeeded(announcement.Sequence) {
		t.id = announcement.Transfer
		t.finish(v.host, wire.TransferComplete)
		v.acceptSegment(now, announcement, nil)
		return true
	}
	if isNew || t.assembler.GetLayout().GetSegmentLength() != announcement.Length {
		t.begin(v.host, announcement.Transfer, announcement.Length)
		active.symbolWaitEnd = min(active.symbolWaitEnd, now+symbolTimeout)
	}
	t.state, t.announcement = wire.TransferReceiving, *announcement
	if t.assembler.IsComplete() {
		v.verifyTransfer(now, t)
	}
	return !t.isUnfinished()
}

func (v *Viewer) isNeeded(sequence uint64) bool {
	return sequence >= v.player.nextSequence && sequence != v.ready.announcement.Sequence
}

// verifyTransfer decrypts the complete transfer, and delivers it if its digest matches.
func (v *Viewer) verifyTransfer(now time.Duration, t *transfer) {
	active := v.active
	data := t.assembler.Decrypt(t.announcement.Key)
	if v.config.ComputeDigest(data) != t.announcement.Digest {
		t.finish(v.host, wire.TransferCorrupt)
		if active.corruptCount++; active.corruptCount%maxCorruptCount == 0 {
			v.emitEvent(now, Event{Kind: EventUnreachable, Err: ErrCorrupt})
		}
		return
	}
	active.corruptCount = 0
	t.state, t.assembler = wire.TransferComplete, fec.Assembler{}
	v.acceptSegment(now, &t.announcement, data)
}

// acceptSegment takes ownership of data, and delivers it now or after its predecessor.
func (v *Viewer) acceptSegment(now time.Duration, announcement *wire.Announcement, data []byte) {
	switch {
	case !v.isNeeded(announcement.Sequence):
		v.releaseData(data)
	case announcement.Sequence == v.player.nextSequence:
		v.active.skipHoldTime = now
		v.player.deliverSegment(now, announcement, data)
		v.followPlayhead(now)
	default:
		v.ready = readySegment{announcement: *announcement, data: data}
	}
}

// followPlayhead delivers or drops what the player's next sequence number has reached or passed.
func (v *Viewer) followPlayhead(now time.Duration) {
	if ready := &v.ready; ready.announcement.Sequence != 0 && ready.announcement.Sequence <= v.player.nextSequence {
		if ready.announcement.Sequence == v.player.nextSequence {
			v.player.deliverSegment(now, &ready.announcement, ready.data)
		} else {
			v.releaseData(ready.data)
		}
		v.ready = readySegment{}
	}
	if v.active == nil {
		return
	}
	for index := range v.active.transfers {
		if t := &v.active.transfers[index]; t.state == wire.TransferReceiving && t.announcement.Sequence < v.player.nextSequence {
			t.finish(v.host, wire.TransferComplete)
		}
	}
}

func (v *Viewer) releaseData(data []byte) {
	if data != nil {
		v.host.ReleaseBuffer(data[:cap(data)])
	}
}
