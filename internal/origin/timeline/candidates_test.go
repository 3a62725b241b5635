package timeline

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	millisecond = time.Millisecond
	second      = time.Second
	missedName  = "match" + media.MissedSuffix
)

// testLog applies commands as a replica reads them. After each upload it replaces the State by its snapshot, and checks the file references.
type testLog struct {
	*testing.T
	*State
	now, retention time.Duration
	references     map[upload.Segment]int
	labels         map[media.Digest]string
	// clockOffsets is the argument of SelectSavedAt.
	clockOffsets []time.Duration
}

func newTestLog(t *testing.T) *testLog {
	return &testLog{T: t, State: newState(t), retention: time.Hour, references: make(map[upload.Segment]int), labels: make(map[media.Digest]string)}
}

func (l *testLog) getWallTime() time.Time { return time.Unix(1_800_000_000, 0).Add(l.now).UTC() }

func (l *testLog) applyCommand(command Command) upload.Result {
	var decoded Command
	testutil.RequireSuccess(l, json.Unmarshal(testutil.RequireValue(json.Marshal(command)), &decoded))
	change := l.Apply(&decoded)
	for _, segment := range change.Added {
		l.references[segment]++
	}
	for _, segment := range change.Removed {
		l.references[segment]--
	}
	surplus := maps.Clone(l.references)
	for _, segment := range l.ListSegments() {
		surplus[segment]--
	}
	for segment, count := range surplus {
		if count != 0 {
			l.Fatalf("the changes give %q %d references more than the state", l.labels[segment.Digest], count)
		}
	}
	return change.Result
}

func (l *testLog) advanceTo(now time.Duration) {
	for next := l.now.Truncate(ClockStep) + ClockStep; next <= now; next += ClockStep {
		l.now = next
		l.applyCommand(NewClockStep(1, l.retention, l.getWallTime()))
	}
	l.now = now
}

func (l *testLog) uploadAt(now time.Duration, entries ...upload.Entry) upload.Result {
	l.Helper()
	l.advanceTo(now)
	for index := range entries {
		testutil.RequireSuccess(l, entries[index].Validate())
	}
	command := NewCommand(1, entries, l.retention)
	if command.SavedAt = l.getWallTime(); l.clockOffsets != nil {
		command.Time = command.getTime()
		command.SavedAt = l.SelectSavedAt(&command, l.clockOffsets)
	}
	result := l.applyCommand(command)
	l.State = testutil.RequireValue(Decode(testutil.RequireValue(l.Clone().Encode())))
	return result
}

// newCandidate takes a label such as "a1", whose letter is the session and the publisher, and whose number is the index.
func (l *testLog) newCandidate(label string, changes ...func(*upload.Entry)) upload.Entry {
	entry := newEntry(uint64(label[0]), 0, label, "")
	entry.Candidate.Session, l.labels[entry.Renditions[0].Digest] = entry.PublisherID, label
	testutil.RequireValue(fmt.Sscanf(label[1:], "%d", &entry.Candidate.Index))
	for _, change := range changes {
		change(&entry)
	}
	return entry
}

func withAge(age time.Duration) func(*upload.Entry) {
	return func(entry *upload.Entry) { entry.Candidate.MinEndAge, entry.Candidate.MaxEndAge = age, age }
}

func withDuration(duration time.Duration) func(*upload.Entry) {
	return func(entry *upload.Entry) { entry.Duration = duration }
}

func withTimestamp(start time.Duration) func(*upload.Entry) {
	return func(entry *upload.Entry) {
		entry.Candidate.HasSharedTimestamps, entry.Renditions[0].TimeScale, entry.Renditions[0].FirstTimestamp = true, 90_000, start.Milliseconds()*90
	}
}

func withSequence(sequence uint64) func(*upload.Entry) {
	return func(entry *upload.Entry) { entry.Sequence, entry.Candidate = sequence, upload.Candidate{} }
}

func continueSessionA(entry *upload.Entry) {
	entry.Candidate.ContinuedSession, entry.PublisherID = 'a', 'a'
}

