package delivery

import (
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/edge/congestion"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

// Shared is the state that all engines of one edge have in common. It is safe for concurrent use.
type Shared struct {
	EdgeID  wire.EdgeID
	Catalog Catalog
	Ledger  *admission.Ledger
	Pacer   *pacing.Pacer
	// Epoch is the wall-clock time at which the engines' clock reads 0. Tickets issued before it may have been used.
	Epoch time.Time
	// RefreshWallTime, if not nil, applies the corrections of the wall clock since Epoch to a time that is computed from it.
	RefreshWallTime func(time.Time) time.Time
	// ObserveJoin receives the estimated time from a viewer's join request to its first complete segment.
	ObserveJoin func(time.Duration)
	// SetOwner, if not nil, receives each address at which a session is served, with the session's subject.
	SetOwner func(address netip.AddrPort, subject string)
	// CheckAddress, if not nil, returns why the edge must not send channel to address, or 0.
	CheckAddress func(channel string, address netip.Addr) wire.RefusalReason
	// PrepareAdmission, if not nil, is called before a viewer enters Ledger, once its channel has a timeline.
	PrepareAdmission func()

	Tickets  atomic.Pointer[auth.TicketCipher]
	Settings atomic.Pointer[config.EdgeSettings]
	// IsLeaving makes engines refuse new viewers and ask the attached ones to move.
	IsLeaving atomic.Bool
	// IsFenced asks them to move too. The edge then lacks its service address, and a successor may be dropping their datagrams.
	IsFenced atomic.Bool
	// IsTimelineStale is set while the edge misses the origin's heartbeats.
	IsTimelineStale atomic.Bool
	// IsBehind is set while work queues for the CPU.
	IsBehind atomic.Bool
	Clock    admission.Clock
	// utilization holds the bits of a float64.
	utilization atomic.Uint64

	Networks congestion.NetworkTable
	Counters Counters
	Audience audience.Collector
}

func (s *Shared) openAdmission(request admission.Request) *admission.Session {
	if s.PrepareAdmission != nil {
		s.PrepareAdmission()
	}
	return s.Ledger.Open(request)
}

// Counters are cumulative since the edge started.
type Counters struct {
	// SentBytes counts IP bytes of every kind, and RepairBytes the repair symbols among them.
	SentBytes, RepairBytes atomic.Uint64
	// Arrivals counts distinct sessions with a valid ticket, admitted or not.
	Arrivals atomic.Uint64
	// Joins and Resumes count admissions of viewers without and with an earlier edge.
	Joins, Resumes atomic.Uint64
	// Refusals is indexed by wire.RefusalReason.
	Refusals           [wire.MaxRefusalReason + 1]atomic.Uint64
	Challenges         atomic.Uint64
	InvalidDatagrams   atomic.Uint64
	CompletedTransfers atomic.Uint64
	AbandonedTransfers atomic.Uint64
	CorruptTransfers   atomic.Uint64
	// IgnoredRequests counts the probes and attach requests that an overloaded engine did not answer.
	IgnoredRequests atomic.Uint64
	// SkippedSegments counts segments that viewers jumped over.
	SkippedSegments atomic.Uint64
}

// getWallTime converts a time of the engines' clock.
func (s *Shared) getWallTime(now time.Duration) time.Time {
	if s.RefreshWallTime == nil {
		return s.Epoch.Add(now)
	}
	return s.RefreshWallTime(s.Epoch.Add(now))
}
