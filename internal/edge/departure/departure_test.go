package departure_test

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/departure"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

var startTime = time.Unix(1e9, 0)

func TestCauseFollowsHealthAndReplies(t *testing.T) {
	isolated, slow := departure.Health{HeartbeatAge: loadreport.IsolationAge}, departure.Health{HasSlowFetches: true}
	staleReport := loadreport.Report{HeartbeatAge: loadreport.OverdueAge}
	for name, test := range map[string]struct {
		health     departure.Health
		report     loadreport.Report
		peersAhead []bool
		expected   departure.Cause
	}{
		"missed heartbeats only":      {departure.Health{HeartbeatAge: loadreport.OverdueAge}, staleReport, []bool{true}, departure.CauseNone},
		"isolated without a reply":    {isolated, staleReport, nil, departure.CauseIsolated},
		"late everywhere":             {isolated, staleReport, []bool{false}, departure.CauseNone},
		"one node knows of a peer":    {isolated, staleReport, []bool{true, false}, departure.CauseIsolated},
		"reply to an outdated report": {isolated, loadreport.Report{}, []bool{false}, departure.CauseIsolated},
		"slow without a reply":        {slow, loadreport.Report{HasSlowFetches: true}, nil, departure.CauseNone},
		"slower than its peers":       {slow, loadreport.Report{HasSlowFetches: true}, []bool{true}, departure.CauseSlow},
		"slow after it was isolated":  {slow, staleReport, []bool{true}, departure.CauseNone},
	} {
		var policy departure.Policy
		for _, peersAhead := range test.peersAhead {
			policy.HandleReply(startTime, &test.report, loadreport.Reply{PeersAhead: peersAhead, ArePeersFaster: peersAhead})
		}
		if decision := policy.Update(startTime, test.health); decision.Cause != test.expected || !decision.ShouldReport {
			t.Errorf("%s: got %+v, expected cause %s and a report", name, decision, test.expected)
		}
	}
}

func TestDrainEvictsOnlyAfterItsDeadline(t *testing.T) {
	var policy departure.Policy
	policy.SetDrainDeadline(startTime.Add(time.Second))
	before, after := policy.Update(startTime, departure.Health{}), policy.Update(startTime.Add(2*time.Second), departure.Health{})
	if before.Cause != departure.CauseDraining || before.ShouldEvict || !after.ShouldEvict || after.HasChanged {
		t.Errorf("got %+v before the deadline and %+v after it", before, after)
	}
}

// openSessions admits count viewers with a demand of 1% of the capacity each.
func openSessions(ledger *admission.Ledger, count int, viewer admission.Viewer) (sessions []*admission.Session) {
	for range count {
		if s := ledger.Open(admission.Request{Viewer: viewer, Floor: 1e5, Demand: 1e7}); s != nil {
			sessions = append(sessions, s)
		}
	}
	for _, s := range sessions {
		ledger.Grant(s, []float64{1e5, 1e7})
	}
	return sessions
}

func TestOverloadedEdgeAsksOnlyItsExcessToMove(t *testing.T) {
	var policy departure.Policy
	ledger := admission.NewLedger(1e9, 1000)
	sessions := openSessions(ledger, 150, admission.Viewer{})
	offer, requestedCount := &loadreport.MoveOffer{Count: 1000, MaxUtilization: 0.9}, 0
	var leaving []*admission.Session
	for now := startTime; now.Before(startTime.Add(2 * time.Minute)); now = now.Add(loadreport.Interval) {
		count := 0
		for range 3 { // Each steering node replies.
			count += policy.RequestMoves(now, offer, ledger)
		}
		if requestedCount += count; count > len(sessions)/5 || now.Equal(startTime) && count > 0 {
			t.Fatalf("%d requests after %v, expected none at first and then at most a fifth of the viewers", count, now.Sub(startTime))
		}
		for _, s := range leaving { // A move ends after the next report.
			ledger.Close(s)
		}
		leaving = slices.DeleteFunc(slices.Clone(sessions), func(s *admission.Session) bool { return !ledger.TakeMoveRequest(s) })
		for _, s := range sessions {
			ledger.Grant(s, []float64{1e5, 1e7})
		}
	}
	if viewerCount := ledger.GetLoad().ViewerCount; viewerCount < 90 || viewerCount > 95 || requestedCount != 150-viewerCount {
		t.Errorf("%d viewers remain after %d requests, expected 90 to 95 and one request for each other", viewerCount, requestedCount)
	}
}

