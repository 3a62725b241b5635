package check_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/check"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

const (
	segmentDuration = 2 * time.Second
	segmentCount    = 20
	bitrate         = 100
)

func getSavedTime(sequence uint64) time.Duration { return time.Duration(sequence) * segmentDuration }

// newCorrectRecord returns a run in which one viewer plays every segment 1 s after it is saved.
// Event i of its session delivers sequence number i.
func newCorrectRecord() *record.Record {
	run := &record.Record{SegmentDuration: segmentDuration, Retention: time.Hour, MaxViewers: 1, MaxCapacity: 10 * bitrate}
	session := &record.Session{Interval: record.Interval{End: getSavedTime(segmentCount)}, Channel: "a", Transport: "udp"}
	for sequence := range uint64(segmentCount) {
		saved, digest := getSavedTime(sequence), fmt.Sprint("digest", sequence)
		run.Uploads = append(run.Uploads, record.Upload{
			Time: saved, Channel: "a", Sequence: sequence, IsAcknowledged: true, Duration: segmentDuration,
			Renditions: []record.Rendition{{Bitrate: bitrate, Length: 1, Digest: digest}},
		})
		run.Readbacks = append(run.Readbacks, record.Readback{Time: session.End, Channel: "a", Sequence: sequence})
		session.Events = append(session.Events, record.Event{
			Time: saved + 100*time.Millisecond, Type: record.EventSegment, Edge: "edge-1", Sequence: sequence, Bitrate: bitrate, Digest: digest, PlayAt: saved + time.Second,
		})
	}
	run.Sessions = []*record.Session{session}
	return run
}

func addFault(run *record.Record, role record.Role, node string) {
	run.Faults = append(run.Faults, record.Fault{Interval: record.Interval{Start: 9 * time.Second, End: 20 * time.Second}, Kind: record.FaultKill, Role: role, Node: node})
}

// moveViewer changes the edge from sequence number 5, which follows the start of addFault.
func moveViewer(run *record.Record) {
	for index := 5; index < segmentCount; index++ {
		run.Sessions[0].Events[index].Edge = "edge-2"
	}
}

// playParts delivers each segment in two halves, which play delay later than its Segment event says.
func playParts(run *record.Record, delay time.Duration) {
	session := run.Sessions[0]
	for _, event := range session.Events {
		for _, offset := range []time.Duration{0, segmentDuration / 2} {
			session.Parts = append(session.Parts, record.Event{
				Time: event.Time, Type: record.EventPart, Sequence: event.Sequence,
				PlayAt: event.PlayAt + delay + offset, Offset: offset, EndFraction: 0.5 + float64(offset)/float64(segmentDuration),
			})
		}
	}
}

// rebalanceViewer is moveViewer, with a return to the home region at each of moveTimes.
func rebalanceViewer(run *record.Record, moveTimes ...time.Duration) {
	moveViewer(run)
	session := run.Sessions[0]
	session.HomeRegion, run.EdgeRegions = "home", map[string]string{"edge-2": "home"}
	session.Events = append(session.Events, record.Event{Type: record.EventEdge, Edge: "edge-1"})
	for _, moveTime := range moveTimes {
		session.Events = append(session.Events, record.Event{Time: moveTime, Type: record.EventEdge, Edge: "edge-2", Detail: record.MoveRebalance})
	}
	slices.SortStableFunc(session.Events, func(a, b record.Event) int { return int(a.Time - b.Time) })
}

func loseRegion(run *record.Record, isRegional bool) {
	addFault(run, record.RoleEdge, "edge-1")
	addFault(run, record.RoleEdge, "edge-3")
	run.Faults[0].IsRegional, run.Faults[1].IsRegional = isRegional, isRegional
	moveViewer(run)
	delayUntil(run, 14100*time.Millisecond)
	addLateNotice(run)
}

