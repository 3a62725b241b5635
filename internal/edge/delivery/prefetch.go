package delivery

import (
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/prefetch"
)

// PrefetchSessions loads the state that HandleDatagram will need for the sessions with these IDs.
// It changes only the speed: thousands of other sessions have used the cache since each was last served.
func (e *Engine) PrefetchSessions(ids []wire.SessionID) {
	for _, id := range ids {
		if s := e.sessions[id]; s != nil {
			e.prefetchBatch = append(e.prefetchBatch, s)
		}
	}
	for _, s := range e.prefetchBatch {
		prefetch.LoadValue(s)
	}
	// Each pass follows the pointers that the previous one has loaded.
	for _, s := range e.prefetchBatch {
		s.sealer.PrefetchKey()
		s.meter.PrefetchHistory()
		prefetch.LoadValue(s.admission)
		prefetch.LoadValue(s.playback)
		for slot := range s.transfers {
			prefetch.LoadSlice(s.transfers[slot].blocks)
		}
	}
	clear(e.prefetchBatch)
	e.prefetchBatch = e.prefetchBatch[:0]
}
