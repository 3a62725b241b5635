package checker_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/history/historytest"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

func TestCopies(t *testing.T) {
	missing := history.MissingCopy{Sequence: 3, Rendition: 1}
	otherRendition, afterRecovery := missing, missing
	otherRendition.Rendition, afterRecovery.IsAfterRecovery = 0, true
	record := func(copies ...history.MissingCopy) func(*historytest.Script) {
		return func(s *historytest.Script) { s.Trailer.Copies = history.Copies{InspectedCount: 90, Missing: copies} }
	}
	runCases(t, []checkCase{
		{"two copies at every stage", record(missing, otherRendition, afterRecovery), nil},
		{"one copy at the acknowledgement", record(missing, missing), counts{checker.Durability: 1}},
		{"one copy after recovery", record(afterRecovery, afterRecovery), counts{checker.Durability: 1}},
		{"no copy counts once", record(missing, missing, missing, afterRecovery, afterRecovery), counts{checker.Durability: 1}},
	})
}

func TestParts(t *testing.T) {
	deliverQuarters := func(script *historytest.Script, indexes ...int) *historytest.Viewer {
		viewer := script.Start(0, 3)
		for _, index := range indexes {
			viewer.DeliverQuarter(8*second, 4, index, 8*second)
		}
		return viewer
	}
	order := counts{checker.Order: 1}
	runCases(t, []checkCase{
		{"in order", func(s *historytest.Script) { deliverQuarters(s, 0, 1, 2, 3).Play(4, 6) }, nil},
		{"skip after a part", func(s *historytest.Script) {
			viewer := deliverQuarters(s, 0)
			viewer.Skip(10*second, 4, 4)
			viewer.Play(5, 6)
		}, nil},
		{"twice", func(s *historytest.Script) { deliverQuarters(s, 0, 1, 1) }, order},
		{"omitted", func(s *historytest.Script) { deliverQuarters(s, 0, 2) }, order},
		{"segment before its last part", func(s *historytest.Script) { deliverQuarters(s, 0, 1).Play(4, 4) }, order},
		{"next segment without a skip marker", func(s *historytest.Script) { deliverQuarters(s, 0).Play(5, 5) }, order},
		{"another rendition", func(s *historytest.Script) {
			viewer := deliverQuarters(s, 0)
			viewer.Bitrate = historytest.LowBitrate
			viewer.DeliverQuarter(8*second, 4, 1, 8*second)
		}, order},
		{"other bytes", func(s *historytest.Script) { deliverQuarters(s, 0).Events[5].Digest[0]++ }, counts{checker.Integrity: 1}},
	})
}

func TestStarvation(t *testing.T) {
	// starve gives a replay viewer, to which live_lag does not apply, only its own notices from 6.5 s until it leaves.
	starve := func(script *historytest.Script, duration time.Duration) *historytest.Viewer {
		viewer := script.Start(0, 3)
		viewer.Events[0].Profile.IsReplay = true
		viewer.Add(history.KindStreamLate, 10*second)
		viewer.Skip(13*second, 4, 6)
		viewer.Add(history.KindLeave, 6500*millisecond+duration)
		return viewer
	}
	runCases(t, []checkCase{
		{"own notices and skips", func(s *historytest.Script) { starve(s, 7100*millisecond) }, counts{checker.SilentStall: 1}},
		{"within the limit", func(s *historytest.Script) { starve(s, 6900*millisecond) }, nil},
		{"refusal", func(s *historytest.Script) { starve(s, 10*second).Events[5].Kind = history.KindRetryAfter }, nil},
		{"slow link", func(s *historytest.Script) { starve(s, 10*second).Events[5].IsLinkTooSlow = true }, nil},
		{"stream is not saved", func(s *historytest.Script) {
			s.Uploads = s.Uploads[:5]
			starve(s, 11*second)
		}, nil},
		{"no room", func(s *historytest.Script) {
			s.Scenario.Audience[0].Viewers[0].ViewerCount = 800
			starve(s, 11*second)
		}, nil},
		{"no shield", func(s *historytest.Script) {
			s.AddFault(killAt(7*second), s.Scenario.ListNodes(scenario.RoleShield, scenario.Any)...)
			starve(s, 11*second)
		}, nil},
		{"another region has the stream", func(s *historytest.Script) {
			s.AddFault(killAt(7*second), s.Scenario.ListNodes(scenario.RoleShield, 0)...)
			starve(s, 11*second)
		}, counts{checker.SilentStall: 1}},
		{"stock player", func(s *historytest.Script) { starve(s, 11*second).Events[0].Profile.IsHLS = true }, counts{checker.SilentStall: 1}},
	})
}

