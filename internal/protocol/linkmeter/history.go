package linkmeter

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// maxRunCount bounds a history. It exceeds a full window of bursts, except of very short ones on a long and fast path.
	maxRunCount = 1024
	// maxSearchCount bounds the runs that one report can make the edge compare, whatever its log names.
	maxSearchCount = 8192
)

// Burst is consecutive packets that were sent at once.
type Burst struct {
	FirstPacket uint16
	SendTime    wire.Timestamp
	// PacketSize includes the IP header. PacketCount is at most 64.
	PacketSize  uint16
	PacketCount uint8
}

// Run is the part of a Burst, from packet BurstOffset, that carries SymbolCount consecutive symbols of one block.
type Run struct {
	Burst
	Tag                      wire.SegmentTag
	FirstPosition            wire.SymbolPosition
	BurstOffset, SymbolCount uint8
}

type sentRun struct {
	Run
	// fitIndex is the index in Meter.fits of the burst, unless a later burst has taken it.
	fitIndex uint8
	// awaited has a bit for each symbol that is not reported yet.
	awaited uint64
}

func (r *sentRun) isAwaiting(arrival wire.Arrival) bool {
	return r.awaited>>(arrival.Position-r.FirstPosition)&1 != 0 && r.Tag == arrival.Tag
}

// takeSymbol marks an awaited symbol as reported, and returns its offset in the burst.
func (r *sentRun) takeSymbol(arrival wire.Arrival) int {
	index := arrival.Position - r.FirstPosition
	r.awaited &^= 1 << (index & 63)
	return int(r.BurstOffset) + int(index)
}

// runTable maps the low bits of a position to the index of a run plus 1, or to 0. It spans two blocks,
// because jitter interleaves the symbols of neighboring runs. A collision only costs a search of the history.
type runTable [512]uint16

func (t *runTable) addRun(run *sentRun, index int) {
	first := uint(run.FirstPosition)
	for offset := range uint(run.SymbolCount) {
		t[(first+offset)%uint(len(t))] = uint16(index + 1)
	}
}

// findRun returns the run that awaits arrival, or nil if the table has none.
func (t *runTable) findRun(runs []sentRun, arrival wire.Arrival) *sentRun {
	if index := uint(t[uint(arrival.Position)%uint(len(t))]) - 1; index < uint(len(runs)) && runs[index].isAwaiting(arrival) {
		return &runs[index]
	}
	return nil
}

// history holds the runs that a report may still name, oldest first.
type history struct {
	runs []sentRun
	// settledPacket was the highest reported packet at settledTime, on the viewer's clock.
	settledTime   time.Duration
	settledPacket uint16
	// cursor is the index of the run that was found last.
	cursor       int16
	searchBudget int32
}

func (h *history) addRun(run Run) {
	if len(h.runs) == maxRunCount {
		h.removeOldest(maxRunCount / 4)
	}
	h.runs = append(h.runs, sentRun{Run: run, awaited: 1<<run.SymbolCount - 1})
}

// findRun returns the run that awaits arrival, or nil. A symbol can be in
// flight twice, so the search takes the run nearest to the previous result.
func (h *history) findRun(arrival wire.Arrival) *sentRun {
	cursor := int(h.cursor)
	for distance := 0; distance < max(cursor, len(h.runs)-cursor) && h.searchBudget > 0; distance++ {
		h.searchBudget -= 2
		for _, index := range [...]int{cursor + distance, cursor - distance - 1} {
			if uint(index) < uint(len(h.runs)) && h.runs[index].isAwaiting(arrival) {
				h.cursor = int16(index)
				return &h.runs[index]
			}
		}
	}
	return nil
}

// removeSettled removes the leading runs that are complete, or that a later packet overtook a ReportInterval ago.
func (h *history) removeSettled(now time.Duration, highestPacket uint16) {
	isDue := (now - h.settledTime).Abs() >= ReportInterval
	count := 0
	for ; count < len(h.runs); count++ {
		run := &h.runs[count]
		lastPacket := run.FirstPacket + uint16(run.BurstOffset) + uint16(run.SymbolCount) - 1
		if run.awaited != 0 && (!isDue || int16(lastPacket-h.settledPacket) > 0) {
			break
		}
	}
	h.removeOldest(count)
	if isDue {
		h.settledTime, h.settledPacket = now, highestPacket
	}
}

func (h *history) removeOldest(count int) {
	h.runs, h.cursor = slices.Delete(h.runs, 0, count), max(h.cursor-int16(count), 0)
}
