package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/check"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

func TestBystanderFollowsARebalancedViewer(t *testing.T) {
	// The viewer is rebalanced to edge-2, and gets its next segment from edge-4.
	killEdge := func(name string) func(*record.Record) {
		return func(run *record.Record) {
			addFault(run, record.RoleEdge, name)
			rebalanceViewer(run, 8500*time.Millisecond)
			for index, event := range run.Sessions[0].Events {
				if event.Type == record.EventSegment && event.Edge == "edge-2" {
					run.Sessions[0].Events[index].Edge = "edge-4"
				}
			}
		}
	}
	runRecordCases(t, []recordCase{
		{name: "destination dies", modify: killEdge("edge-2")},
		{name: "another edge dies", modify: killEdge("edge-3"), expected: []string{check.Bystander}},
		{name: "source dies", modify: killEdge("edge-1"), expected: []string{check.Bystander}},
		{name: "slow failover from the destination", expected: []string{check.Failover, check.Progress}, modify: func(run *record.Record) {
			delayUntil(run, 14100*time.Millisecond)
			addLateNotice(run)
			run.Sessions[0].Events[segmentCount].Edge = "edge-2"
			killEdge("edge-2")(run)
		}},
	})
}

func TestRebalancingNeedsAReasonAndHasNoCost(t *testing.T) {
	move := func(run *record.Record) { rebalanceViewer(run, 9*time.Second) }
	moveWithinRegion := applyAll(move, func(run *record.Record) { run.EdgeRegions["edge-1"] = "home" })
	stall := func(run *record.Record) {
		event := &run.Sessions[0].Events[5]
		event.Time, event.PlayAt = 11500*time.Millisecond, 11500*time.Millisecond
	}
	lowerRendition := func(run *record.Record) {
		run.Uploads[5].Renditions[0].Bitrate--
		run.Sessions[0].Events[5].Bitrate--
	}
	degradeDestination := func(start time.Duration) func(*record.Record) {
		return func(run *record.Record) {
			addFault(run, record.RoleEdge, "edge-2")
			run.Faults[0].Kind, run.Faults[0].Start = record.FaultPacketLoss, start
		}
	}
	violation := []string{check.Rebalancing}
	runRecordCases(t, []recordCase{
		{"source is idle", moveWithinRegion, violation},
		{"source is at 81%", applyAll(moveWithinRegion, func(run *record.Record) { addEgress(run, 0.81) }), violation},
		{"source is full", applyAll(moveWithinRegion, func(run *record.Record) { addEgress(run, 0.9) }), nil},
		{"viewers of the source need 79%", applyAll(moveWithinRegion, func(run *record.Record) { run.MaxCapacity = bitrate / 0.79 }), violation},
		{"viewers of the source need 81%", applyAll(moveWithinRegion, func(run *record.Record) { run.MaxCapacity = bitrate / 0.81 }), nil},
		{"another edge has just died", applyAll(moveWithinRegion, func(run *record.Record) { addFault(run, record.RoleEdge, "edge-3") }), violation},
		{"stall", applyAll(stall, move), violation},
		{"lower rendition", applyAll(lowerRendition, move), violation},
		{"destination degrades after the move", applyAll(stall, move, degradeDestination(10*time.Second)), nil},
		{"destination was degraded long before", applyAll(stall, move, degradeDestination(5*time.Second)), violation},
		{"skip at such a destination", applyAll(func(run *record.Record) { skipSegment(run, "late") }, move, degradeDestination(5*time.Second)), violation},
	})
}

func TestRetentionCountsFromTheFirstProofOfASave(t *testing.T) {
	// Sequence number 0 is delivered at 0.1 s, acknowledged at 1.5 s, and missing at 40 s.
	expireSegment := func(retention time.Duration) func(*record.Record) {
		return func(run *record.Record) {
			run.Retention, run.Uploads[0].Time, run.Readbacks[0].Error = retention, 1500*time.Millisecond, "status 410"
		}
	}
	runRecordCases(t, []recordCase{
		{name: "after the retention", modify: expireSegment(39 * time.Second)},
		{name: "within the retention", modify: expireSegment(40 * time.Second), expected: []string{check.Durability}},
	})
}