// delayUntil delivers no segment from sequence number 5 before resumeTime.
func delayUntil(run *record.Record, resumeTime time.Duration) {
	for index := 5; index < segmentCount; index++ {
		event := &run.Sessions[0].Events[index]
		event.Time = max(event.Time, resumeTime)
	}
}

func addLateNotice(run *record.Record) {
	session := run.Sessions[0]
	session.Events = slices.Insert(session.Events, 5, record.Event{Time: 11 * time.Second, Type: record.EventLate, Edge: "edge-1"})
}

func skipSegment(run *record.Record, reason string) {
	event := &run.Sessions[0].Events[5]
	event.Type, event.LastSequence, event.Detail = record.EventSkip, event.Sequence, reason
}

func endChannel(run *record.Record, at time.Duration) {
	run.Uploads = append(run.Uploads, record.Upload{Time: at, Channel: "a", Sequence: segmentCount, IsAcknowledged: true, Duration: time.Millisecond})
}

func endSession(run *record.Record) {
	session := run.Sessions[0]
	session.Events = append(session.Events, record.Event{Time: session.End, Type: record.EventEnd})
}

func addSamples(run *record.Record, getValue func(minute int) float64) {
	for minute := range 30 {
		run.Samples = append(run.Samples, record.ResourceSample{
			Time: time.Duration(minute) * time.Minute, ProcessID: 1, Values: map[string]float64{record.ResourceGoroutines: getValue(minute)},
		})
	}
}

// stopReplicas stops replicaCount replicas from 9 s to 11 s, while sequence number 5 is uploaded and acknowledged.
func stopReplicas(run *record.Record, replicaCount int) {
	period := record.Interval{Start: 9 * time.Second, End: 11 * time.Second}
	for range replicaCount {
		run.Faults = append(run.Faults, record.Fault{Interval: period, Applied: period, Kind: record.FaultHungDisk, Role: record.RoleOrigin})
	}
}

func addEgress(run *record.Record, utilization float64) {
	run.MaxCapacity, run.EgressSamples = 8e6, map[string][]record.EgressSample{}
	for instant := time.Duration(0); instant < 10*time.Second; instant += time.Second {
		run.EgressSamples["edge-1"] = append(run.EgressSamples["edge-1"],
			record.EgressSample{Interval: record.Interval{Start: instant, End: instant}, ByteCount: int64(utilization * 1e6 * instant.Seconds())})
	}
}

// resumeWithOldSegment freezes the viewer of a lossy edge from 11 s to 15 s, and then plays sequence number 5 until a jump at jumpTime.
// No acknowledgement follows within 1 s.
func resumeWithOldSegment(run *record.Record, jumpTime time.Duration) {
	addFault(run, record.RolePublisher, "publisher-1")
	addFault(run, record.RoleEdge, "edge-1")
	run.Faults[1].Kind = record.FaultPacketLoss
	for index := range run.Uploads[8:] {
		run.Uploads[8+index].Time = max(14*time.Second, getSavedTime(uint64(7+index)))
	}
	session := run.Sessions[0]
	session.End, session.Events = 16*time.Second, session.Events[:6]
	session.Events[5].Time, session.Events[5].PlayAt = 15*time.Second, 15*time.Second
	session.Events = append(session.Events, record.Event{Time: jumpTime, Type: record.EventJump, Sequence: 7})
	addLateNotice(run)
}

// resizeSegments gives every segment duration, and plays each playDelay after it is saved.
func resizeSegments(run *record.Record, duration, playDelay time.Duration) {
	session := run.Sessions[0]
	session.End = segmentCount * duration
	for index := range run.Uploads {
		savedTime := time.Duration(index) * duration
		run.Uploads[index].Time, run.Uploads[index].Duration = savedTime, duration
		session.Events[index].Time, session.Events[index].PlayAt = savedTime, savedTime+playDelay
	}
}

func stallUnderPacketLoss(run *record.Record, lossyEdge string) {
	addFault(run, record.RoleEdge, lossyEdge)
	run.Faults[0].Kind = record.FaultPacketLoss
	delayUntil(run, 14100*time.Millisecond)
	addLateNotice(run)
}

