// Package sessioncount defines how the fleet counts each subject's concurrent sessions, without I/O.
//
// An edge reports the interval in which each session has taken segments. Only overlapping intervals count together,
// so a session that its viewer has left never does, and any subset of the records gives a lower bound.
// Lost, late and misrouted records therefore end no session. See journal/session-limit.md.
package sessioncount

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// MinOverlap is how long sessions must take segments together to be concurrent. A change of edge, transport or channel takes less.
	MinOverlap = 5 * time.Second
	// ReportInterval separates an edge's reports of a session with a limit.
	ReportInterval = 2 * time.Second
	// UnlimitedReportInterval applies to the other sessions, which matter only for the operators' list.
	UnlimitedReportInterval = 3 * ReportInterval
	// RecordLifetime is how long a record counts without another report.
	RecordLifetime = UnlimitedReportInterval + 2*ReportInterval
	// MaxSeniority covers the 15 s until a verdict, and as long a stall of the stream. It bounds what the holder of an old ticket gains.
	MaxSeniority = 30 * time.Second
	// edgesPerSession count as one session if they serve one ticket, because an HLS player can alternate between its pathways.
	edgesPerSession = wire.MaxCandidateCount
)

// Record describes a session on one edge, or is the verdict that ends it.
type Record struct {
	Subject string
	Session wire.SessionID
	Edge    wire.EdgeID
	// Limit is the "max_sessions" of the session's token, or 0.
	Limit int32
	// Count is 1, or the number of sessions without a Limit for which the record stands. It is 0 in a verdict.
	Count int32
	// The viewer has taken segments from StartTime or earlier to ActivityTime or later, on the clock of the node that holds the record.
	StartTime, ActivityTime time.Duration
	// Seniority is how long before StartTime the viewer had joined, up to MaxSeniority. A move or a stall begins a new interval,
	// which alone would make a viewer newer than one that joined after it. Seniority orders sessions, and proves no overlap.
	Seniority time.Duration
}

func (r *Record) getJoinTime() time.Duration { return r.StartTime - r.Seniority }

// IsVerdict reports whether r tells its Edge to end the session.
func (r *Record) IsVerdict() bool { return r.Count == 0 }

// NewVerdict returns the verdict that ends the session of r on edge.
func (r *Record) NewVerdict(edge wire.EdgeID) Record {
	return Record{Subject: r.Subject, Session: r.Session, Edge: edge}
}

// session is the union of the records of one ticket, up to a pause in which another session could have counted.
type session struct {
	Record
	parts []Record
}

// listSessions returns the sessions that have lasted for over MinOverlap, oldest first. It reorders records.
func listSessions(records []Record) []session {
	slices.SortFunc(records, func(a, b Record) int {
		return cmp.Or(cmp.Compare(a.Session, b.Session), cmp.Compare(a.StartTime, b.StartTime))
	})
	sessions := make([]session, 0, len(records))
	for len(records) > 0 {
		union, count := records[0], 1
		for ; count < min(len(records), edgesPerSession) && records[count].Session == union.Session && records[count].StartTime <= union.ActivityTime+MinOverlap; count++ {
			if records[count].ActivityTime > union.ActivityTime { // A renewal can have changed the limit.
				union.Limit = records[count].Limit
			}
			union.ActivityTime, union.Count = max(union.ActivityTime, records[count].ActivityTime), max(union.Count, records[count].Count)
			union.Seniority = max(union.Seniority, union.StartTime-records[count].getJoinTime())
		}
		if union.ActivityTime-union.StartTime > MinOverlap {
			sessions = append(sessions, session{union, records[:count]})
		}
		records = records[count:]
	}
	slices.SortFunc(sessions, func(a, b session) int {
		return cmp.Or(cmp.Compare(a.StartTime, b.StartTime), cmp.Compare(a.Session, b.Session))
	})
	return sessions
}

// visitSessions calls findExcess for each session, by StartTime, with the number of earlier sessions that are concurrent with it.
// findExcess returns nil, or s or one of those sessions, which then no longer counts.
func visitSessions(records []Record, findExcess func(s *session, concurrentCount int) *session) {
	sessions := listSessions(records)
	byEnd := make([]*session, len(sessions))
	for index := range sessions {
		byEnd[index] = &sessions[index]
	}
	slices.SortFunc(byEnd, func(a, b *session) int { return cmp.Compare(a.ActivityTime, b.ActivityTime) })
	concurrentCount := 0
	for index := range sessions {
		s := &sessions[index]
		// This stops at s, or earlier, and passes only earlier sessions, because each has lasted for over MinOverlap.
		for ; !byEnd[0].overlapsStart(s); byEnd = byEnd[1:] {
			concurrentCount -= int(byEnd[0].Count)
		}
		excess := findExcess(s, concurrentCount)
		if concurrentCount += int(s.Count); excess != nil {
			concurrentCount, excess.Count = concurrentCount-int(excess.Count), 0
		}
	}
}

// overlapsStart reports whether s is concurrent with a session that has a later StartTime.
func (s *session) overlapsStart(later *session) bool {
	return s.ActivityTime > later.StartTime+MinOverlap
}

// FindExcess returns verdicts for the sessions that joined last among those that were concurrent beyond their Limit.
// It reorders records, which are of one subject.
func FindExcess(records []Record) (verdicts []Record) {
	if !slices.ContainsFunc(records, func(r Record) bool { return r.Limit > 0 && len(records) > 1 }) {
		return nil
	}
	// allowed holds the sessions with a Limit that have no verdict, in the order of their joins.
	var allowed []*session
	visitSessions(records, func(s *session, concurrentCount int) *session {
		if s.Limit == 0 {
			return nil
		}
		index := sort.Search(len(allowed), func(index int) bool { return allowed[index].getJoinTime() > s.getJoinTime() })
		if allowed = slices.Insert(allowed, index, s); concurrentCount < int(s.Limit) {
			return nil
		}
		// This stops at s, or earlier.
		for index = len(allowed) - 1; !allowed[index].overlapsStart(s) || concurrentCount < int(allowed[index].Limit); {
			index--
		}
		excess := allowed[index]
		allowed = slices.Delete(allowed, index, index+1)
		for _, part := range excess.parts {
			verdicts = append(verdicts, part.NewVerdict(part.Edge))
		}
		return excess
	})
	return verdicts
}

// CountConcurrent returns the most sessions that were concurrent at one time. It reorders records, which are of one subject.
func CountConcurrent(records []Record) (maxCount int) {
	visitSessions(records, func(s *session, concurrentCount int) *session {
		maxCount = max(maxCount, concurrentCount+int(s.Count))
		return nil
	})
	return maxCount
}