func makeFiller(entry *upload.Entry) {
	entry.Candidate.Kind, entry.Renditions[0].IsFiller = upload.KindGap, true
}

func makeLate(entry *upload.Entry) { entry.IsLate = true }

func makeIdle(entry *upload.Entry) { entry.Candidate.Kind, entry.Renditions = upload.KindIdle, nil }

func makeEnd(entry *upload.Entry) {
	upload.RemoveSegment(&entry.Renditions[0])
	withAge(12 * second)(entry)
	entry.IsEnd, entry.Duration, entry.Candidate.Kind, entry.Candidate.EndDelay = true, millisecond, upload.KindEnd, 12*second
}

func makeOperatorEnd(entry *upload.Entry) {
	makeEnd(entry)
	withAge(0)(entry)
	entry.Candidate.EndDelay, entry.Candidate.IsOperatorEnd = 0, true
}

// requireLabels compares the entries of the channel name, without the copies. A discontinuity is "|".
func (l *testLog) requireLabels(name, expected string) {
	l.Helper()
	l.requireEntries(name, expected, false)
}

// requireCopies compares the copies among the missed media.
func (l *testLog) requireCopies(expected string) {
	l.Helper()
	l.requireEntries(missedName, expected, true)
}

func (l *testLog) requireEntries(name, expected string, isCopy bool) {
	l.Helper()
	var labels []string
	var entries []*media.Entry
	channel := cmp.Or(l.Channels[name], &Channel{})
	for _, entry := range channel.Entries {
		isListed := channel.IsCopy(entry.Sequence) == isCopy
		if entry.IsEnd && name == missedName {
			isListed = !isCopy && len(entries) > 0 && !entries[len(entries)-1].IsEnd
		}
		if isListed {
			entries = append(entries, entry)
		}
	}
	for index, entry := range entries {
		if index > 0 && entry.Discontinuity != entries[index-1].Discontinuity {
			labels = append(labels, "|")
		}
		labels = append(labels, cmp.Or(l.labels[entry.Renditions[0].Digest], map[bool]string{true: "end", false: "gap"}[entry.IsEnd]))
	}
	if actual := strings.Join(labels, " "); actual != expected {
		l.Fatalf("at %s: expected %q in %s, got %q", l.now, expected, name, actual)
	}
}

func (l *testLog) requireDecisions(result upload.Result, expected string) {
	l.Helper()
	if actual := fmt.Sprint(result.Outcome, " ", result.Decisions); actual != expected {
		l.Fatalf("at %s: expected %s, got %s", l.now, expected, actual)
	}
}

func TestClockStepAppendsTheStandbyAtTheCadence(t *testing.T) {
	l := newTestLog(t)
	l.requireDecisions(l.uploadAt(2*second, l.newCandidate("a1")), "saved [{appended 1}]")
	l.requireDecisions(l.uploadAt(2300*millisecond, l.newCandidate("b1")), "saved [{held 0}]")
	l.uploadAt(4*second, l.newCandidate("a2"))
	l.requireDecisions(l.uploadAt(4300*millisecond, l.newCandidate("b1"), l.newCandidate("a1"), l.newCandidate("b2")), "saved [{covered 0} {appended 1} {held 0}]")
	l.uploadAt(6300*millisecond, l.newCandidate("b3"))
	l.uploadAt(7*second, l.newCandidate("a2", makeIdle))
	l.requireLabels("match", "a1 a2 | b2")
	if duration := l.MeasureExtension([]upload.Entry{l.newCandidate("b3"), l.newCandidate("a3"), l.newCandidate("b4")}); duration != 4*second {
		t.Errorf("expected b3 and b4 to extend the timeline by 4s, got %s", duration)
	}
	l.advanceTo(8 * second)
	l.requireLabels("match", "a1 a2 | b2 b3")
	if entry := l.Channels["match"].Entries[3]; !entry.SavedAt.Equal(l.getWallTime()) || entry.HoldDuration != second {
		t.Errorf("expected the time of the clock step and a hold of 1s, got %+v", entry)
	}
}

