package takeover

import (
	"net/netip"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
	"github.com/bolero-sports/spillway/internal/system/tcprepair"
)

// orphanAction is what a captured segment calls for.
type orphanAction int

const (
	orphanIgnore orphanAction = iota
	orphanProbe
	orphanReport
)

// orphanFilter selects the segments that state a client's final position. The acknowledgments of data that the former
// machine still has in flight do not: a socket that is restored too early can never catch up with its client.
// It is safe for concurrent use.
type orphanFilter struct {
	mutex   sync.Mutex
	orphans map[netip.AddrPort]orphanState
	// endedRecords holds the records of the connections that have reached stageClosed or stageRestored on this machine since takeEndedRecords.
	endedRecords []byte
	// hasEndedRecords is signalled when endedRecords grows.
	hasEndedRecords chan struct{}
}

func newOrphanFilter() *orphanFilter {
	return &orphanFilter{orphans: map[netip.AddrPort]orphanState{}, hasEndedRecords: make(chan struct{}, 1)}
}

type orphanState struct {
	acknowledgment uint32
	window         uint16
	// A segment with reportedAcknowledgment is not reported again before retryTime.
	reportedAcknowledgment uint32
	retryTime, probeTime   time.Time
	stage                  orphanStage
}

// orphanStage says which probes a connection still needs.
type orphanStage uint8

const (
	// stageOpen needs every probe.
	stageOpen orphanStage = iota
	// stageEnded follows a reset, which can be lost. It needs every probe, because silence proves nothing.
	stageEnded
	// stageClosed follows the client's own reset in answer to a probe, or another machine's record. It gets only the final probe.
	stageClosed
	// stageRestored has a socket on this machine, which repeats its own segments.
	stageRestored
)

// recordVerdict lets the next answer of orphan's client be reported, because the segments of a verdict can be lost.
func (f *orphanFilter) recordVerdict(now time.Time, orphan *tcprepair.Segment, stage orphanStage) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	state, isKnown := f.orphans[orphan.Client]
	if !isKnown || state.stage == stageRestored {
		return
	}
	state.retryTime, state.stage = now.Add(orphanRetryInterval), stage
	if f.orphans[orphan.Client] = state; stage == stageRestored {
		f.appendEndedRecord(orphan)
	}
}

// appendEndedRecord requires f.mutex.
func (f *orphanFilter) appendEndedRecord(orphan *tcprepair.Segment) {
	f.endedRecords = appendRecord(f.endedRecords, dataplane.Connection{Server: orphan.Server.Addr(), Client: orphan.Client})
	select {
	case f.hasEndedRecords <- struct{}{}:
	default: // The pending signal covers this record.
	}
}

func (f *orphanFilter) takeEndedRecords() (records []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	records, f.endedRecords = f.endedRecords, nil
	return records
}

// addEndedRecords takes another server's takeEndedRecords. Only that server gets the answers of these clients.
func (f *orphanFilter) addEndedRecords(records []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for ; len(records) >= recordLength; records = records[recordLength:] {
		client := parseRecord([recordLength]byte(records)).Client
		if state, isKnown := f.orphans[client]; state.stage != stageRestored && (isKnown || len(f.orphans) < maxOrphanCount) {
			state.stage = stageClosed
			f.orphans[client] = state
		}
	}
}

// needsProbe reports whether client needs a probe now. isFinal selects every connection without a socket or a pending verdict.
func (f *orphanFilter) needsProbe(now time.Time, client netip.AddrPort, isFinal bool) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	state := f.orphans[client]
	return state.stage != stageRestored && state.retryTime.Sub(now) <= orphanRetryInterval && (state.stage != stageClosed || isFinal)
}

func (f *orphanFilter) selectAction(now time.Time, segment *tcprepair.Segment) (action orphanAction) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	state, isKnown := f.orphans[segment.Client]
	if segment.Flags&tcprepair.FlagRST != 0 && state.stage == stageEnded {
		state.stage = stageClosed
		f.orphans[segment.Client] = state
		f.appendEndedRecord(segment)
	}
	if segment.Flags&tcprepair.FlagRST != 0 || !isKnown && len(f.orphans) >= maxOrphanCount {
		return orphanIgnore
	}
	// A probe queues behind the former machine's packets. A client without duplicate SACK repeats itself in the answer.
	// One that sends a request, or closes, needs no more of the previous response.
	isFinal := segment.AnswersProbe || segment.Flags&(tcprepair.FlagPSH|tcprepair.FlagFIN) != 0 ||
		isKnown && segment.Acknowledgment == state.acknowledgment && segment.Window == state.window
	switch {
	case isFinal && (segment.Acknowledgment != state.reportedAcknowledgment || !now.Before(state.retryTime)):
		state.reportedAcknowledgment, state.retryTime, action = segment.Acknowledgment, now.Add(verdictTimeout), orphanReport
	case !isFinal && now.Sub(state.probeTime) >= orphanRetryInterval:
		state.probeTime, action = now, orphanProbe
	}
	if action != orphanIgnore && state.stage != stageRestored {
		state.stage = stageOpen
	}
	state.acknowledgment, state.window = segment.Acknowledgment, segment.Window
	f.orphans[segment.Client] = state
	return action
}