func TestMobileViewerIsABystanderToo(t *testing.T) {
	runRecordCases(t, []recordCase{{name: "another edge dies", expected: []string{check.Bystander}, modify: func(run *record.Record) {
		run.Sessions[0].Host = record.HostMobile
		addFault(run, record.RoleEdge, "edge-3")
		moveViewer(run)
	}}})
}

func TestEndExplainsSilenceUntilTheRestart(t *testing.T) {
	// Sequence number 5 ends the channel at 10 s, and 6 starts it again at 18 s.
	restartChannel := func(run *record.Record) {
		run.Uploads[5].Duration, run.Uploads[5].Renditions = time.Millisecond, nil
		run.Uploads[4].Time = run.Uploads[3].Time
		for index := 6; index < 9; index++ {
			run.Uploads[index].Time = 18 * time.Second
		}
		addFault(run, record.RolePublisher, "publisher-1")
		skipSegment(run, record.SkipGap)
		run.Sessions[0].ReplayOffset = time.Second
	}
	resumeAt := func(resumeTime time.Duration) func(*record.Record) {
		return func(run *record.Record) {
			delayUntil(run, resumeTime)
			run.Sessions[0].Events[5].Time = 10100 * time.Millisecond
		}
	}
	reportEnd := editSession(func(session *record.Session) {
		session.Events = slices.Insert(session.Events, 5, record.Event{Time: session.Events[5].Time, Type: record.EventEnd})
	})
	runRecordCases(t, []recordCase{
		{"viewer follows the restart", applyAll(restartChannel, resumeAt(19*time.Second), reportEnd), nil},
		{"viewer misses the restart", applyAll(restartChannel, resumeAt(24*time.Second), reportEnd), []string{check.SilentStall}},
		{"viewer is not told of the end", applyAll(restartChannel, resumeAt(19*time.Second)), []string{check.SilentStall}},
	})
}

func TestSlowReaderKeepsItsOrder(t *testing.T) {
	readSlowly := applyAll(func(run *record.Record) { delayUntil(run, 20*time.Second) }, editSession(func(session *record.Session) { session.ReadsSlowly = true }))
	runRecordCases(t, []recordCase{
		{"pause", readSlowly, nil},
		{"unmarked skip", applyAll(readSlowly, deleteSegment), []string{check.Order}},
	})
}

func TestFaultOfAnotherEdgeExcusesNoViewer(t *testing.T) {
	killOtherEdge := func(run *record.Record) { addFault(run, record.RoleEdge, "edge-3") }
	freezeViewer := func(run *record.Record) {
		addFault(run, record.RolePublisher, "publisher-1")
		session := run.Sessions[0]
		session.Events, session.End = session.Events[:5], 20*time.Second
		for now := 11 * time.Second; now < session.End; now += 4 * time.Second {
			session.Events = append(session.Events, record.Event{Time: now, Type: record.EventLate, Edge: "edge-1"})
		}
	}
	useHLS := editSession(func(session *record.Session) {
		session.Host, session.Transport = record.HostSteeredHLS, record.TransportHLS
	})
	runRecordCases(t, []recordCase{
		{"frozen viewer", applyAll(killOtherEdge, freezeViewer), []string{check.LiveLag}},
		{"lossy viewer", applyAll(killOtherEdge, moveViewer, editSession(func(session *record.Session) { session.IsLossy = true })), []string{check.Bystander}},
		{"page", applyAll(showPicture(func(time.Duration) time.Duration { return time.Second }), killOtherEdge, moveViewer), []string{check.Bystander}},
		{"HLS player", applyAll(useHLS, killOtherEdge, moveViewer), []string{check.Bystander}},
	})
}

func TestEgressHasNoAllowance(t *testing.T) {
	runRecordCases(t, []recordCase{{"1% in one window", func(run *record.Record) {
		addEgress(run, 1.01)
		run.EgressSamples["edge-1"] = run.EgressSamples["edge-1"][:3]
	}, []string{check.Egress}}})
}

func TestOnlyItsOwnShieldsExcuseAMoveFromAnEdge(t *testing.T) {
	moveUnderFault := func(role record.Role, region string) func(*record.Record) {
		return applyAll(moveViewer, func(run *record.Record) {
			addFault(run, role, "node-1")
			run.Faults[0].Kind, run.Faults[0].Region, run.EdgeRegions = record.FaultPacketLoss, region, map[string]string{"edge-1": "west"}
		})
	}
	runRecordCases(t, []recordCase{
		{"own shield", moveUnderFault(record.RoleShield, "west"), nil},
		{"shield of another region", moveUnderFault(record.RoleShield, "east"), []string{check.Bystander}},
		{"replica, after a refusal", applyAll(moveUnderFault(record.RoleOrigin, ""), addLateNotice, editSession(func(session *record.Session) {
			session.Events[5].Type, session.Events[5].Time = record.EventRetryAfter, 10*time.Second
		})), nil},
		{"replica", moveUnderFault(record.RoleOrigin, ""), []string{check.Bystander}},
	})
}

