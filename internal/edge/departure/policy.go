// Package departure decides when viewers leave an edge: all of them while the edge drains, lacks the stream or
// fetches slowly, and some of them when another edge would serve them better. It has no I/O and no clock.
//
// The edge supplies its own measurements, and steering the comparison with other edges. A transport only
// passes the result on, and a viewer keeps its session until another edge has admitted it.
package departure

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

// Cause says why all viewers must leave the edge.
type Cause string

// The values appear in the log.
const (
	CauseNone     Cause = "none"
	CauseDraining Cause = "draining"
	CauseIsolated Cause = "isolated"
	CauseSlow     Cause = "slow"
)

const (
	// extraReportInterval is the least time between the reports that ask steering whether other nodes are ahead.
	extraReportInterval = 150 * time.Millisecond
	// isolationReplyTimeout is how long a reply about missed heartbeats counts.
	isolationReplyTimeout = time.Second
	// An edge whose updates are over maxUpdateInterval apart has not run. It then gets
	// resumeDelay to read the heartbeats in its sockets, or a reply, as it does without a pause.
	maxUpdateInterval, resumeDelay = 2 * admission.ObservationInterval, loadreport.IsolationAge - loadreport.OverdueAge
	// slownessReplyTimeout outlasts the delay of reports on a lossy link.
	slownessReplyTimeout = 2 * loadreport.Interval
)

// Health is what the edge measures of its own upstream path.
type Health struct {
	HeartbeatAge   time.Duration
	HasSlowFetches bool
	Transfers      []loadreport.Transfer
}

// Decision is the result of Policy.Update.
type Decision struct {
	Cause Cause
	// HasChanged is set if Cause differs from that of the previous Update.
	HasChanged bool
	// ShouldReport asks for a load report ahead of its interval.
	ShouldReport bool
	// ShouldEvict is set once the deadline of a drain has passed.
	ShouldEvict bool
}

// Policy is the state of one edge. The zero value is ready for use. It is not safe for concurrent use.
type Policy struct {
	// drainDeadline is zero unless the edge drains.
	drainDeadline time.Time
	// replyTime is the last reply to a report of missed heartbeats. behindTime and slowerTime
	// are the last replies that other nodes are ahead, to such a report and to one of slow fetches.
	replyTime, behindTime, slowerTime time.Time

	// updateTime is that of the latest Update, and resumeTime that of the first after the latest pause.
	updateTime, resumeTime time.Time

	cause           Cause
	extraReportTime time.Time
	// reportedTransfers is from the latest report, which was requested or answered at reportTime.
	reportedTransfers []loadreport.Transfer
	reportTime        time.Time

	// overloadStartTime is zero unless the demand calls for moves. nextMoveTime is when the next offer is used.
	overloadStartTime, nextMoveTime time.Time
	// expectedDemand, in bit/s, is what remains once the viewers that were last asked have left.
	expectedDemand float64
}

// SetDrainDeadline starts a drain, or ends it if deadline is zero.
func (p *Policy) SetDrainDeadline(deadline time.Time) { p.drainDeadline = deadline }

// IsDraining reports whether a drain is in progress.
func (p *Policy) IsDraining() bool { return !p.drainDeadline.IsZero() }

// HandleReply records one steering node's reply to report.
func (p *Policy) HandleReply(now time.Time, report *loadreport.Report, reply loadreport.Reply) {
	p.reportTime, p.reportedTransfers = now, report.Transfers
	if report.HeartbeatAge >= loadreport.OverdueAge {
		p.replyTime = now
		if reply.PeersAhead {
			p.behindTime = now
		}
	}
	if report.HasSlowFetches && reply.PeersAhead && reply.ArePeersFaster {
		p.slowerTime = now
	}
}

// Update decides whether all viewers must leave. Call it several times a second, and after each reply.
func (p *Policy) Update(now time.Time, health Health) Decision {
	if !p.updateTime.IsZero() && now.Sub(p.updateTime) > maxUpdateInterval && now.Sub(p.resumeTime) > loadreport.Interval {
		p.resumeTime = now
	}
	p.updateTime = now
	decision := Decision{Cause: p.findCause(now, health), ShouldEvict: p.IsDraining() && now.After(p.drainDeadline)}
	decision.HasChanged = decision.Cause != p.cause
	isImpaired := health.HeartbeatAge >= loadreport.OverdueAge || health.HasSlowFetches || p.hasUnreportedDelay(now, health.Transfers)
	decision.ShouldReport = decision.HasChanged || isImpaired && now.Sub(p.extraReportTime) >= extraReportInterval
	if decision.ShouldReport {
		p.extraReportTime, p.reportTime, p.reportedTransfers = now, now, health.Transfers
	}
	p.cause = decision.Cause
	return decision
}

// hasUnreportedDelay reports whether steering could take this edge for faster than a slow one only because it lacks one of transfers.
func (p *Policy) hasUnreportedDelay(now time.Time, transfers []loadreport.Transfer) bool {
	elapsed := now.Sub(p.reportTime)
	return slices.ContainsFunc(transfers, func(transfer loadreport.Transfer) bool {
		return transfer.Age < loadreport.Interval && transfer.Duration >= loadreport.SlowTransferDuration/loadreport.MinSpeedup &&
			transfer.Duration > extraReportInterval+loadreport.FindLongestTransfer(p.reportedTransfers, transfer.Shield, loadreport.ComparisonWindow-elapsed)
	})
}

func (p *Policy) findCause(now time.Time, health Health) Cause {
	// An edge that reaches neither a shield nor steering must assume that the fault is its own.
	isBehind := now.Sub(p.behindTime) < isolationReplyTimeout || now.Sub(p.replyTime) > isolationReplyTimeout
	switch {
	case p.IsDraining():
		return CauseDraining
	case health.HeartbeatAge >= loadreport.IsolationAge && isBehind && (p.cause == CauseIsolated || now.Sub(p.resumeTime) >= resumeDelay):
		return CauseIsolated
	case health.HasSlowFetches && now.Sub(p.slowerTime) < slownessReplyTimeout:
		// Overloaded shields make every edge slow, so without a reply the viewers stay.
		return CauseSlow
	}
	return CauseNone
}
