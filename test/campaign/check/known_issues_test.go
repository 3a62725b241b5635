package check_test

import (
	"errors"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/test/campaign/check"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

// Each record breaks a promise.
func TestChecksReportEveryBrokenPromise(t *testing.T) {
	showPage := showPicture(func(time.Duration) time.Duration { return time.Second })
	killOtherEdge := func(run *record.Record) { addFault(run, record.RoleEdge, "edge-3") }
	for name, modify := range map[string]func(*record.Record){
		// The viewer is frozen for 9 s while segments are saved, and never jumps.
		"campaign-excuses-frozen-viewer": func(run *record.Record) {
			addFault(run, record.RolePublisher, "publisher-1")
			session := run.Sessions[0]
			session.Events, session.End = session.Events[:5], 20*time.Second
			for now := 11 * time.Second; now < session.End; now += 4 * time.Second {
				session.Events = append(session.Events, record.Event{Time: now, Type: record.EventLate, Edge: "edge-1"})
			}
		},
		"campaign-excuses-lossy-bystander": applyAll(killOtherEdge, moveViewer, editSession(func(session *record.Session) { session.IsLossy = true })),
		"campaign-allows-excess-egress": func(run *record.Record) {
			addEgress(run, 1.02)
			run.EgressSamples["edge-1"] = run.EgressSamples["edge-1"][:3]
		},
		"campaign-excuses-page-bystander": applyAll(showPage, killOtherEdge, moveViewer),
		"campaign-takes-80-percent-as-full": func(run *record.Record) {
			rebalanceViewer(run, 9*time.Second)
			run.EdgeRegions["edge-1"] = "home"
			addEgress(run, 0.81)
		},
	} {
		run := newCorrectRecord()
		modify(run)
		testutil.ExpectFailure(t, name, func() error {
			if len(check.CheckRecord(run).Violations) == 0 {
				return errors.New("CheckRecord found no violation")
			}
			return nil
		})
	}
}
