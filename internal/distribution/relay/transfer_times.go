package relay

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

// transferTimes measures the live transfers from one upstream.
type transferTimes struct {
	mutex   sync.Mutex
	history loadreport.TransferHistory
	// startTimesByID holds the transfers in progress.
	startTimesByID map[uint64]time.Time
	lastID         uint64
}

// startTransfer returns the ID of a new transfer, which is never 0.
func (t *transferTimes) startTransfer() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.startTimesByID == nil {
		t.startTimesByID = map[uint64]time.Time{}
	}
	t.lastID++
	t.startTimesByID[t.lastID] = time.Now()
	return t.lastID
}

// restartTransfer discards the time that the transfer has taken so far. It ignores an id that is not in progress.
func (t *transferTimes) restartTransfer(id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, ok := t.startTimesByID[id]; ok {
		t.startTimesByID[id] = time.Now()
	}
}

func (t *transferTimes) endTransfer(id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.history.RecordTransfer(now, now.Sub(t.startTimesByID[id]))
	delete(t.startTimesByID, id)
}

// recordWait adds a replay that has so far waited for the upstream's link for duration.
func (t *transferTimes) recordWait(duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.history.RecordTransfer(time.Now(), duration)
}

// listTransfers returns the history, and the oldest transfer in progress.
func (t *transferTimes) listTransfers(now time.Time, upstreamName string) []loadreport.Transfer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	transfers, oldest := t.history.ListTransfers(now, upstreamName), loadreport.Transfer{Shield: upstreamName}
	for _, startTime := range t.startTimesByID {
		oldest.Duration = max(oldest.Duration, now.Sub(startTime))
	}
	if oldest.Duration > 0 {
		transfers = append(transfers, oldest)
	}
	return transfers
}

// ListTransfers describes the recent live transfers from all upstreams, newest first.
func (r *Relay) ListTransfers(now time.Time) (transfers []loadreport.Transfer) {
	for _, upstream := range r.getUpstreams() {
		transfers = append(transfers, upstream.transferTimes.listTransfers(now, upstream.Name)...)
	}
	slices.SortStableFunc(transfers, func(a, b loadreport.Transfer) int { return cmp.Compare(a.Age, b.Age) })
	return transfers[:min(len(transfers), loadreport.MaxTransferCount)]
}
