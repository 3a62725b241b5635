package firstpart

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

// wholeStartAge exceeds media.PartStartAge, because a viewer of whole segments needs more buffer for its highest rendition. It starts
// within a segment that is past the target delay, so an older one would end before the edge delivers (journal/browser-sources.md).
const wholeStartAge = 1.15

// WholeSegment is a browser's first segment. A browser needs two more round trips than a UDP viewer
// to reach its edge, and plays no parts. Its handshake has proven its address, so it gets all of the segment.
type WholeSegment struct {
	exchange Exchange
}

// BeginWholeSegment charges budget for the segment of a verified request. recent is as for
// Sender.Begin. It returns nil if the stream is late or the budget is used up.
func BeginWholeSegment(now time.Duration, budget *pacing.Pacer, session wire.SessionID, recent []Segment) *WholeSegment {
	segment := findStart(now, recent, wholeStartAge)
	if !segment.isReady() || budget.GetSendTime() > now+maxBudgetDebt {
		return nil
	}
	w := &WholeSegment{Exchange{session: session, segment: *segment, newest: recent[len(recent)-1]}}
	layout := segment.Encoded.GetLayout()
	w.exchange.symbolLimit = layout.GetSegmentSourceCount() + layout.GetBlockCount()*getRepairCount(layout)
	budget.Charge(now, w.exchange.symbolLimit*(wire.IPOverhead+w.exchange.getDatagramLength()))
	return w
}

// AnnounceSegment returns the announcement for a reply to session at now, or nil if the segment is not for it. w may be nil.
func (w *WholeSegment) AnnounceSegment(now time.Duration, session wire.SessionID) *wire.Announcement {
	if w == nil || w.exchange.session != session {
		return nil
	}
	return w.exchange.announceSegment(now)
}

// getRepairCount returns the repair symbols of each block. A browser on this path has a lossy link, and
// waits four round trips for what is missing, so they cover a quarter of the symbols.
func getRepairCount(layout fec.Layout) int { return layout.GetSourceCount(0)/3 + 1 }

// ListDatagrams returns all source symbols, and then the repair symbols of all blocks in turn.
func (w *WholeSegment) ListDatagrams() (datagrams [][]byte) {
	encoded, header := w.exchange.segment.Encoded, wire.Header{Type: wire.TypeAddressedSymbol, Session: w.exchange.session}.Append(nil)
	layout := encoded.GetLayout()
	for block := range layout.GetBlockCount() {
		for index := range layout.GetSourceCount(block) {
			datagrams = append(datagrams, slices.Concat(header, encoded.GetDatagrams(block, index, 1)))
		}
	}
	for offset := range getRepairCount(layout) {
		for block := range layout.GetBlockCount() {
			datagrams = append(datagrams, slices.Concat(header, encoded.GetDatagrams(block, layout.GetSourceCount(block)+offset, 1)))
		}
	}
	return datagrams
}