// recordCase is a change to newCorrectRecord, and the checks that must fail after it, in alphabetical order.
type recordCase struct {
	name     string
	modify   func(run *record.Record)
	expected []string
}

func TestCheckRecord(t *testing.T) {
	runRecordCases(t, []recordCase{
		{"correct run", func(*record.Record) {}, nil},
		{"failed readback", func(run *record.Record) { run.Readbacks[3].Error = "status 404" }, []string{check.Durability}},
		{"failed readback after expiry", func(run *record.Record) { run.Readbacks[3].Error, run.Retention = "status 410", time.Second }, nil},
		{"acknowledgement by two replicas", func(run *record.Record) { stopReplicas(run, 1) }, nil},
		{"acknowledgement by one replica", func(run *record.Record) { stopReplicas(run, 2) }, []string{check.Quorum}},
		{"other bytes", func(run *record.Record) { run.Sessions[0].Events[3].Digest = "other" }, []string{check.Integrity}},
		{"bytes that nobody sent", func(run *record.Record) { run.Uploads = run.Uploads[:segmentCount-1] }, []string{check.Integrity}},
		{"another rendition's bytes over HLS", func(run *record.Record) {
			run.Sessions[0].Transport = record.TransportHLS
			run.Uploads[3].Renditions = slices.Insert(run.Uploads[3].Renditions, 0, record.Rendition{Bitrate: 1, Length: 1, Digest: "lower"})
		}, []string{check.Integrity}},
		{"two acknowledged versions", func(run *record.Record) {
			second := run.Uploads[3]
			second.Renditions = []record.Rendition{{Bitrate: bitrate, Length: 1, Digest: "other"}}
			run.Uploads = append(run.Uploads, second)
		}, []string{check.Integrity}},
		{"unmarked skip", func(run *record.Record) { run.Sessions[0].Events = slices.Delete(run.Sessions[0].Events, 5, 6) }, []string{check.Order}},
		{"repeated segment", func(run *record.Record) {
			run.Sessions[0].Events = slices.Insert(run.Sessions[0].Events, 5, run.Sessions[0].Events[5])
		}, []string{check.Order}},
		{"false gap", func(run *record.Record) { skipSegment(run, record.SkipGap) }, []string{check.Absence}},
		{"true gap", applyAll(saveGap, killPublisher), nil},
		{"skip in a replay", func(run *record.Record) {
			skipSegment(run, "late")
			run.Sessions[0].ReplayOffset, run.Sessions[0].IsLossy = time.Minute, true
		}, []string{check.Absence}},
		{"false end", endSession, []string{check.Absence}},
		{"true end", func(run *record.Record) { endSession(run); endChannel(run, 42*time.Second) }, nil},
		{"end just after a segment", func(run *record.Record) { endChannel(run, 39*time.Second) }, []string{check.Health}},
		{"crash", func(run *record.Record) { run.Failures = []record.Failure{{Message: "exited"}} }, []string{check.Health}},
		{"false denial", func(run *record.Record) {
			run.Sessions[0].Events = append(run.Sessions[0].Events, record.Event{Type: record.EventFailure})
		}, []string{check.Health}},
		{"too many viewers", func(run *record.Record) { run.Sessions = append(run.Sessions, run.Sessions[0]) }, []string{check.Capacity}},
		{"egress at the capacity", func(run *record.Record) { addEgress(run, 1) }, nil},
		{"egress above the capacity", func(run *record.Record) { addEgress(run, 1.05) }, []string{check.Egress}},
		{"egress above the capacity under packet loss", func(run *record.Record) {
			addEgress(run, 1.05)
			addFault(run, record.RoleEdge, "edge-1")
			run.Faults[0].Start, run.Faults[0].Kind = 0, record.FaultPacketLoss
		}, []string{check.Egress}},
		{"unknown edge", func(run *record.Record) {
			for index := range run.Sessions[0].Events {
				run.Sessions[0].Events[index].Edge = ""
			}
		}, []string{check.Health}},
		{"silent stall", func(run *record.Record) {
			addFault(run, record.RolePublisher, "publisher-1")
			delayUntil(run, 14*time.Second)
		}, []string{check.SilentStall}},
		{"announced stall under a fault", func(run *record.Record) {
			addFault(run, record.RolePublisher, "publisher-1")
			delayUntil(run, 14*time.Second)
			addLateNotice(run)
		}, nil},
		{"announced stall without a fault", func(run *record.Record) { delayUntil(run, 14*time.Second); addLateNotice(run) }, []string{check.Progress}},
		{"announced stall under one steering node's fault", func(run *record.Record) {
			addFault(run, record.RoleSteering, "steering-1")
			delayUntil(run, 14100*time.Millisecond)
			addLateNotice(run)
		}, []string{check.Progress}},
		{"recovery within 5 s of one steering node's fault", func(run *record.Record) {
			addFault(run, record.RoleSteering, "steering-1")
			delayUntil(run, 13900*time.Millisecond)
			addLateNotice(run)
		}, nil},
		{"announced stall on a lossy edge", func(run *record.Record) { stallUnderPacketLoss(run, "edge-1") }, []string{check.Progress}},
		{"announced stall beside a lossy edge", func(run *record.Record) { stallUnderPacketLoss(run, "edge-2") }, []string{check.Progress}},
		{"timely failover", func(run *record.Record) {
			addFault(run, record.RoleEdge, "edge-1")
			moveViewer(run)
			delayUntil(run, 12*time.Second)
		}, nil},
		{"slow failover", func(run *record.Record) {
			addFault(run, record.RoleEdge, "edge-1")
			moveViewer(run)
			delayUntil(run, 14100*time.Millisecond)
			addLateNotice(run)
		}, []string{check.Failover, check.Progress}},
		{"slow failover after a segment from the failing edge", func(run *record.Record) {
			addFault(run, record.RoleEdge, "edge-1")
			run.Faults[0].Start = 7 * time.Second
			moveViewer(run)
			delayUntil(run, 14*time.Second)
			addLateNotice(run)
		}, []string{check.Failover, check.Progress}},
		{"failover with a skip", func(run *record.Record) {
			addFault(run, record.RoleEdge, "edge-1")
			moveViewer(run)
			skipSegment(run, "late")
		}, []string{check.Failover}},
		{"failover with a false gap", func(run *record.Record) {
			addFault(run, record.RoleEdge, "edge-1")
			moveViewer(run)
			skipSegment(run, record.SkipGap)
		}, []string{check.Absence}},
		{"skip after an edge has returned", func(run *record.Record) {
			addFault(run, record.RoleEdge, "edge-1")
			run.Faults[0].Start, run.Faults[0].Applied.End = time.Second, 2*time.Second
			skipSegment(run, "late")
		}, nil},
		{"viewer of another edge moves", func(run *record.Record) { addFault(run, record.RoleEdge, "edge-3"); moveViewer(run) }, []string{check.Bystander}},
		{"move after one shield's death", func(run *record.Record) { addFault(run, record.RoleShield, "shield-1"); moveViewer(run) }, []string{check.Bystander}},
		{"rebalancing move", func(run *record.Record) { rebalanceViewer(run, 9*time.Second) }, nil},
		{"two rebalancing moves", func(run *record.Record) { rebalanceViewer(run, 9*time.Second, 38*time.Second) }, []string{check.Rebalancing}},
		{"rebalancing move 6 s after a death", func(run *record.Record) {
			addFault(run, record.RoleEdge, "edge-3")
			run.Faults[0].Start, run.Faults[0].Applied.End = 3*time.Second, 20*time.Second
			rebalanceViewer(run, 9*time.Second)
		}, []string{check.Rebalancing}},
		{"slow failover from two dead edges", func(run *record.Record) { loseRegion(run, false) }, nil},
		{"slow failover from a dead region", func(run *record.Record) { loseRegion(run, true) }, []string{check.Failover, check.Progress}},
		{"skip after one shield's death", func(run *record.Record) { addFault(run, record.RoleShield, "shield-1"); skipSegment(run, "late") }, []string{check.Continuity}},
		{"playback 7 s behind", func(run *record.Record) {
			for index := range run.Sessions[0].Events {
				run.Sessions[0].Events[index].PlayAt += 4 * time.Second
			}
		}, []string{check.LiveLag}},
		{"parts 3 s behind", func(run *record.Record) { playParts(run, 0) }, nil},
		{"parts 7 s behind", func(run *record.Record) { playParts(run, 4*time.Second) }, []string{check.LiveLag}},
		{"first segment from steering", func(run *record.Record) { run.Sessions[0].Events[0].Edge = record.SourceSteering }, nil},
		{"playback 4.5 s behind short segments", func(run *record.Record) { resizeSegments(run, time.Second, 4*time.Second) }, nil},
		{"playback 7.5 s behind long segments", func(run *record.Record) { resizeSegments(run, 4*time.Second, 4*time.Second) }, []string{check.LiveLag}},
		{"timely jump after a freeze", func(run *record.Record) { resumeWithOldSegment(run, 15400*time.Millisecond) }, nil},
		{"late jump after a freeze", func(run *record.Record) { resumeWithOldSegment(run, 15900*time.Millisecond) }, []string{check.LiveLag}},
		{"goroutine leak", func(run *record.Record) { addSamples(run, func(minute int) float64 { return float64(50 + 10*minute) }) }, []string{check.Resources}},
		{"another node reuses a process ID", func(run *record.Record) {
			addSamples(run, func(minute int) float64 { return float64(50 + 100*(minute/20)) })
			for index := range run.Samples[20:] {
				run.Samples[20+index].Node = "origin-2"
			}
		}, nil},
		{"goroutines level off", func(run *record.Record) {
			addSamples(run, func(minute int) float64 { return float64(50 + 10*min(minute, 9)) })
		}, nil},
	})
}

