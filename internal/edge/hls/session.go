package hls

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

const (
	// wireOverheadFactor covers the TLS, TCP and IP headers of 1500-byte packets.
	wireOverheadFactor = 1.04
	// idleSegmentCount is how many target durations without a request end a
	// session. A player reloads its playlist once in each, even while paused.
	idleSegmentCount = 4
	// A session may fetch maxDownloadSpeed seconds of media per second, after a
	// burst of burstSegmentCount segments. That keeps a replay download or a shared
	// URL near its grant. ffmpeg opens a stream with up to 3 segments of every rendition.
	maxDownloadSpeed  = 1.25
	burstSegmentCount = 3 * media.MaxRenditionCount
	// A session may fetch metadataRequestCount playlists and initialization sections per target
	// duration, and twice that at once. A player reloads an unchanged playlist twice in that time.
	metadataRequestCount = 2 * media.MaxRenditionCount
)

// session is one ticket's admission. HTTP has no end of session, so it lasts until it is idle.
type session struct {
	channel     string
	admittedAt  time.Time
	idleTimeout time.Duration
	// mediaLimiter has one token per millisecond of media.
	mediaLimiter *rate.Limiter
	// metadataLimiter has one token per playlist or initialization section.
	metadataLimiter *rate.Limiter

	// sessionTable.mutex guards the remaining fields.
	reservation     admission.Reservation
	isReleased      bool
	lastRequestTime time.Time
	// demandedIndex is the rendition that the player would choose, and grantedIndex the highest that it may have.
	demandedIndex, grantedIndex int
}

// sessionTable keeps HLS viewers in the edge's ledger, whose viewer limit bounds it.
type sessionTable struct {
	ledger *admission.Ledger
	// pacer limits HLS viewers together to their part of the capacity. They all ask
	// for a segment at the same instant, and would otherwise silence the UDP viewers.
	pacer *pacing.Pacer

	mutex       sync.Mutex
	sessions    map[string]*session
	grantedRate float64
}

func newSessionTable(ledger *admission.Ledger) *sessionTable {
	return &sessionTable{ledger: ledger, pacer: pacing.NewPacer(ledger.GetLoad().Capacity), sessions: make(map[string]*session)}
}

// findSession returns the session of ticketText, or nil, and marks it as active.
func (t *sessionTable) findSession(ticketText string, now time.Time) *session {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := t.sessions[ticketText]
	if s != nil {
		s.lastRequestTime = now
	}
	return s
}

// admitSession returns nil if the edge is full. A concurrent request with the same ticket is admitted once.
func (t *sessionTable) admitSession(ticketText string, ticket *auth.Ticket, newest *media.Entry, isReplay bool, now time.Time) (s *session, isNew bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if s := t.sessions[ticketText]; s != nil {
		return s, false
	}
	reservation, ok := t.ledger.Admit(admission.Request{
		Floor: getWireRate(&newest.Renditions[0]), Demand: float64(ticket.Demand), Replay: isReplay,
	})
	if !ok {
		return nil, false
	}
	s = &session{
		channel: ticket.Channel, admittedAt: now, idleTimeout: idleSegmentCount * newest.TargetDuration,
		mediaLimiter:    rate.NewLimiter(maxDownloadSpeed*1000, int(burstSegmentCount*newest.TargetDuration.Milliseconds())),
		metadataLimiter: rate.NewLimiter(rate.Every(newest.TargetDuration/metadataRequestCount), 2*metadataRequestCount),
		reservation:     reservation, lastRequestTime: now, demandedIndex: -1,
	}
	t.sessions[ticketText] = s
	t.addGrantedRate(reservation.GetGrant())
	return s, true
}

// recordDemand notes a request for renditionIndex. A request at or above the
// grant may be a player that obeys it, so it does not lower the demand.
func (t *sessionTable) recordDemand(s *session, renditionIndex int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if renditionIndex < s.grantedIndex || renditionIndex > s.demandedIndex {
		s.demandedIndex = renditionIndex
	}
}

// renewGrant returns the highest rendition of entry that s may have, and whether that is below its demand.
func (t *sessionTable) renewGrant(s *session, entry *media.Entry) (grantedIndex int, isLimited bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if s.isReleased || s.demandedIndex < 0 {
		return 0, s.isReleased
	}
	wireRates := make([]float64, 0, media.MaxRenditionCount)
	for index := range clampRenditionIndex(entry, s.demandedIndex) + 1 {
		wireRates = append(wireRates, getWireRate(&entry.Renditions[index]))
	}
	previousGrant := s.reservation.GetGrant()
	s.grantedIndex = t.ledger.Grant(&s.reservation, wireRates)
	t.addGrantedRate(s.reservation.GetGrant() - previousGrant)
	return s.grantedIndex, s.grantedIndex < len(wireRates)-1
}

func (t *sessionTable) releaseIdleSessions(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for ticketText, s := range t.sessions {
		if now.Sub(s.lastRequestTime) > s.idleTimeout {
			t.releaseSession(ticketText)
		}
	}
}

func (t *sessionTable) releaseNewestSessions(fraction float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	newestFirst := slices.SortedFunc(maps.Keys(t.sessions), func(a, b string) int {
		return t.sessions[b].admittedAt.Compare(t.sessions[a].admittedAt)
	})
	for _, ticketText := range newestFirst[:int(math.Ceil(fraction*float64(len(newestFirst))))] {
		t.releaseSession(ticketText)
	}
}

func (t *sessionTable) releaseSession(ticketText string) {
	s := t.sessions[ticketText]
	delete(t.sessions, ticketText)
	s.isReleased = true
	t.ledger.Release(&s.reservation)
	t.addGrantedRate(-s.reservation.GetGrant())
}

func (t *sessionTable) addGrantedRate(difference float64) {
	t.grantedRate += difference
	if load := t.ledger.GetLoad(); t.grantedRate > 0 {
		t.pacer.SetCapacity(load.Capacity * t.grantedRate / max(load.Granted, t.grantedRate))
	}
}

func (t *sessionTable) countSessions() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.sessions)
}

// getWireRate returns a whole number, so that sums of rates are exact.
func getWireRate(rendition *media.Rendition) float64 {
	return math.Ceil(float64(rendition.Bitrate) * wireOverheadFactor)
}
