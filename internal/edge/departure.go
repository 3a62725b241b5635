package edge

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// DrainPath starts a drain with POST and an optional deadline parameter, and ends it with DELETE.
	DrainPath = "/v1/drain"
	// isolationAge is the heartbeat age from which viewers may be moved. It is above a change of shield or of origin leader.
	isolationAge = 1200 * time.Millisecond
	// staleReportInterval is the time between the extra reports that ask steering whether other edges are ahead.
	staleReportInterval = 500 * time.Millisecond
	// peersAheadLifetime outlasts the delay of those reports on a lossy link.
	peersAheadLifetime = 2 * loadreport.Interval
	drainPollInterval  = 20 * time.Millisecond
)

// departure decides whether the edge's viewers should move: during a drain, when the edge
// has lost the timeline and others may not have, or when its fetches are slow and those of others are not.
type departure struct {
	mutex sync.Mutex
	// drainDeadline is zero unless the edge drains.
	drainDeadline time.Time
	// lateEverywhereTime is when steering last answered that no other edge is ahead.
	lateEverywhereTime time.Time
	// peersAheadTime is when steering last answered that other edges are ahead.
	peersAheadTime  time.Time
	staleReportTime time.Time
}

func (d *departure) isDraining() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !d.drainDeadline.IsZero()
}

func (s *server) handleReportReply(reply loadreport.Reply) {
	s.departure.mutex.Lock()
	defer s.departure.mutex.Unlock()
	now := time.Now()
	if reply.PeersAhead {
		s.departure.lateEverywhereTime, s.departure.peersAheadTime = time.Time{}, now
	} else if s.relay.GetStatus().IsStale(now) {
		s.departure.lateEverywhereTime = now
	}
}

// updateDeparture applies the drain state, the timeline's age and the speed of fetches to readiness, steering and viewers.
func (s *server) updateDeparture(now time.Time) {
	d, timeline, hasSlowFetches := &s.departure, s.relay.GetStatus(), s.relay.HasSlowFetches(now)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isDraining := !d.drainDeadline.IsZero()
	// An edge that reaches neither a shield nor steering must assume that the fault is its own.
	isIsolated := now.Sub(timeline.ConfirmedTime) > isolationAge && now.Sub(d.lateEverywhereTime) > loadreport.Interval
	// Overloaded shields make every edge slow, so this needs steering's answer.
	isSlow := hasSlowFetches && now.Sub(d.peersAheadTime) < peersAheadLifetime
	isLeaving := isDraining || isIsolated || isSlow
	s.env.SetReady(!isLeaving && !timeline.ConfirmedTime.IsZero())

	hasChanged := s.shared.IsLeaving.Swap(isLeaving) != isLeaving
	if hasChanged && !timeline.ConfirmedTime.IsZero() {
		s.env.Logger.Info("availability changed", "draining", isDraining, "isolated", isIsolated, "slow", isSlow)
		postRequest(s.workers, func(requests *workerRequests) { requests.shouldBroadcast = true })
	}
	if hasChanged || (timeline.IsStale(now) || hasSlowFetches) && now.Sub(d.staleReportTime) >= staleReportInterval {
		d.staleReportTime = now
		select {
		case s.reportTrigger <- struct{}{}:
		default:
		}
	}
	if isDraining && now.After(d.drainDeadline) {
		s.shedViewers(1, wire.RefusalUnavailable)
	}
}

// setDrainDeadline starts a drain, or ends it if deadline is zero.
func (s *server) setDrainDeadline(deadline time.Time) {
	s.departure.mutex.Lock()
	s.departure.drainDeadline = deadline
	s.departure.mutex.Unlock()
	s.updateDeparture(time.Now())
}

// drainBeforeExit returns when the last viewer has left, or after the drain timeout.
func (s *server) drainBeforeExit(ctx context.Context) {
	deadline := time.Now().Add(s.shared.Settings.Load().DrainTimeout)
	s.setDrainDeadline(deadline)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	ticker := time.NewTicker(drainPollInterval)
	defer ticker.Stop()
	// The first tick comes before the first check, which lets the report of the drain leave.
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if s.shared.Ledger.GetLoad().ViewerCount == 0 && !s.https.handler.HasManifestViewers() {
			return
		}
	}
}

func (s *server) registerDrainHandlers() {
	s.env.Handle("POST "+DrainPath, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		timeout := s.shared.Settings.Load().DrainTimeout
		if text := request.URL.Query().Get("deadline"); text != "" {
			var err error
			if timeout, err = units.ParseDuration(text); err != nil || timeout < 0 {
				http.Error(writer, fmt.Sprintf("deadline must be a duration such as 30s, got %q", text), http.StatusBadRequest)
				return
			}
		}
		s.setDrainDeadline(time.Now().Add(timeout))
	}), pki.RoleAdmin)
	s.env.Handle("DELETE "+DrainPath, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		s.setDrainDeadline(time.Time{})
	}), pki.RoleAdmin)
}