func TestOutageOfACommonPublisherCausesNoTakeover(t *testing.T) {
	for expected, hasPrimary := range map[string]bool{"a1 a2": true, "a1 | b1 b2": false} {
		l := newTestLog(t)
		usePublisherA := func(entry *upload.Entry) { entry.PublisherID = 'a' }
		l.uploadAt(2*second, l.newCandidate("a1"))
		l.uploadAt(2300*millisecond, l.newCandidate("b1", usePublisherA))
		if l.uploadAt(11*second, l.newCandidate("b2", usePublisherA, withAge(6700*millisecond))); hasPrimary {
			l.uploadAt(11*second, l.newCandidate("a2", withAge(7*second)))
		}
		l.advanceTo(16 * second)
		l.requireLabels("match", expected)
	}
}

func TestRemainderWithoutSegmentsKeepsTheSessionAndItsLaggingAudio(t *testing.T) {
	l := newTestLog(t)
	for index, label := range []string{"1", "2", "3"} {
		lag := time.Duration(index) * 2 * second
		l.uploadAt(lag+2*second, l.newCandidate("a"+label, func(entry *upload.Entry) { entry.Candidate.AudioLag = lag }), l.newCandidate("b"+label))
	}
	l.uploadAt(7*second, l.newCandidate("a4", withDuration(media.RemainderDuration), withAge(second), func(entry *upload.Entry) {
		upload.RemoveSegment(&entry.Renditions[0])
		entry.Candidate.AudioLag = 4 * second
	}))
	l.requireLabels("match", "a1 a2 a3 gap")
	l.advanceTo(20 * second)
	l.requireLabels("match", "a1 a2 a3 gap | b2 b3")
}

func TestJitterAtTheStartIsNoMissedMedia(t *testing.T) {
	l := newTestLog(t)
	l.uploadAt(2*second, l.newCandidate("a1"))
	l.requireDecisions(l.uploadAt(2*second, l.newCandidate("b1", withAge(70*millisecond))), "saved [{covered 0}]")
}

func TestContinuedSessionIsNoDiscontinuity(t *testing.T) {
	for expected, hasStandby := range map[string]bool{"a1 c1 c2": false, "a1 | b1 b2 | c2": true} {
		l := newTestLog(t)
		l.uploadAt(2*second, l.newCandidate("a1"))
		if hasStandby {
			l.uploadAt(4*second, l.newCandidate("b1"))
			l.uploadAt(6*second, l.newCandidate("b2"), l.newCandidate("b2", makeIdle))
		}
		// The estimate puts the filler before the timeline's end.
		l.uploadAt(8*second, l.newCandidate("c1", continueSessionA, makeFiller, withAge(6*second)), l.newCandidate("c2", continueSessionA))
		l.advanceTo(20 * second)
		l.requireLabels("match", expected)
	}
}

func TestFillerWaitsForTheBacklogOfAnUnreachableSession(t *testing.T) {
	l := newTestLog(t)
	l.uploadAt(2*second, l.newCandidate("a1"), l.newCandidate("b1"))
	l.uploadAt(4*second, l.newCandidate("a2", makeFiller))
	l.uploadAt(50*second, l.newCandidate("b2", withAge(46*second)))
	l.requireLabels("match", "a1 | b2")
}

