// Package sessionlimit reports an edge's sessions for counting, and ends those that exceed their subject's limit.
package sessionlimit

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/overlay"
	"github.com/bolero-sports/spillway/internal/protocol/sessioncount"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// maxUnlimitedRecordCount records of a subject without a limit are reported singly, and more as one.
	// A token that a whole audience shares would otherwise send every record to one steering node.
	maxUnlimitedRecordCount = 4
	// minRequestInterval bounds the request rate while verdicts keep ending the wait.
	minRequestInterval = 200 * time.Millisecond
)

// Ledger is the part of an admission.Ledger that a Reporter uses.
type Ledger interface {
	AppendSessionRecords(records []sessioncount.Record, now time.Duration, wallTime time.Time, includesUnlimited bool) []sessioncount.Record
	ApplyVerdicts(verdicts []sessioncount.Record) (forwarded []sessioncount.Record)
}

// Reporter keeps one request open to one steering node. The request carries the records, and its answer the verdicts.
// Set the exported fields, then call Run.
type Reporter struct {
	Client *overlay.Client
	Edge   wire.EdgeID
	Ledger Ledger
	// HandleEvictions follows each Ledger.ApplyVerdicts.
	HandleEvictions func()

	// outgoing holds the records and verdicts of the next request.
	outgoing []sessioncount.Record
	scratch  []sessioncount.Record
}

// Run reports until ctx is cancelled.
func (r *Reporter) Run(ctx context.Context) {
	defer r.Client.WaitForProbes()
	var reportTime, unlimitedReportTime time.Duration
	for ctx.Err() == nil {
		// The request may wait for a whole interval, so a report that is due within half of one goes now.
		now := time.Since(r.Client.Epoch)
		if horizon := now + sessioncount.ReportInterval/2; horizon >= reportTime {
			r.collectRecords(now, horizon >= unlimitedReportTime)
			if reportTime = now + sessioncount.ReportInterval; horizon >= unlimitedReportTime {
				unlimitedReportTime = now + sessioncount.UnlimitedReportInterval
			}
		}
		interval := sessioncount.ReportInterval
		message := sessioncount.Message{Edge: r.Edge, Records: r.outgoing[:min(len(r.outgoing), sessioncount.MaxRecordCount)]}
		r.outgoing = r.outgoing[:0]
		if membership := r.Client.Membership.Load(); membership.PositionCount > 0 {
			message.Position = membership.FindEdgePosition(r.Edge)
			if verdicts, err := r.Client.SendMessage(ctx, membership, message); err == nil {
				r.applyVerdicts(verdicts)
				interval = minRequestInterval
			}
		}
		_ = wait.SleepUntil(ctx, r.Client.Epoch.Add(now+interval))
	}
}

// collectRecords ends the excess among this edge's own sessions, which needs no other node, and adds the records to r.outgoing.
func (r *Reporter) collectRecords(now time.Duration, includesUnlimited bool) {
	r.scratch = r.Ledger.AppendSessionRecords(r.scratch[:0], now, time.Now(), includesUnlimited)
	slices.SortFunc(r.scratch, func(a, b sessioncount.Record) int { return strings.Compare(a.Subject, b.Subject) })
	var verdicts []sessioncount.Record
	for records := r.scratch; len(records) > 0; {
		count, hasLimit := 0, false
		for ; count < len(records) && records[count].Subject == records[0].Subject; count++ {
			records[count].Edge, hasLimit = r.Edge, hasLimit || records[count].Limit > 0
		}
		if group := records[:count]; hasLimit || count <= maxUnlimitedRecordCount {
			verdicts = append(verdicts, sessioncount.FindExcess(group)...)
			r.outgoing = append(r.outgoing, group...)
		} else {
			r.outgoing = append(r.outgoing, summarizeRecords(group))
		}
		records = records[count:]
	}
	r.applyVerdicts(verdicts)
}

func (r *Reporter) applyVerdicts(verdicts []sessioncount.Record) {
	if len(verdicts) > 0 {
		r.outgoing = append(r.outgoing, r.Ledger.ApplyVerdicts(verdicts)...)
		r.HandleEvictions()
	}
}

// summarizeRecords returns one record for the sessions of a subject on this edge. Its Session is the same in every report.
func summarizeRecords(records []sessioncount.Record) sessioncount.Record {
	summary := records[0]
	for _, record := range records {
		summary.StartTime, summary.ActivityTime = min(summary.StartTime, record.StartTime), max(summary.ActivityTime, record.ActivityTime)
	}
	summary.Session, summary.Count = wire.SessionID(summary.Edge), int32(sessioncount.CountConcurrent(records))
	return summary
}
