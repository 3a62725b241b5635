package checker_test

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/history/historytest"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

const (
	second      = time.Second
	millisecond = time.Millisecond
)

type counts = map[checker.Kind]int64

// checkCase builds a history in which Start's viewers get segment N at 2N + 0.5 s.
type checkCase struct {
	name     string
	build    func(script *historytest.Script)
	expected counts
}

func runCases(t *testing.T, cases []checkCase) {
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			script := historytest.NewScript(t)
			testCase.build(script)
			for _, viewer := range script.Viewers {
				if viewer.Events[len(viewer.Events)-1].Kind != history.KindLeave {
					viewer.Leave(0)
				}
			}
			result, err := checker.CheckHistory(bytes.NewReader(script.Encode(t)))
			if err != nil {
				t.Fatal(err)
			}
			if !maps.Equal(result.Counts, testCase.expected) {
				t.Errorf("violations = %v, expected %v; examples: %v", result.Counts, testCase.expected, result.Examples)
			}
		})
	}
}

func killAt(at time.Duration) scenario.Fault {
	return scenario.Fault{At: at, Action: scenario.ActionKill}
}

func TestDurability(t *testing.T) {
	replayWithGap := func(script *historytest.Script, now time.Duration) {
		viewer := script.Start(0, 0)
		viewer.Events[0].Profile.IsReplay = true
		viewer.Skip(now, 3, 4).IsMissing = true
	}
	runCases(t, []checkCase{
		{"absent at read-back", func(s *historytest.Script) { s.Trailer.ReadBacks = s.Trailer.ReadBacks[2:] }, counts{checker.Durability: 2}},
		{"nothing read back", func(s *historytest.Script) { s.Trailer.ReadBacks = []history.ReadBack{} }, counts{checker.Durability: 30}},
		{"other bytes at read-back", func(s *historytest.Script) {
			s.Trailer.ReadBacks[4].Digests = []history.Digest{s.Uploads[4].Digests[0], {1}}
		}, counts{checker.Durability: 1}},
		{"unacknowledged upload may be lost", func(s *historytest.Script) {
			s.Uploads[29].IsAcknowledged, s.Trailer.ReadBacks = false, s.Trailer.ReadBacks[:29]
		}, nil},
		{"segment outside the replay window may be deleted", func(s *historytest.Script) {
			s.Uploads[29].Sequence, s.Trailer.ReadBacks[29].Sequence = 3602, 3602
			s.Trailer.ReadBacks = s.Trailer.ReadBacks[3:]
		}, counts{checker.Durability: 1}},
		{"replay viewer told of a gap", func(s *historytest.Script) { replayWithGap(s, 7*second) }, counts{checker.Durability: 2}},
		{"gap reported before the save", func(s *historytest.Script) { replayWithGap(s, 3*second) }, nil},
	})
}

// addUnacknowledgedUpload begins an upload of other bytes for segment 3 after its acknowledgement, and returns their digest.
func addUnacknowledgedUpload(script *historytest.Script) history.Digest {
	digest := history.Digest{1}
	script.Uploads = slices.Insert(script.Uploads, 3, history.Upload{Time: historytest.GetSaveTime(3) + second, Sequence: 3, Digests: []history.Digest{digest, digest}})
	return digest
}