func TestEndsOfAStream(t *testing.T) {
	for name, test := range map[string]struct {
		run                      func(l *testLog)
		expected, expectedMissed string
	}{
		"a stopped standby ends nothing": {func(l *testLog) {
			l.uploadAt(4*second, l.newCandidate("a2"))
			l.uploadAt(14*second, l.newCandidate("b2", makeEnd))
			l.advanceTo(100 * second)
		}, "a1 a2", ""},
		"an end waits for an unreachable session": {func(l *testLog) {
			l.uploadAt(14*second, l.newCandidate("a2", makeEnd))
			l.uploadAt(60*second, l.newCandidate("b2", withAge(56*second)))
		}, "a1 | b2", ""},
		"an operator's end waits only for the leases": {func(l *testLog) {
			l.uploadAt(3*second, l.newCandidate("o1", makeOperatorEnd))
			l.requireLabels("match", "a1")
			l.uploadAt(6*second, l.newCandidate("p1", makeOperatorEnd))
		}, "a1 | end", ""},
		"an operator's end precedes the next encoder": {func(l *testLog) {
			l.uploadAt(9*second, l.newCandidate("o1", makeOperatorEnd), l.newCandidate("c1", withAge(millisecond)))
		}, "a1 | end | c1", ""},
		"an operator's end stops no running encoder": {func(l *testLog) {
			l.uploadAt(3*second, l.newCandidate("o1", makeOperatorEnd))
			l.uploadAt(4*second, l.newCandidate("a2"))
			l.uploadAt(6*second, l.newCandidate("a3"))
			l.advanceTo(100 * second)
		}, "a1 a2 a3", ""},
		"a backlog follows an operator's end": {func(l *testLog) {
			l.uploadAt(9*second, l.newCandidate("o1", makeOperatorEnd))
			l.uploadAt(30*second, l.newCandidate("a2", withAge(26*second)))
		}, "a1 | end", "a2"},
		"both encoders reach the end of their input": {func(l *testLog) {
			l.uploadAt(2400*millisecond, l.newCandidate("a2", withDuration(400*millisecond)))
			l.uploadAt(3200*millisecond, l.newCandidate("b2", withDuration(400*millisecond)))
			l.uploadAt(14400*millisecond, l.newCandidate("a3", makeEnd))
			l.uploadAt(15200*millisecond, l.newCandidate("b3", makeEnd))
		}, "a1 a2 end", ""},
		"a paused encoder sends its last segment after the end": {func(l *testLog) {
			l.uploadAt(4*second, l.newCandidate("a2"), l.newCandidate("b1", makeIdle))
			l.uploadAt(16*second, l.newCandidate("a3", makeEnd))
			l.uploadAt(60*second, l.newCandidate("b2", func(entry *upload.Entry) { entry.Candidate.MaxEndAge = 56 * second }))
			l.advanceTo(100 * second)
		}, "a1 a2 end", "b2 end"},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTestLog(t)
			l.uploadAt(2*second, l.newCandidate("a1"), l.newCandidate("b1"))
			test.run(l)
			l.requireLabels("match", test.expected)
			l.requireLabels(missedName, test.expectedMissed)
		})
	}
}

func TestPassedBacklogBecomesMissedMedia(t *testing.T) {
	l := newTestLog(t)
	l.retention = time.Minute
	l.uploadAt(2*second, l.newCandidate("a1"))
	l.uploadAt(8*second, l.newCandidate("b4"))
	for _, now := range []time.Duration{20 * second, 21 * second} {
		result := l.uploadAt(now, l.newCandidate("a2", withAge(now-4*second)), l.newCandidate("a3", withAge(now-6*second)), l.newCandidate("a4", withAge(now-8*second)))
		l.requireDecisions(result, "saved [{missed 1} {missed 2} {covered 0}]")
	}
	l.advanceTo(30 * second)
	l.requireLabels("match", "a1 | b4")
	l.requireLabels(missedName, "a2 a3 end")
	if entry := l.Channels["match"].Entries[1]; entry.Revision != 1 || entry.Tags != "#EXT-X-SPILLWAY-MISSED:CHANNEL=\"match.missed\",SEQUENCE=1\n" {
		t.Errorf("expected one revision that names the missed media, got %+v", entry)
	}
	l.advanceTo(80 * second)
	l.requireLabels(missedName, "a2 a3 end")
	if l.advanceTo(100 * second); len(l.ListSegments()) > 0 {
		t.Errorf("expected every segment to expire, got %v", l.ListSegments())
	}
}

