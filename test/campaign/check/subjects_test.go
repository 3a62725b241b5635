package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/check"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

// denySession ends session with a denial at denialTime.
func denySession(session *record.Session, reason string, denialTime time.Duration) {
	session.Events = slices.DeleteFunc(session.Events, func(event record.Event) bool { return event.Time > denialTime })
	session.Events, session.End = append(session.Events, record.Event{Time: denialTime, Type: record.EventDenied, Detail: reason}), denialTime
}

// revokeViewer confirms a revocation at 10 s, and denies the viewer at denialTime.
func revokeViewer(run *record.Record, denialTime time.Duration) {
	run.Sessions[0].Subject = "fan"
	run.Revocations = []record.Revocation{{Interval: record.Interval{Start: 9 * time.Second, End: 10 * time.Second}, Subject: "fan", IsConfirmed: true}}
	denySession(run.Sessions[0], record.DenialRevoked, denialTime)
}

// addSecondSession starts one at 10 s, of the same subject, whose limit is one.
func addSecondSession(run *record.Record) *record.Session {
	run.MaxViewers, run.Sessions[0].Subject, run.Sessions[0].MaxSessions = 2, "fan", 1
	second := *run.Sessions[0]
	second.Start, second.Events = 10*time.Second, slices.Clone(second.Events[5:])
	run.Sessions = append(run.Sessions, &second)
	return &second
}

// logSession adds a record of two lines, with byteCount bytes in all. Each segment after the first has one byte.
func logSession(run *record.Record, byteCount int64) {
	run.Sessions[0].Subject, run.SessionLinesTime = "fan", time.Hour
	run.SessionLines = []record.SessionLine{
		{Message: record.SessionContinues, Subject: "fan", RecordID: "a", Sequence: 1, BytesSent: 5, IntervalBytesSent: 5},
		{Message: record.SessionEnded, Subject: "fan", RecordID: "a", Sequence: 2, BytesSent: byteCount, IntervalBytesSent: byteCount - 5},
	}
}

func TestChecksOfSubjects(t *testing.T) {
	listRevocations := func(subjects ...string) func(*record.Record) {
		return func(run *record.Record) {
			revokeViewer(run, 11*time.Second)
			run.RevocationLists = []record.RevocationList{{Time: 20 * time.Second, Subjects: subjects}}
		}
	}
	runRecordCases(t, []recordCase{
		{"revoked in time", func(run *record.Record) { revokeViewer(run, 15*time.Second) }, nil},
		{"revoked late", func(run *record.Record) { revokeViewer(run, 17*time.Second) }, []string{check.Revocation}},
		{"revoked late with a dead shield", func(run *record.Record) {
			revokeViewer(run, 17*time.Second)
			addFault(run, record.RoleShield, "shield-1")
		}, []string{check.Revocation}},
		{"revoked late on a restarted edge", func(run *record.Record) {
			revokeViewer(run, 17*time.Second)
			addFault(run, record.RoleEdge, "edge-1")
		}, nil},
		{"denied before the revocation", func(run *record.Record) { revokeViewer(run, 8*time.Second) }, []string{check.Revocation}},
		{"revoked without a denial", func(run *record.Record) {
			revokeViewer(run, 11*time.Second)
			session := run.Sessions[0]
			session.Transport, session.Events, session.End = record.TransportHLS, session.Events[:5], 30*time.Second
		}, []string{check.Progress, check.Revocation}},
		{"revocation listed", listRevocations("fan"), nil},
		{"revocation lost", listRevocations("other"), []string{check.RevocationList}},
		{"newer session denied", func(run *record.Record) {
			denySession(addSecondSession(run), record.DenialSessionLimit, 24*time.Second)
		}, nil},
		{"newer session denied late", func(run *record.Record) {
			denySession(addSecondSession(run), record.DenialSessionLimit, 27*time.Second)
		}, []string{check.SessionLimit}},
		{"older session denied", func(run *record.Record) {
			addSecondSession(run)
			denySession(run.Sessions[0], record.DenialSessionLimit, 20*time.Second)
		}, []string{check.SessionLimit}},
		{"only session denied", func(run *record.Record) { denySession(run.Sessions[0], record.DenialSessionLimit, 20*time.Second) }, []string{check.SessionLimit}},
		{"all bytes billed", func(run *record.Record) { logSession(run, segmentCount-1) }, nil},
		{"too few bytes billed", func(run *record.Record) { logSession(run, segmentCount-2) }, []string{check.Billing}},
		{"line repeated", func(run *record.Record) {
			logSession(run, segmentCount)
			run.SessionLines = append(run.SessionLines, run.SessionLines[1])
		}, nil},
		{"line lost", func(run *record.Record) {
			logSession(run, segmentCount)
			run.SessionLines = run.SessionLines[1:]
		}, []string{check.SessionLines}},
	})
}
