package steering

import (
	"net/http"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// maxRecentSessionCount is above the joins that the default startBudget allows in hlsformat.StartLifetime with segments of 25 kB.
const maxRecentSessionCount = 1 << 17

// recentSessions remembers a value for each session for at least hlsformat.StartLifetime, in two generations.
type recentSessions[Value any] struct {
	mutex             sync.Mutex
	current, previous map[wire.SessionID]Value
	rotationTime      time.Time
}

// addSession returns the value that id has, or else value. It reports whether id is new and has been added.
func (r *recentSessions[Value]) addSession(now time.Time, id wire.SessionID, value Value) (Value, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.After(r.rotationTime) {
		r.current, r.previous, r.rotationTime = map[wire.SessionID]Value{}, r.current, now.Add(hlsformat.StartLifetime)
	}
	for _, generation := range [...]map[wire.SessionID]Value{r.current, r.previous} {
		if stored, isKnown := generation[id]; isKnown {
			return stored, false
		}
	}
	if len(r.current) >= maxRecentSessionCount {
		return value, false
	}
	r.current[id] = value
	return value, true
}

func (r *recentSessions[Value]) hasSession(id wire.SessionID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, isCurrent := r.current[id]
	_, isPrevious := r.previous[id]
	return isCurrent || isPrevious
}

// recordStart counts the start of playback if the response to request was the viewer's first segment.
func (s *startServer) recordStart(now time.Time, request *http.Request, ticket *auth.Ticket) {
	if file, _ := hlsformat.ParseFile(request.PathValue("rendition"), request.PathValue("file")); file.IsRenditionSegment() {
		s.measureStart(now, request, ticket)
	}
}

// measureStart counts a session's first start of playback, once the response to request has arrived.
func (s *startServer) measureStart(now time.Time, request *http.Request, ticket *auth.Ticket) {
	if request.Method == http.MethodHead {
		return
	}
	if _, isNew := s.started.addSession(now, ticket.Session, struct{}{}); !isNew {
		return
	}
	viewerhttp.MeasureStart(request, ticket.GetJoinTime(), func(startTime time.Duration) {
		change := qoe.Summary{Totals: qoe.Totals{ModelledStartCount: 1}}
		change.ObserveStart(startTime)
		s.server.joins.Add(time.Since(s.server.startTime), qoe.Key{Channel: ticket.Channel, Player: wire.PlayerHLS.String()}, &change)
	})
}