func TestIntegrity(t *testing.T) {
	runCases(t, []checkCase{
		{"published bytes", func(s *historytest.Script) { s.Start(0, 25) }, nil},
		{"other bytes", func(s *historytest.Script) { s.Start(0, 5).Events[3].Digest[0]++ }, counts{checker.Integrity: 1}},
		{"bytes of another rendition", func(s *historytest.Script) {
			s.Start(0, 5).Events[3].Bitrate = historytest.LowBitrate
		}, counts{checker.Integrity: 1}},
		{"never uploaded", func(s *historytest.Script) {
			s.Uploads = slices.Delete(s.Uploads, 2, 3)
			s.Start(0, 5)
			s.Start(1, 5)
		}, counts{checker.Integrity: 2}},
		{"uploaded with unknown result", func(s *historytest.Script) {
			s.Uploads[2].IsAcknowledged = false
			s.Start(0, 5)
		}, nil},
		{"acknowledged bytes beside a later candidate that expected their number", func(s *historytest.Script) {
			addUnacknowledgedUpload(s)
			s.Start(0, 5)
		}, nil},
		{"bytes of that candidate", func(s *historytest.Script) {
			digest := addUnacknowledgedUpload(s)
			events := s.Start(0, 5).Events
			events[slices.IndexFunc(events, func(event *history.Event) bool { return event.Kind == history.KindSegment && event.Sequence == 3 })].Digest = digest
		}, counts{checker.Integrity: 1}},
		{"beyond a truncated record", func(s *historytest.Script) {
			s.Start(0, 6)
			s.Uploads, s.Trailer.ReadBacks, s.Trailer.HasTruncatedUploads = s.Uploads[:4], nil, true
		}, nil},
		{"other bytes within a truncated record", func(s *historytest.Script) {
			s.Start(0, 6).Events[3].Digest[0]++
			s.Uploads, s.Trailer.ReadBacks, s.Trailer.HasTruncatedUploads = s.Uploads[:4], nil, true
		}, counts{checker.Integrity: 1}},
	})
}

func TestOrder(t *testing.T) {
	runCases(t, []checkCase{
		{"twice", func(s *historytest.Script) { s.Start(0, 3).Deliver(7*second, 3) }, counts{checker.Order: 1}},
		{"backwards", func(s *historytest.Script) { s.Start(0, 3).Deliver(7*second, 1) }, counts{checker.Order: 1}},
		{"no skip marker", func(s *historytest.Script) { s.Start(0, 3).Deliver(10*second, 6) }, counts{checker.Order: 2}},
		{"short skip marker", func(s *historytest.Script) {
			viewer := s.Start(0, 3)
			viewer.Skip(10*second, 4, 4)
			viewer.Deliver(10*second, 6)
		}, counts{checker.Order: 1}},
		{"marked skip", func(s *historytest.Script) {
			viewer := s.Start(0, 3)
			viewer.Skip(10*second, 4, 5)
			viewer.Deliver(10*second, 6)
		}, nil},
	})
}

func TestCapacity(t *testing.T) {
	send := func(script *historytest.Script, tickCount int, rate float64) {
		series := history.NewSeries(script.Scenario.Duration)
		for tick := range tickCount {
			series[100+tick] = int64(rate * history.TickInterval.Seconds() / 8)
		}
		script.Trailer.SentBytes[0] = series
	}
	fill := func(script *historytest.Script, viewerCount int) {
		for range viewerCount {
			script.Start(0, 3)
		}
	}
	runCases(t, []checkCase{
		{"at max_viewers", func(s *historytest.Script) { fill(s, 200) }, nil},
		{"above max_viewers", func(s *historytest.Script) { fill(s, 201) }, counts{checker.Capacity: 1}},
		{"slot reused after a leave", func(s *historytest.Script) {
			fill(s, 200)
			viewer := s.Join(6500 * millisecond)
			viewer.Attach(6500*millisecond, 0)
			viewer.Play(4, 5)
		}, nil},
		{"at capacity", func(s *historytest.Script) { send(s, 40, 1e9) }, nil},
		{"short burst", func(s *historytest.Script) { send(s, 3, 2e9) }, nil},
		{"above capacity for 2 s", func(s *historytest.Script) { send(s, 8, 1.01e9) }, counts{checker.Capacity: 1}},
	})
}

