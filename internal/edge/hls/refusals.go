package hls

import (
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// refusalLifetime outlasts the Retry-After of a refusal, so that a player which keeps asking stays listed.
const refusalLifetime = 2*minRetryAfter + overdueMargin

// RefuseRequest answers that the edge is full, and closes the connection, so that a retry costs no CPU time.
func (h *Handler) RefuseRequest(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Connection", "close")
	h.writeError(writer, request, errFull)
}

// recordRefusal remembers that the edge had no slot for the session with id. The caller holds t.mutex.
func (t *sessionTable) recordRefusal(id wire.SessionID, now time.Time) {
	if _, isKnown := t.refusalTimes[id]; isKnown || len(t.refusalTimes) < maxMoveCount {
		t.refusalTimes[id] = now
	}
}

// listRefusals returns the sessions that were refused within refusalLifetime and have not been admitted since.
func (t *sessionTable) listRefusals(now time.Time) []wire.SessionID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.refusalTimes, func(_ wire.SessionID, refusalTime time.Time) bool { return now.Sub(refusalTime) > refusalLifetime })
	return slices.Collect(maps.Keys(t.refusalTimes))
}