func TestOnlyViewersOfTheOfferedRegionReturn(t *testing.T) {
	const local, recovered, dead = wire.RegionID(1), wire.RegionID(2), wire.RegionID(3)
	ledger := admission.NewLedger(1e9, 1000)
	openSessions(ledger, 10, admission.Viewer{HomeRegion: local})
	openSessions(ledger, 10, admission.Viewer{HomeRegion: dead})
	openSessions(ledger, 10, admission.Viewer{HomeRegion: recovered, EarliestMoveTime: startTime.Add(time.Second)})
	openSessions(ledger, 1, admission.Viewer{HomeRegion: recovered})[0].IsLinkBusy.Store(true)
	movable := openSessions(ledger, 3, admission.Viewer{HomeRegion: recovered})
	if regions := departure.ListHomeRegions(ledger, local); !slices.Equal(regions, []wire.RegionID{recovered, dead}) {
		t.Errorf("home regions are %v, expected %v and %v", regions, recovered, dead)
	}
	var policy departure.Policy
	count := policy.RequestMoves(startTime, &loadreport.MoveOffer{Returns: []loadreport.ReturnOffer{{Region: recovered, Count: 100}}}, ledger)
	if count != len(movable) || slices.ContainsFunc(movable, func(s *admission.Session) bool { return !ledger.TakeMoveRequest(s) }) {
		t.Errorf("%d sessions were asked, expected the %d whose hold has ended and whose link is not busy", count, len(movable))
	}
}

func TestRebalancedViewerIsAdmittedOnlyAtItsWholeDemand(t *testing.T) {
	sessions := openSessions(admission.NewLedger(1e9, 1000), 100, admission.Viewer{IsRebalanced: true})
	if len(sessions) < 85 || len(sessions) > 86 || slices.ContainsFunc(sessions, (*admission.Session).IsLimited) {
		t.Errorf("%d viewers are admitted, expected 85 or 86 and none limited", len(sessions))
	}
}

func TestOnlyAReturnOutlastsTheOverload(t *testing.T) {
	const home = wire.RegionID(2)
	var policy departure.Policy
	ledger := admission.NewLedger(1e9, 1000)
	sessions := append(openSessions(ledger, 1, admission.Viewer{HomeRegion: home}), openSessions(ledger, 150, admission.Viewer{})...)
	offer := &loadreport.MoveOffer{Count: 1000, MaxUtilization: 0.9}
	policy.RequestMoves(startTime, offer, ledger)
	offer.Returns = []loadreport.ReturnOffer{{Region: home, Count: 1}}
	if count := policy.RequestMoves(startTime.Add(loadreport.Interval), offer, ledger); count < 2 {
		t.Fatalf("%d sessions were asked, expected the returning one and limited ones", count)
	}
	ledger.SetLimits(2e9, 1000)
	for index, s := range sessions {
		ledger.Grant(s, []float64{1e5, 1e7})
		if isAsked := ledger.TakeMoveRequest(s); isAsked != (s.HomeRegion == home) {
			t.Errorf("session %d with home region %d and its whole demand: asked to move %t", index, s.HomeRegion, isAsked)
		}
	}
}

func TestOnlyARiseInTransferDurationsCausesAnExtraReport(t *testing.T) {
	var policy departure.Policy
	for index, step := range []struct {
		duration     time.Duration
		shouldReport bool
	}{{200 * time.Millisecond, false}, {500 * time.Millisecond, true}, {550 * time.Millisecond, false}, {500 * time.Millisecond, false}, {800 * time.Millisecond, true}} {
		now, transfers := startTime.Add(time.Duration(index)*loadreport.Interval), []loadreport.Transfer{{Shield: "shield-1", Duration: step.duration}}
		if decision := policy.Update(now, departure.Health{Transfers: transfers}); index > 0 && decision.ShouldReport != step.shouldReport {
			t.Errorf("step %d: got %+v, expected ShouldReport %t", index, decision, step.shouldReport)
		}
		policy.HandleReply(now, &loadreport.Report{Transfers: transfers}, loadreport.Reply{})
	}
}

func TestReplyAboutMissedHeartbeatsDoesNotMakeAnEdgeSlow(t *testing.T) {
	report := &loadreport.Report{HasSlowFetches: true, HeartbeatAge: loadreport.IsolationAge}
	for arePeersFaster, expected := range map[bool]departure.Cause{false: departure.CauseNone, true: departure.CauseSlow} {
		var policy departure.Policy
		policy.HandleReply(startTime, report, loadreport.Reply{PeersAhead: true, ArePeersFaster: arePeersFaster})
		if decision := policy.Update(startTime, departure.Health{HasSlowFetches: true}); decision.Cause != expected {
			t.Errorf("got cause %s with ArePeersFaster %t, expected %s", decision.Cause, arePeersFaster, expected)
		}
	}
}