func TestSilentStall(t *testing.T) {
	waitWithNotices := func(script *historytest.Script, kind history.Kind) {
		script.Uploads = script.Uploads[:1] // TestStarvation has notices beside a running stream.
		viewer := script.Join(0)
		viewer.Add(kind, 4*second)
		viewer.Add(kind, 8*second)
		viewer.Leave(1900 * millisecond)
	}
	runCases(t, []checkCase{
		{"join without an answer", func(s *historytest.Script) { s.Join(0).Leave(5100 * millisecond) }, counts{checker.SilentStall: 1}},
		{"short wait", func(s *historytest.Script) { s.Join(0).Leave(4900 * millisecond) }, nil},
		{"segments stop", func(s *historytest.Script) { s.Start(0, 3).Leave(5100 * millisecond) }, counts{checker.SilentStall: 1}},
		{"segments of an HLS player stop", func(s *historytest.Script) {
			viewer := s.Start(0, 3)
			viewer.Events[0].Profile.IsHLS = true
			viewer.Leave(5100 * millisecond)
		}, counts{checker.SilentStall: 1}},
		{"refusals", func(s *historytest.Script) { waitWithNotices(s, history.KindRetryAfter) }, nil},
		{"late notices", func(s *historytest.Script) { waitWithNotices(s, history.KindStreamLate) }, nil},
		{"one notice that no edge answers", func(s *historytest.Script) {
			waitWithNotices(s, history.KindStreamLate)
			s.Viewers[0].Events[1].IsUnanswered = true
		}, nil},
		{"repeated notices that no edge answers", func(s *historytest.Script) {
			waitWithNotices(s, history.KindStreamLate)
			s.Viewers[0].Events[1].IsUnanswered, s.Viewers[0].Events[2].IsUnanswered = true, true
		}, counts{checker.SilentStall: 1}},
		{"viewer claims that servers are unreachable", func(s *historytest.Script) {
			waitWithNotices(s, history.KindUnreachable)
		}, counts{checker.SilentStall: 1}},
		{"no steering node is alive", func(s *historytest.Script) {
			s.AddFault(killAt(second), s.Scenario.ListNodes(scenario.RoleSteering, scenario.Any)...)
			waitWithNotices(s, history.KindUnreachable)
		}, nil},
		{"no steering node is alive, and the client is silent", func(s *historytest.Script) {
			s.AddFault(killAt(second), s.Scenario.ListNodes(scenario.RoleSteering, scenario.Any)...)
			s.Join(0).Leave(20 * second)
		}, counts{checker.SilentStall: 1}},
		{"no steering node is alive, and the segments of an HLS player's edge stop", func(s *historytest.Script) {
			s.AddFault(killAt(second), s.Scenario.ListNodes(scenario.RoleSteering, scenario.Any)...)
			viewer := s.Start(0, 3)
			viewer.Events[0].Profile.IsHLS = true
			viewer.Leave(5100 * millisecond)
		}, counts{checker.SilentStall: 1}},
		{"another region's steering is alive", func(s *historytest.Script) {
			s.AddFault(killAt(second), s.Scenario.ListNodes(scenario.RoleSteering, 0)...)
			s.Join(0).Leave(20 * second)
		}, counts{checker.SilentStall: 1}},
		{"link is down", func(s *historytest.Script) {
			s.Scenario.Links[0].Changes = []scenario.LinkChange{{At: second, Loss: &scenario.Range[float64]{Min: 1, Max: 1}}}
			waitWithNotices(s, history.KindUnreachable)
		}, nil},
	})
}