func TestRebalancing(t *testing.T) {
	// move takes a viewer from edge 1 to edge 2 at 15 s, after segment 7.
	move := func(script *historytest.Script, reason history.MoveReason) *historytest.Viewer {
		viewer := script.Start(1, 7)
		viewer.Attach(15*second, 2).Reason = reason
		return viewer
	}
	lowerRendition := func(script *historytest.Script, reason history.MoveReason) {
		viewer := move(script, reason)
		viewer.Bitrate = historytest.LowBitrate
		viewer.Play(8, 12)
	}
	lowerRenditionAtHome := func(script *historytest.Script) {
		script.Scenario.Nodes[1].Region = 1
		lowerRendition(script, history.ReasonRebalance)
	}
	moveAfterDeath := func(script *historytest.Script, deathTime time.Duration, deadEdge int) {
		script.AddFault(killAt(deathTime), deadEdge)
		viewer := script.Start(1, 6)
		viewer.Bitrate = historytest.LowBitrate
		viewer.Play(7, 7)
		viewer.Attach(15*second, 2).Reason = history.ReasonRebalance
		viewer.Play(8, 12)
	}
	moveTwice := func(script *historytest.Script, last uint64) {
		viewer := move(script, history.ReasonRebalance)
		viewer.Play(8, last)
		viewer.Attach(historytest.GetSaveTime(last)+3*second, 0).Reason = history.ReasonRebalance
	}
	violation := counts{checker.Failover: 1}
	runCases(t, []checkCase{
		{"no effect", func(s *historytest.Script) { move(s, history.ReasonRebalance).Play(8, 12) }, nil},
		{"stall", func(s *historytest.Script) { move(s, history.ReasonRebalance).Deliver(16700*millisecond, 8) }, violation},
		{"skip", func(s *historytest.Script) { move(s, history.ReasonRebalance).Skip(16*second, 8, 8) }, violation},
		{"lower rendition", func(s *historytest.Script) { lowerRendition(s, history.ReasonRebalance) }, violation},
		{"claim of a failover from a working edge", func(s *historytest.Script) { lowerRendition(s, history.ReasonFailover) }, violation},
		{"claim of an overload at the full rendition", func(s *historytest.Script) { lowerRendition(s, history.ReasonLeave) }, violation},
		{"move from an overloaded edge", func(s *historytest.Script) {
			s.AddFault(scenario.Fault{At: 10 * second, Duration: 30 * second, Action: scenario.ActionLimitCapacity, CapacityFactor: 0.1}, 1)
			lowerRendition(s, history.ReasonLeave)
		}, nil},
		{"lower rendition on a slower link", func(s *historytest.Script) {
			lowerRendition(s, history.ReasonRebalance)
			s.Viewers[0].Events[10].Reference = historytest.LowBitrate
		}, nil},
		{"lower rendition as the new edge takes a dead edge's viewers", func(s *historytest.Script) {
			s.AddFault(killAt(14900*millisecond), 0)
			lowerRenditionAtHome(s)
		}, nil},
		{"stall as the new edge takes a dead edge's viewers", func(s *historytest.Script) {
			s.Scenario.Nodes[1].Region = 1
			s.AddFault(killAt(14900*millisecond), 0)
			move(s, history.ReasonRebalance).Deliver(16700*millisecond, 8)
		}, violation},
		{"lower rendition after a death in another region", func(s *historytest.Script) {
			s.Scenario.Nodes[0].Region = 1
			s.AddFault(killAt(14900*millisecond), 3)
			lowerRenditionAtHome(s)
		}, violation},
		{"lower rendition as another whole region dies", func(s *historytest.Script) {
			s.AddFault(killAt(15100*millisecond), 3)
			lowerRendition(s, history.ReasonRebalance)
		}, violation},
		{"claim of a rebalancing without a gain, 2 s after a death", func(s *historytest.Script) {
			s.AddFault(killAt(13*second), 0)
			move(s, history.ReasonRebalance).Play(8, 12)
		}, violation},
		{"2 s after a death", func(s *historytest.Script) { moveAfterDeath(s, 13*second, 0) }, nil},
		{"4 s after a death", func(s *historytest.Script) { moveAfterDeath(s, 11*second, 0) }, violation},
		{"11 s after a death", func(s *historytest.Script) { moveAfterDeath(s, 4*second, 0) }, nil},
		{"4 s after a death in another region", func(s *historytest.Script) { moveAfterDeath(s, 11*second, 3) }, nil},
		{"second move after 28 s", func(s *historytest.Script) { moveTwice(s, 21) }, violation},
		{"second move after 32 s", func(s *historytest.Script) { moveTwice(s, 23) }, nil},
	})
}