func runRecordCases(t *testing.T, cases []recordCase) {
	t.Helper()
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			run := newCorrectRecord()
			testCase.modify(run)
			violations := check.CheckRecord(run).Violations
			var names []string
			for _, violation := range violations {
				names = append(names, violation.Check)
			}
			if slices.Sort(names); !slices.Equal(slices.Compact(names), testCase.expected) {
				t.Errorf("violations are %v, expected those of checks %v", violations, testCase.expected)
			}
		})
	}
}

func TestDelayedShare(t *testing.T) {
	run := newCorrectRecord()
	run.SchedulingDelays = []record.Interval{{Start: time.Second, End: 2 * time.Second}, {Start: 5 * time.Second, End: 14 * time.Second}}
	if share := check.CheckRecord(run).DelayedShare; share != 0.25 {
		t.Errorf("the delayed share is %v, expected 10 s of 40 s", share)
	}
}

func TestSchedulingDelayExplainsOnlyItsOwnLength(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{800 * time.Millisecond: false, time.Second: true} {
		run := newCorrectRecord()
		addFault(run, record.RolePublisher, "publisher-1")
		delayUntil(run, 14*time.Second) // 0.9 s over the limit
		run.Readbacks[0].Error = "status 404"
		run.SchedulingDelays = []record.Interval{{Start: 10 * time.Second, End: 10*time.Second + delay}, {Start: 30 * time.Second, End: time.Minute}}
		violations := check.CheckRecord(run).Violations
		if len(violations) != 2 || violations[0].IsExplainedByScheduling() != expected || violations[1].IsExplainedByScheduling() {
			t.Errorf("delay %v: violations are %v, expected a silent stall with explanation %t and an unexplained loss", delay, violations, expected)
		}
	}
}