func TestFailover(t *testing.T) {
	// loseEdge kills edge 0 at 9 s, and refuses its viewer at 12 s.
	loseEdge := func(script *historytest.Script) *historytest.Viewer {
		script.AddFault(killAt(9*second), 0)
		viewer := script.Start(0, 4)
		viewer.Add(history.KindRetryAfter, 12*second)
		return viewer
	}
	resume := func(viewer *historytest.Viewer, now time.Duration) {
		viewer.Attach(now-100*millisecond, 1)
		viewer.Deliver(now, 5)
	}
	loseSecondEdge := func(script *historytest.Script, deathTime time.Duration) {
		viewer := loseEdge(script)
		viewer.Attach(deathTime-100*millisecond, 2)
		script.AddFault(killAt(deathTime), 2)
		resume(viewer, 16*second)
	}
	moveBystander := func(script *historytest.Script, deathTime time.Duration) *history.Event {
		script.AddFault(killAt(deathTime), 3)
		return script.Start(1, 4).Attach(10*second, 2)
	}
	violation := counts{checker.Failover: 1}
	runCases(t, []checkCase{
		{"resumes in time", func(s *historytest.Script) { resume(loseEdge(s), 13900*millisecond) }, nil},
		{"resumes late", func(s *historytest.Script) { resume(loseEdge(s), 14100*millisecond) }, violation},
		{"never resumes", func(s *historytest.Script) { loseEdge(s).Leave(3 * second) }, violation},
		{"leaves in time", func(s *historytest.Script) { loseEdge(s).Leave(second) }, nil},
		{"segment in flight is no recovery", func(s *historytest.Script) {
			s.AddFault(killAt(8490*millisecond), 0)
			viewer := s.Start(0, 4)
			viewer.Add(history.KindRetryAfter, 12*second)
			resume(viewer, 14*second)
		}, violation},
		{"resumes after its next segment", func(s *historytest.Script) {
			viewer := loseEdge(s)
			viewer.Attach(12*second, 1)
			viewer.Skip(12*second, 5, 5)
			viewer.Deliver(12500*millisecond, 6)
		}, violation},
		{"skips to a segment that is saved after the limit", func(s *historytest.Script) {
			viewer := loseEdge(s)
			viewer.Attach(12*second, 1)
			viewer.Skip(12*second, 5, 7)
			viewer.Deliver(14100*millisecond, 8)
		}, violation},
		{"second death within the limit", func(s *historytest.Script) { loseSecondEdge(s, 13900*millisecond) }, nil},
		{"second death after the limit", func(s *historytest.Script) { loseSecondEdge(s, 14100*millisecond) }, violation},
		{"cluster is full", func(s *historytest.Script) {
			s.Scenario.Audience[0].Viewers[0].ViewerCount = 700
			resume(loseEdge(s), 16*second)
		}, nil},
		{"next segment is not saved", func(s *historytest.Script) {
			s.Uploads = s.Uploads[:4]
			loseEdge(s).Leave(4 * second)
		}, nil},
		{"viewer of another edge moves", func(s *historytest.Script) { moveBystander(s, 9*second) }, violation},
		{"move long after the death", func(s *historytest.Script) { moveBystander(s, 4*second) }, violation},
		{"move explained by the viewer's link", func(s *historytest.Script) { moveBystander(s, 9*second).FollowsLinkLoss = true }, nil},
		{"move explained by its own edge's fault", func(s *historytest.Script) {
			s.AddFault(scenario.Fault{At: second, Duration: 30 * second, Action: scenario.ActionLimitCapacity, CapacityFactor: 0.1}, 1)
			moveBystander(s, 9*second)
		}, nil},
	})
}

func TestLiveLag(t *testing.T) {
	// fallBehind delivers each segment from number 4 on delay after its save. A
	// segment that starts 4.5 s after its save is over the limit for 500 ms.
	fallBehind := func(script *historytest.Script, delay time.Duration) *historytest.Viewer {
		viewer := script.Start(0, 3)
		for sequence := uint64(4); sequence <= 10; sequence++ {
			viewer.Deliver(historytest.GetSaveTime(sequence)+delay, sequence)
		}
		return viewer
	}
	runCases(t, []checkCase{
		{"within the grace period", func(s *historytest.Script) { fallBehind(s, 4400*millisecond) }, nil},
		{"beyond the grace period", func(s *historytest.Script) { fallBehind(s, 4600*millisecond) }, counts{checker.LiveLag: 1}},
		{"stays behind after a short pause of its edge", func(s *historytest.Script) {
			s.AddFault(scenario.Fault{At: 7 * second, Duration: 300 * millisecond, Action: scenario.ActionPause}, 0)
			fallBehind(s, 4600*millisecond)
		}, counts{checker.LiveLag: 1}},
		{"frozen until a rebalancing move", func(s *historytest.Script) {
			s.Scenario.Nodes[0].Region = 1
			viewer := s.Start(0, 3)
			viewer.Add(history.KindStreamLate, 10*second)
			viewer.Attach(12600*millisecond, 2).Reason = history.ReasonRebalance
		}, counts{checker.LiveLag: 1}},
		{"replay", func(s *historytest.Script) { fallBehind(s, 5*second).Events[0].Profile.IsReplay = true }, nil},
		{"delivered in time but played late", func(s *historytest.Script) {
			s.Start(0, 10).Events[5].PlayAt += 2200 * millisecond
		}, counts{checker.LiveLag: 1}},
		{"frozen until it leaves", func(s *historytest.Script) {
			viewer := s.Start(0, 3)
			viewer.Add(history.KindStreamLate, 10*second)
			viewer.Leave(3 * second)
		}, counts{checker.LiveLag: 1}},
		{"jumps in time", func(s *historytest.Script) {
			viewer := s.Start(0, 3)
			viewer.Deliver(11*second, 4)
			viewer.Deliver(11500*millisecond, 5)
			viewer.Add(history.KindJump, 12400*millisecond).Sequence = 6
			viewer.Play(6, 10)
		}, nil},
		{"stream is late for everyone", func(s *historytest.Script) {
			for index := 3; index < len(s.Uploads); index++ {
				s.Uploads[index].Time += 2 * second
			}
			fallBehind(s, 5*second)
		}, nil},
	})
}