func TestLateSegmentsFollowTheirCandidate(t *testing.T) {
	l := newTestLog(t)
	newLate := func(label string) upload.Entry {
		return l.newCandidate(label, makeLate, func(entry *upload.Entry) { entry.Renditions = newEntry(0, 0, "", "late "+label).Renditions })
	}
	l.uploadAt(2*second, l.newCandidate("a1"), l.newCandidate("c1"))
	l.uploadAt(4*second, l.newCandidate("b2"), l.newCandidate("d1", withAge(4*second)))
	for range 2 {
		result := l.uploadAt(5*second, newLate("a1"), newLate("b2"), newLate("c1"), newLate("d1"), newLate("e1"))
		l.requireDecisions(result, "saved [{appended 1} {held 0} {covered 0} {missed 2} {covered 0}]")
	}
	l.advanceTo(10 * second)
	l.requireLabels("match", "a1 | b2")
	l.requireLabels(missedName, "d1")
	for label, entry := range map[string]*media.Entry{"a1": l.Channels["match"].Entries[0], "b2": l.Channels["match"].Entries[1], "d1": l.Channels[missedName].Entries[1]} {
		if late := entry.Renditions[1]; late.Digest != media.ComputeDigest([]byte("late "+label)) || late.Late != (label != "b2") {
			t.Errorf("expected the late segment of %s, got %+v", label, late)
		}
	}
	for range 2 {
		l.uploadAt(11*second, l.newCandidate("a1 conflict", makeLate))
		l.requireLabels(missedName, "d1 | a1 conflict")
	}
}

func TestLateMediaReplacesFiller(t *testing.T) {
	l := newTestLog(t)
	l.uploadAt(2*second, l.newCandidate("a1"))
	l.uploadAt(4*second, l.newCandidate("a2 filler", makeFiller))
	l.uploadAt(5*second, l.newCandidate("a2", makeLate), l.newCandidate("a2 filler", makeFiller), l.newCandidate("a2 filler", makeFiller, makeLate))
	l.requireLabels("match", "a1 a2")
	if served := l.Channels["match"].Entries[1].RestoreFiller().Renditions[0]; l.labels[served.Digest] != "a2 filler" || len(l.ListSegments()) != 3 {
		t.Errorf("expected the served filler to be retained, got %+v among %d segments", served, len(l.ListSegments()))
	}
}

func TestNumberedEntriesAndCandidatesShareAChannel(t *testing.T) {
	l := newTestLog(t)
	l.uploadAt(2*second, l.newCandidate("a1", withSequence(1)))
	l.requireDecisions(l.uploadAt(2300*millisecond, l.newCandidate("b1")), "saved [{held 0}]")
	l.uploadAt(4*second, l.newCandidate("a2", withSequence(2)))
	l.uploadAt(4300*millisecond, l.newCandidate("b2"))
	l.uploadAt(6300*millisecond, l.newCandidate("b3"))
	l.advanceTo(7900 * millisecond)
	l.requireLabels("match", "a1 a2")
	l.requireDecisions(l.uploadAt(8*second, l.newCandidate("a4", withSequence(5))), "channel_busy []")
	if lease := l.GetLease("match", func(uint64) time.Time { return l.getWallTime() }); lease.PublisherID != 'b' || lease.SourceAge != 1700*millisecond {
		t.Errorf("expected the lease of b with the age of b3, got %+v", lease)
	}
	l.uploadAt(12*second, l.newCandidate("a4", withSequence(5)))
	// Publisher a has been upgraded.
	l.uploadAt(14*second, l.newCandidate("c1", func(entry *upload.Entry) { entry.PublisherID = 'a' }))
	l.requireLabels("match", "a1 a2 | b2 b3 | a4 | c1")
}

func TestBacklogForANumberedGapIsMissedMedia(t *testing.T) {
	l := newTestLog(t)
	l.uploadAt(2*second, l.newCandidate("a1", withSequence(1)))
	l.uploadAt(4*second, newEntry('a', 2, "", ""))
	l.uploadAt(8*second, l.newCandidate("a3", withSequence(3)), l.newCandidate("a4", withSequence(4)))
	l.requireDecisions(l.uploadAt(9*second, l.newCandidate("b2", withAge(5*second)), l.newCandidate("b3", withAge(3*second))), "saved [{missed 1} {covered 0}]")
}

