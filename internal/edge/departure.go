package edge

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/delivery"
	"github.com/bolero-sports/spillway/internal/edge/departure"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// DrainPath starts a drain with POST and an optional deadline parameter, and ends it with DELETE.
	DrainPath         = "/v1/drain"
	drainPollInterval = 20 * time.Millisecond
)

// readinessErrorsByCause holds the causes that node.ErrNotServing does not describe.
var readinessErrorsByCause = map[departure.Cause]error{
	departure.CauseIsolated: errors.New("the edge has no current timeline from a shield"),
	departure.CauseSlow:     errors.New("the edge receives segments from its shields too slowly"),
}

// lockedPolicy shares the departure.Policy among the supervisor, the reporter and the drain handlers.
type lockedPolicy struct {
	mutex    sync.Mutex
	policy   departure.Policy
	handover departure.Handover
	// isExiting is set by the drain before the exit, whose deadline is final.
	isExiting bool
	// cutOffCount counts the sessions that the deadline of a drain has ended.
	cutOffCount atomic.Int64
}

func (l *lockedPolicy) isDraining() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.policy.IsDraining()
}

func (s *server) hasSlowFetches(now time.Time) bool {
	return s.relay.HasSlowFetches(now) || s.shared.Clock.IsStarved(now.Sub(s.shared.Epoch))
}

func (s *server) handleReportReply(report *loadreport.Report, reply loadreport.Reply) {
	now := time.Now()
	if reply.HasCDNFailed {
		reply.FailedCDNs = append(reply.FailedCDNs, overflow.PathwayID)
	}
	s.https.handler.SetFailedCDNs(reply.FailedCDNs...)
	s.departure.mutex.Lock()
	s.departure.policy.HandleReply(now, report, reply)
	s.departure.policy.RequestMoves(now, &reply.Moves, s.shared.Ledger)
	s.departure.mutex.Unlock()
	s.updateDeparture(now)
}

// updateDeparture applies the policy's decision to readiness, steering and viewers.
func (s *server) updateDeparture(now time.Time) {
	s.departure.mutex.Lock()
	defer s.departure.mutex.Unlock()
	timeline := s.relay.GetStatus()
	if timeline.IsStale(now) {
		s.https.staleTime.Store(&now)
	}
	s.shared.IsTimelineStale.Store(timeline.IsStale(now))
	confirmedTime := timeline.ConfirmedTime
	decision := s.departure.policy.Update(now, departure.Health{
		HeartbeatAge: now.Sub(confirmedTime), HasSlowFetches: s.hasSlowFetches(now), Transfers: s.relay.ListTransfers(now),
	})
	isLeaving := decision.Cause != departure.CauseNone
	s.env.SetReadinessCheck(func() error { return readinessErrorsByCause[decision.Cause] })
	s.env.SetReady(!isLeaving && !confirmedTime.IsZero())
	// In this order, no HLS viewer is asked to move at the start or the end of a handover.
	s.shared.IsLeaving.CompareAndSwap(true, isLeaving)
	s.updateHandover(now, decision.ShouldEvict)
	s.shared.IsLeaving.Store(isLeaving)
	// This is no departure.Cause, because only a ready edge takes its address back.
	if isFenced := s.env.CheckServiceAddress() != nil; s.shared.IsFenced.Swap(isFenced) != isFenced {
		postCall(s.workers, (*delivery.Engine).BroadcastStatus)
	}
	if decision.HasChanged && !confirmedTime.IsZero() {
		s.env.Logger.Info("availability changed", "leaving", isLeaving, "cause", decision.Cause)
		postCall(s.workers, (*delivery.Engine).BroadcastStatus)
	}
	if decision.ShouldReport {
		s.requestReport()
	}
	if decision.ShouldEvict {
		s.departure.cutOffCount.Add(int64(s.shared.Ledger.EvictMovable(wire.RefusalUnavailable)))
		postCall(s.workers, (*delivery.Engine).EndEvictedSessions)
	}
}

// updateHandover requires s.departure.mutex. In a routed network, one successor would get all viewers.
func (s *server) updateHandover(now time.Time, isPastDeadline bool) {
	status := s.env.GetAddressStatus()
	if status == nil || s.env.GetConfig().Takeover.IsRouted || s.https.isRestarting.Load() {
		return
	}
	hasMoved := status.Holder != "" && status.Holder != s.env.Name
	hasRoom := status.SuccessorHeadroom == nil || *status.SuccessorHeadroom >= s.shared.Ledger.GetLoad().TransportViewerCounts[admission.TransportHLS]
	isDraining := s.departure.policy.IsDraining()
	isActive, releasesAddress := s.departure.handover.Update(now, isDraining, status.HasSuccessor && hasRoom || hasMoved)
	s.https.isHandingOver.Store(isActive)
	keepsShares := isDraining && departure.KeepsShares(isActive, hasRoom, isPastDeadline)
	if s.env.SetHandover(isDraining, keepsShares, releasesAddress); releasesAddress && hasMoved {
		s.https.handler.CompleteHandover()
	}
}

// setDrainDeadline starts a drain, or ends it if deadline is zero. After a call with isExiting, it changes nothing and returns false.
func (s *server) setDrainDeadline(deadline time.Time, isExiting bool) bool {
	s.departure.mutex.Lock()
	canChange := !s.departure.isExiting
	if canChange {
		s.departure.policy.SetDrainDeadline(deadline)
		s.departure.isExiting = isExiting
	}
	s.departure.mutex.Unlock()
	s.updateDeparture(time.Now())
	return canChange
}

func (s *server) serveDrainChange(writer http.ResponseWriter, deadline time.Time) {
	if !s.setDrainDeadline(deadline, false) {
		http.Error(writer, "the edge is stopping, so its drain cannot be changed or cancelled", http.StatusConflict)
	}
}

// drainBeforeExit returns when the last viewer has left, or after the drain timeout.
func (s *server) drainBeforeExit(ctx context.Context) {
	deadline := time.Now().Add(s.shared.Settings.Load().DrainTimeout)
	s.setDrainDeadline(deadline, true)
	s.https.handler.AnnounceExit(deadline)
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
		if s.shared.Ledger.GetLoad().ViewerCount == 0 && !s.https.handler.HasManifestViewers() && s.https.handler.CountPinnedViewers() == 0 {
			s.requestReport() // It tells operators that no viewer was cut off.
			<-ticker.C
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
		s.serveDrainChange(writer, time.Now().Add(timeout))
	}), pki.RoleAdmin)
	s.env.Handle("DELETE "+DrainPath, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		s.serveDrainChange(writer, time.Time{})
	}), pki.RoleAdmin)
}