func TestSummaryDescribesEarliestViolations(t *testing.T) {
	script := historytest.NewScript(t)
	for index := range 8 {
		script.Join(time.Duration(8-index) * second).Leave(6 * second)
	}
	result, err := checker.CheckHistory(bytes.NewReader(script.Encode(t)))
	if err != nil {
		t.Fatal(err)
	}
	var summary strings.Builder
	if err := result.WriteSummary(&summary); err != nil {
		t.Fatal(err)
	}
	expected := "silent_stall  VIOLATED (8)\n    at 7.000s: viewer 7 (north, fixed, match, joined at 1.000s"
	if text := summary.String(); !strings.Contains(text, expected) || strings.Count(text, "    at ") != 5 {
		t.Errorf("summary = %q, expected 5 examples and %q", text, expected)
	}
}

func TestCheckHistoryValidatesFile(t *testing.T) {
	script := historytest.NewScript(t)
	script.Start(0, 3).Leave(0)
	file := string(script.Encode(t))
	for _, testCase := range []struct{ name, file, expected string }{
		{"CRLF and byte-order mark", "\ufeff" + strings.ReplaceAll(file, "\n", "\r\n"), ""},
		{"empty", "", "no trailer"},
		{"truncated", strings.Split(file, `{"trailer"`)[0], "no trailer"},
		{"other version", strings.Replace(file, `"version":2`, `"version":9`, 1), "line 1: header.version must be between 1 and 2, got 9"},
		{"unknown edge", strings.Replace(file, `"edge":0`, `"edge":44`, 1), "event.edge must be in [0, 4), got 44"},
		{"no join", strings.Replace(file, `"kind":"join"`, `"kind":"jump"`, 1), "must be a join"},
		{"no leave", strings.Replace(file, `"kind":"leave"`, `"kind":"jump"`, 1), "no leave event"},
		{"a report", `{"valid": true}`, "must have one of header"},
	} {
		_, err := checker.CheckHistory(strings.NewReader(testCase.file))
		if (err == nil) != (testCase.expected == "") || err != nil && !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("%s: error = %v, expected %q", testCase.name, err, testCase.expected)
		}
	}
}

func FuzzCheckHistory(f *testing.F) {
	script := historytest.NewScript(f)
	script.Uploads, script.Trailer.ReadBacks = script.Uploads[:4], script.Trailer.ReadBacks[:4]
	script.AddFault(killAt(3*second), 0)
	script.Trailer.SentBytes[0] = history.Series{1, 2, 3}
	viewer := script.Start(0, 2)
	viewer.Skip(6*second, 3, 3)
	viewer.Leave(9 * second)
	f.Add(script.Encode(f))
	f.Fuzz(func(t *testing.T, file []byte) {
		if result, err := checker.CheckHistory(bytes.NewReader(file)); (result == nil) == (err == nil) {
			t.Errorf("CheckHistory returned %v and %v, expected exactly one", result, err)
		}
	})
}