func TestLossKeepsHeldMediaAndReusesNoNumber(t *testing.T) {
	l := newTestLog(t)
	l.uploadAt(2*second, l.newCandidate("a1"))
	l.uploadAt(2300*millisecond, l.newCandidate("b1"))
	known := upload.ChannelStatus{LastSequence: 3, End: 6 * second, TimelineID: l.ID}
	l.requireDecisions(l.uploadAt(3*second, l.newCandidate("a4", func(entry *upload.Entry) { entry.Known = known })), "saved [{appended 4}]")
	l.requireLabels("match", "a1 gap gap | a4")
	l.requireLabels(missedName, "b1")
}

func TestRepeatedCandidateOfALostEntryIsSavedAgain(t *testing.T) {
	l := newTestLog(t)
	l.uploadAt(2*second, l.newCandidate("a1"))
	epoch := NewCommand(1, nil, time.Hour)
	epoch.ShieldEnds = l.ListShieldEnds(map[string]upload.ChannelStatus{"match": {LastSequence: 2, End: 4 * second, SavedAt: l.getWallTime()}})
	l.uploadAt(4*second, l.newCandidate("a2"))
	l.applyCommand(epoch)
	l.requireDecisions(l.uploadAt(5*second, l.newCandidate("a2", withAge(second))), "saved [{missed 1}]")
	l.requireLabels("match", "a1 gap")
}

func TestUploadFromASocketBufferRepeatsAndCoversNothing(t *testing.T) {
	l := newTestLog(t)
	l.uploadAt(2*second, l.newCandidate("b1"), l.newCandidate("a1"), l.newCandidate("b1", makeIdle))
	l.uploadAt(4*second, l.newCandidate("a2"))
	// Both uploads have waited at a paused replica, so their ages are too low.
	l.uploadAt(20*second, l.newCandidate("a1"))
	l.uploadAt(20*second, l.newCandidate("a3"))
	l.uploadAt(20*second, l.newCandidate("a4", withAge(12*second)))
	l.uploadAt(20*second, l.newCandidate("b4", withAge(12*second)), l.newCandidate("b5", withAge(10*second)))
	l.advanceTo(30 * second)
	l.requireLabels("match", "b1 | a2 a3 a4 | b5")
	l.requireLabels(missedName, "")
}

func TestSharedTimestampsThatBeginAgainLoseNothing(t *testing.T) {
	l := newTestLog(t)
	for index, start := range []time.Duration{0, 2 * second, 0, 2 * second} {
		now := time.Duration(index+1) * 2 * second
		if index < 3 {
			l.uploadAt(now, l.newCandidate(fmt.Sprint("a", index+1), withTimestamp(start)))
		}
		l.uploadAt(now+900*millisecond, l.newCandidate(fmt.Sprint("b", index+1), withTimestamp(start)))
	}
	l.uploadAt(100*second, l.newCandidate("c1", withTimestamp(0)))
	l.advanceTo(110 * second)
	l.requireLabels("match", "a1 a2 a3 | b4 | c1")
	l.requireLabels(missedName, "")
}

func TestLimitsRefuseCandidatesAndLoseNone(t *testing.T) {
	l := newTestLog(t)
	l.uploadAt(2*second, l.newCandidate("a1"))
	var large, sessions []upload.Entry
	for index := range uint64(40) {
		large = append(large, l.newCandidate(fmt.Sprint("b", index+1), func(entry *upload.Entry) { entry.Renditions[0].Length = 8 << 20 }))
		sessions = append(sessions, l.newCandidate("c1", func(entry *upload.Entry) { entry.Candidate.Session += index }))
	}
	for expectedCount, entries := range [][]upload.Entry{30: sessions, 32: large} {
		if len(entries) == 0 {
			continue
		}
		l.uploadAt(3*second, large[0])
		if result := l.uploadAt(3*second, entries...); result.Outcome != upload.ChannelBusy || result.SavedCount != expectedCount {
			t.Errorf("expected channel_busy after %d candidates, got %+v", expectedCount, result)
		}
	}
	l.requireDecisions(l.uploadAt(4*second, l.newCandidate("a2")), "saved [{appended 2}]")
	for _, entries := range [][]upload.Entry{large[32:], sessions[30:]} {
		if result := l.uploadAt(5*second, entries...); result.Outcome != upload.Saved {
			t.Errorf("expected room once the timeline has advanced, got %+v", result)
		}
	}
}

