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

// maxRecentSessionCount is above the joins that startByteRate allows in startLifetime with segments of 25 kB.
const maxRecentSessionCount = 1 << 17

// recentSessions remembers sessions for at least startLifetime, in two generations.
type recentSessions struct {
	mutex             sync.Mutex
	current, previous map[wire.SessionID]bool
	rotationTime      time.Time
}

// addSession reports whether id is new and has been added.
func (r *recentSessions) addSession(now time.Time, id wire.SessionID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.After(r.rotationTime) {
		r.current, r.previous, r.rotationTime = map[wire.SessionID]bool{}, r.current, now.Add(startLifetime)
	}
	if r.current[id] || r.previous[id] || len(r.current) >= maxRecentSessionCount {
		return false
	}
	r.current[id] = true
	return true
}

// recordStart counts the start of playback if the response to request was the viewer's first segment.
func (s *startServer) recordStart(now time.Time, request *http.Request, ticket *auth.Ticket) {
	if file, _ := hlsformat.ParseFile(request.PathValue("rendition"), request.PathValue("file")); file.IsRenditionSegment() {
		s.measureStart(now, request, ticket)
	}
}

// measureStart counts a session's first start of playback, once the response to request has arrived.
func (s *startServer) measureStart(now time.Time, request *http.Request, ticket *auth.Ticket) {
	if request.Method == http.MethodHead || !s.started.addSession(now, ticket.Session) {
		return
	}
	viewerhttp.MeasureStart(request, ticket.GetJoinTime(), func(startTime time.Duration) {
		change := qoe.Summary{Totals: qoe.Totals{ModelledStartCount: 1}}
		change.ObserveStart(startTime)
		s.server.joins.Add(time.Since(s.server.startTime), qoe.Key{Channel: ticket.Channel, Player: wire.PlayerHLS.String()}, &change)
	})
}
