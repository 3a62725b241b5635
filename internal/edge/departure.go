package edge

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/loadreport"
	"github.com/bolero-sports/spillway/internal/pki"
	"github.com/bolero-sports/spillway/internal/units"
	"github.com/bolero-sports/spillway/internal/wire"
)

const (
	// DrainPath starts a drain with POST and an optional deadline parameter, and ends it with DELETE.
	DrainPath = "/v1/drain"
	// isolationAge is the heartbeat age from which viewers may be moved. It is above a change of shield or of origin leader.
	isolationAge = 1200 * time.Millisecond
	// staleReportInterval is the time between the extra reports that ask steering whether other edges are ahead.
	staleReportInterval = 500 * time.Millisecond
	drainPollInterval   = 20 * time.Millisecond
)

// departure decides whether the edge's viewers should move: during a drain, or
// when the edge has lost the timeline and others may not have.
type departure struct {
	mutex sync.Mutex
	// drainDeadline is zero unless the edge drains.
	drainDeadline time.Time
	// lateEverywhereTime is when steering last answered that no other edge is ahead.
	lateEverywhereTime time.Time
	staleReportTime    time.Time
}

func (d *departure) isDraining() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !d.drainDeadline.IsZero()
}

func (s *server) handleReportReply(reply loadreport.Reply) {
	s.departure.mutex.Lock()
	defer s.departure.mutex.Unlock()
	if reply.PeersAhead {
		s.departure.lateEverywhereTime = time.Time{}
	} else if now := time.Now(); s.relay.GetStatus().IsStale(now) {
		s.departure.lateEverywhereTime = now
	}
}

// updateDeparture applies the drain state and the timeline's age to readiness, steering and viewers.
func (s *server) updateDeparture(now time.Time) {
	d, timeline := &s.departure, s.relay.GetStatus()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isDraining := !d.drainDeadline.IsZero()
	// An edge that reaches neither a shield nor steering must assume that the fault is its own.
	isIsolated := now.Sub(timeline.ConfirmedTime) > isolationAge && now.Sub(d.lateEverywhereTime) > loadreport.Interval
	isLeaving := isDraining || isIsolated
	s.env.SetReady(!isLeaving && !timeline.ConfirmedTime.IsZero())

	hasChanged := s.shared.IsLeaving.Swap(isLeaving) != isLeaving
	if hasChanged && !timeline.ConfirmedTime.IsZero() {
		s.env.Logger.Info("availability changed", "draining", isDraining, "isolated", isIsolated)
		postRequest(s.workers, func(requests *workerRequests) { requests.shouldBroadcast = true })
	}
	if hasChanged || timeline.IsStale(now) && now.Sub(d.staleReportTime) >= staleReportInterval {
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
		if s.shared.Ledger.GetLoad().ViewerCount == 0 {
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