func TestMissedMediaNeedsNoFreeChannel(t *testing.T) {
	l := newTestLog(t)
	l.uploadAt(10*second, l.newCandidate("a5"))
	l.uploadAt(11*second, l.newCandidate("b1", withAge(9*second)))
	for index := range MaxChannelCount {
		entry := l.newCandidate("a5", func(entry *upload.Entry) {
			entry.Channel, entry.Candidate.SpoolDelay = fmt.Sprintf("%064d", index), time.Duration(index%2)*second
		})
		command := NewCommand(1, []upload.Entry{entry}, time.Hour)
		command.SavedAt = l.getWallTime()
		if outcome := l.Apply(&command).Result.Outcome; (outcome == upload.TooManyChannels) != (index == MaxChannelCount-1) {
			t.Fatalf("channel %d beside one with missed media got %s", index, outcome)
		}
	}
	backlog := l.newCandidate("b1", withAge(9*second), func(entry *upload.Entry) { entry.Channel = fmt.Sprintf("%064d", 0) })
	command := NewCommand(1, []upload.Entry{backlog}, time.Hour)
	command.SavedAt = l.getWallTime()
	change := l.Apply(&command)
	l.requireDecisions(change.Result, "saved [{missed 1}]")
	testutil.RequireSuccess(t, media.ValidateChannelName(change.Entries[0].Channel))
	if backlog.Channel = missedName; backlog.Validate() == nil {
		t.Errorf("expected an upload to %s to be invalid", missedName)
	}
}

func TestCloneOfASelectionDoesNotChange(t *testing.T) {
	l := newTestLog(t)
	l.uploadAt(2*second, l.newCandidate("a1"))
	l.uploadAt(3*second, l.newCandidate("b1"))
	clone, expected := l.Clone(), testutil.RequireValue(Decode(testutil.RequireValue(l.Encode())))
	if l.uploadAt(10*second, l.newCandidate("b2")); !reflect.DeepEqual(clone, expected) {
		t.Errorf("expected the clone %+v, got %+v", expected.Selections["match"], clone.Selections["match"])
	}
}

func TestOriginTimeIsContinuousAcrossLeaders(t *testing.T) {
	state, now := newState(t), time.Unix(1_800_000_000, 0)
	clockErrors := map[uint64]time.Duration{2: time.Hour, 3: -time.Hour}
	getTime := func(replicaID uint64) time.Time { return now.Add(clockErrors[replicaID]) }
	for _, leaderID := range []uint64{2, 3, 1, 2} {
		now = now.Add(time.Minute)
		step := NewClockStep(1, time.Hour, now)
		step.Time = state.ReadTime(leaderID, getTime)
		state.Apply(&step)
		// A follower restarts with another time.
		clockErrors[leaderID%3+1] += time.Minute
		if actual := state.ReadTime(leaderID%3+1, getTime).getOriginTime(); actual != time.Duration(now.UnixNano()) {
			t.Errorf("leader %d: expected the time %d, got %d", leaderID, now.UnixNano(), actual)
		}
	}
	clockErrors[2] = -24 * time.Hour
	if actual := state.ReadTime(2, getTime).getOriginTime(); actual != time.Duration(now.UnixNano()) {
		t.Errorf("expected the time %d after the leader's clock was set back, got %d", now.UnixNano(), actual)
	}
}