func TestRebalancingOfAPageNeedsAReason(t *testing.T) {
	movePage := applyAll(func(run *record.Record) { rebalanceViewer(run, 9*time.Second) }, showPicture(func(time.Duration) time.Duration { return time.Second }))
	runRecordCases(t, []recordCase{
		{"return to its region", movePage, nil},
		{"no gain", applyAll(movePage, func(run *record.Record) { run.EdgeRegions["edge-1"] = "home" }), []string{check.Rebalancing}},
	})
}

func TestJumpOfAFrozenPageCountsByItsDistance(t *testing.T) {
	// The picture is 5.9 s behind at each save, and stands still from 19 s to 21 s.
	jumpBy := func(distance time.Duration) func(*record.Record) {
		getDelay := func(now time.Duration) time.Duration {
			if now < 21*time.Second {
				return 3900 * time.Millisecond
			}
			return 1900 * time.Millisecond
		}
		return applyAll(showPicture(getDelay), editSession(func(session *record.Session) {
			session.Parts = slices.DeleteFunc(session.Parts, func(part record.Event) bool { return part.Time > 19*time.Second && part.Time < 21*time.Second })
			session.Events = slices.Insert(session.Events, 10, record.Event{Time: 20 * time.Second, Type: record.EventJump, Distance: distance})
		}))
	}
	runRecordCases(t, []recordCase{{"far enough", jumpBy(segmentDuration), nil}, {"too short", jumpBy(100 * time.Millisecond), []string{check.LiveLag}}})
}

func TestPlayheadPassesThroughGaps(t *testing.T) {
	// Sequence numbers 5 to 9 are gaps.
	addGaps := func(run *record.Record) {
		addFault(run, record.RolePublisher, "publisher-1")
		for index := 5; index < 10; index++ {
			run.Uploads[index].Renditions[0].Length = 0
			event := &run.Sessions[0].Events[index]
			event.Type, event.LastSequence, event.Detail = record.EventSkip, event.Sequence, record.SkipGap
		}
	}
	delayPlayback := editSession(func(session *record.Session) {
		for index := 10; index < segmentCount; index++ {
			session.Events[index].PlayAt += 4 * time.Second
		}
	})
	runRecordCases(t, []recordCase{{"in time", addGaps, nil}, {"late after them", applyAll(addGaps, delayPlayback), []string{check.LiveLag}}})
}

func TestPinnedPlayerIsExcusedOnlyByAFaultOfItsOwnEdge(t *testing.T) {
	stallUnder := func(kind record.FaultKind, node string, isRegional bool) func(*record.Record) {
		return func(run *record.Record) {
			addFault(run, record.RoleEdge, node)
			run.Faults[0].Kind, run.Faults[0].IsRegional = kind, isRegional
			run.Sessions[0].Transport, run.Sessions[0].IsPinned = record.TransportHLS, true
			delayUntil(run, 18*time.Second)
		}
	}
	stall := []string{check.Progress}
	runRecordCases(t, []recordCase{
		{"its edge loses packets", stallUnder(record.FaultPacketLoss, "edge-1", false), stall},
		{"its edge loses CPU time", stallUnder(record.FaultCPUOverload, "edge-1", false), stall},
		{"its edge loses its viewers", stallUnder(record.FaultCutDownstream, "edge-1", false), nil},
		{"its region is lost", stallUnder(record.FaultKill, "edge-1", true), nil},
		{"another edge loses packets", stallUnder(record.FaultPacketLoss, "edge-2", false), stall},
		{"another region is lost", stallUnder(record.FaultKill, "edge-4", true), stall},
		{"its edge has a wrong clock", stallUnder(record.FaultClockSkew, "edge-1", false), stall},
		{"its edge dies", stallUnder(record.FaultKill, "edge-1", false), []string{check.Failover, check.Progress}},
	})
}