func TestFailoverIsUncheckedWithoutADeath(t *testing.T) {
	script := historytest.NewScript(t)
	viewer := script.Start(1, 7)
	viewer.Attach(15*second, 2).Reason = history.ReasonRebalance
	viewer.Play(8, 12)
	viewer.Leave(0)
	result, err := checker.CheckHistory(bytes.NewReader(script.Encode(t)))
	if err != nil {
		t.Fatal(err)
	}
	if unchecked := result.ListUnchecked(); !slices.Equal(unchecked, []checker.Kind{checker.Failover}) || result.FormatVerdict(checker.Failover) != "not checked" {
		t.Errorf("unchecked kinds = %v, expected only failover", unchecked)
	}
}

func TestOnlyAnUnsteeredPlayerMayWaitForItsLostRegion(t *testing.T) {
	buildWait := func(kind scenario.PlatformKind, isWholeRegion bool) func(*historytest.Script) {
		return func(s *historytest.Script) {
			var nodes []int
			for index, node := range s.Scenario.Nodes {
				if node.Region == 0 && (isWholeRegion || node.Role == scenario.RoleEdge) {
					nodes = append(nodes, index)
				}
			}
			s.AddFault(killAt(11*second), nodes...)
			viewer := s.Start(0, 5)
			profile := &viewer.Events[0].Profile
			profile.IsHLS, profile.IsPlatform, profile.PlatformKind = true, true, kind
			viewer.Leave(20 * second)
		}
	}
	violations := counts{checker.Failover: 1, checker.SilentStall: 1}
	runCases(t, []checkCase{
		{"unsteered", buildWait(scenario.PlatformUnsteered, true), nil},
		{"steered", buildWait(scenario.PlatformMedia3, true), violations},
		{"part of the region", buildWait(scenario.PlatformUnsteered, false), violations},
	})
}

func TestRegionLossExcusesOnlyAPlayerThatItHasInterrupted(t *testing.T) {
	buildWait := func(play func(*historytest.Script) *historytest.Viewer) func(*historytest.Script) {
		return func(s *historytest.Script) {
			var nodes []int
			for index, node := range s.Scenario.Nodes {
				if node.Region == 0 {
					nodes = append(nodes, index)
				}
			}
			s.AddFault(killAt(11*second), nodes...)
			viewer := play(s)
			profile := &viewer.Events[0].Profile
			profile.IsHLS, profile.IsPlatform, profile.PlatformKind = true, true, scenario.PlatformUnsteered
		}
	}
	buildRejoin := func(delay time.Duration) func(*historytest.Script) {
		return buildWait(func(s *historytest.Script) *historytest.Viewer {
			viewer := s.Start(0, 5)
			viewer.Add(history.KindFailed, 20*second)
			viewer.Leave(delay)
			return viewer
		})
	}
	runCases(t, []checkCase{
		{"a new join", buildWait(func(s *historytest.Script) *historytest.Viewer {
			viewer := s.Join(12 * second)
			viewer.Leave(10 * second)
			return viewer
		}), counts{checker.SilentStall: 1}},
		{"a short wait after the application has joined again", buildRejoin(4 * second), nil},
		{"a long wait after that", buildRejoin(6 * second), counts{checker.SilentStall: 1}},
	})
}

func TestRegionLossDoesNotExcuseAnEarlierStall(t *testing.T) {
	runCases(t, []checkCase{{"stall before the loss", func(s *historytest.Script) {
		var nodes []int
		for index, node := range s.Scenario.Nodes {
			if node.Region == 0 {
				nodes = append(nodes, index)
			}
		}
		s.AddFault(killAt(20*second), nodes...)
		viewer := s.Start(0, 5)
		profile := &viewer.Events[0].Profile
		profile.IsHLS, profile.IsPlatform, profile.PlatformKind = true, true, scenario.PlatformUnsteered
		viewer.Leave(22 * second)
	}, counts{checker.SilentStall: 1}}})
}

func TestHLSSilenceIsAlsoCountedWithoutNotices(t *testing.T) {
	for _, testCase := range []struct {
		isHLS         bool
		kind          history.Kind
		expectedCount int64
	}{{true, history.KindStreamLate, 1}, {true, history.KindRetryAfter, 0}, {false, history.KindStreamLate, 0}} {
		script := historytest.NewScript(t)
		script.Uploads = script.Uploads[:1]
		viewer := script.Join(0)
		viewer.Events[0].Profile.IsHLS = testCase.isHLS
		viewer.Add(testCase.kind, 4*second)
		viewer.Add(testCase.kind, 8*second)
		viewer.Leave(second)
		result, err := checker.CheckHistory(bytes.NewReader(script.Encode(t)))
		if err != nil || result.CountViolations() != 0 || result.StockSilentStallCount != testCase.expectedCount {
			t.Errorf("%+v: got %+v and error %v", testCase, result, err)
		}
	}
}
