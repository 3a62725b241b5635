package timeline

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// scheduledUpload is a candidate with the time of its upload.
type scheduledUpload struct {
	time  time.Duration
	entry upload.Entry
}

// scheduleRun returns the segments first to last of session, each of 2 s. Segment i is uploaded at 2i s plus delay, with the changes that getChanges returns.
func (l *testLog) scheduleRun(session string, first, last int, delay time.Duration, getChanges ...func(index int) func(*upload.Entry)) (uploads []scheduledUpload) {
	for index := first; index <= last; index++ {
		entry := l.newCandidate(fmt.Sprint(session, index))
		for _, getChange := range getChanges {
			getChange(index)(&entry)
		}
		uploads = append(uploads, scheduledUpload{time.Duration(index)*2*second + delay, entry})
	}
	return uploads
}

// lockTo gives segment i the shared timestamp 2i s plus offset.
func lockTo(offset time.Duration) func(int) func(*upload.Entry) {
	return func(index int) func(*upload.Entry) { return withTimestamp(time.Duration(index)*2*second + offset) }
}

func usePublisher(id uint64) func(int) func(*upload.Entry) {
	return func(int) func(*upload.Entry) { return func(entry *upload.Entry) { entry.PublisherID = id } }
}

func (l *testLog) uploadRuns(runs ...[]scheduledUpload) {
	l.Helper()
	for _, next := range slices.SortedStableFunc(slices.Values(slices.Concat(runs...)), func(x, y scheduledUpload) int { return cmp.Compare(x.time, y.time) }) {
		l.uploadAt(next.time, next.entry)
	}
}

func formatRun(session string, first, last int) string {
	var labels []string
	for index := first; index <= last; index++ {
		labels = append(labels, fmt.Sprint(session, index))
	}
	return strings.Join(labels, " ")
}

func TestStandbysFramesFromBeforeTheFirstPictureAreKept(t *testing.T) {
	l := newTestLog(t)
	// b is 6.3 s behind the source, and has begun with two segments that a lacks.
	l.uploadRuns(l.scheduleRun("a", 3, 60, 0), l.scheduleRun("b", 1, 55, 6300*millisecond))
	l.requireLabels(missedName, "")
	l.requireCopies(formatRun("b", 1, 14))
}

func TestSteadyStandbyLeavesNoCopy(t *testing.T) {
	l := newTestLog(t)
	l.uploadRuns(l.scheduleRun("a", 1, 75, 0), l.scheduleRun("b", 17, 74, 700*millisecond))
	if reservedCount := len(l.Selections["match"].Reserve); l.Channels[missedName] != nil || reservedCount > 16 {
		t.Errorf("expected no missed media and at most 16 reserved candidates, got %+v and %d", l.Channels[missedName], reservedCount)
	}
}

func TestTakeoverKeepsCopiesWithoutAnAlarm(t *testing.T) {
	l := newTestLog(t)
	// a is 6 s behind the source, so only b has the content of b38 to b40.
	l.uploadRuns(l.scheduleRun("a", 1, 37, 6*second), l.scheduleRun("b", 20, 80, 0), l.scheduleRun("c", 45, 79, 0))
	l.requireLabels("match", formatRun("a", 1, 37)+" | "+formatRun("b", 41, 80))
	l.requireCopies(formatRun("b", 26, 40) + " | " + formatRun("c", 45, 55))
	l.requireDecisions(l.uploadAt(l.now, l.newCandidate("b40")), "saved [{covered 0}]")
	missed, copies := l.DescribeMissedMedia("match"), l.DescribeCopies("match")
	if len(missed.Streams) > 0 || len(copies.Streams) != 1 || copies.Duration != 52*second || l.Channels["match"].Entries[37].Tags != "" {
		t.Errorf("expected only one stream of 52s of copies and no tag, got %+v and %+v", missed, copies)
	}
}

func TestCoveredCandidateWithRestoredAgesIsKept(t *testing.T) {
	l := newTestLog(t)
	l.uploadRuns(l.scheduleRun("a", 1, 60, 0))
	l.uploadAt(l.now, l.newCandidate("b1", withAge(62*second)), l.newCandidate("b2", withAge(60*second), func(entry *upload.Entry) { entry.Candidate.HasRestoredAges = true }))
	l.requireCopies("b2")
}

func TestBurstThatIsDatedByItsArrivalIsKept(t *testing.T) {
	l := newTestLog(t)
	// b sends the content from 78 s on, at ten times real time. The channel lacks that of 80 s to 140 s.
	burst := l.scheduleRun("b", 40, 95, 0)
	for index := range burst {
		burst[index].time = 180*second + time.Duration(index)*200*millisecond
	}
	l.uploadRuns(l.scheduleRun("a", 1, 40, 0), l.scheduleRun("c", 71, 120, 0), burst)
	for index := 41; index <= 70; index++ {
		if !l.hasCopy("match", upload.CandidateKey{Session: 'b', Index: uint64(index)}) {
			t.Errorf("b%d is discarded", index)
		}
	}
}

func TestLaterInputWithTheSameTimestampsIsKept(t *testing.T) {
	l := newTestLog(t)
	l.uploadRuns(l.scheduleRun("a", 1, 10, 0, lockTo(0)), l.scheduleRun("b", 1, 12, 24*second, lockTo(0)))
	testutil.ExpectFailure(t, "new-input-is-taken-for-standby", "^b1 is covered", func() error { return l.checkState("b1", upload.StateAppended) })
	l.requireLabels("match", formatRun("a", 1, 10)+" | b11 b12")
	l.requireCopies(formatRun("b", 1, 10))
}

// requireExactTimeline expects the labels in the channel, and no missed media or copy.
func (l *testLog) requireExactTimeline(expected ...string) {
	l.Helper()
	l.advanceTo(l.now + 10*second)
	l.requireLabels("match", strings.Join(expected, " "))
	l.requireLabels(missedName, "")
	l.requireCopies("")
}

func TestRestartedLockedStandbyKeepsTheOffsetOfItsInput(t *testing.T) {
	l := newTestLog(t)
	restarted := l.scheduleRun("c", 6, 20, 6*second, lockTo(0), usePublisher('b'))
	makeFiller(&restarted[0].entry)
	withAge(2 * second)(&restarted[0].entry)
	restarted[0].time, restarted[0].entry.Candidate.ContinuedSession = restarted[1].time, 'b'
	l.uploadRuns(l.scheduleRun("a", 1, 13, 0, lockTo(0)), l.scheduleRun("b", 2, 5, 6*second, lockTo(0)), restarted)
	l.requireExactTimeline(formatRun("a", 1, 13), "|", formatRun("c", 14, 20))
}

func TestNewInputFollowsTheEndOfTheDelayedEncoderOnAir(t *testing.T) {
	// The first input begins at firstOffset, and the early encoder of the second is on the publisher publisherID.
	for _, firstOffset := range []time.Duration{0, 100 * second} {
		for _, publisherID := range []uint64{'b', 'e'} {
			if firstOffset == 0 && publisherID == 'e' {
				continue
			}
			l := newTestLog(t)
			l.uploadRuns(
				l.scheduleRun("a", 1, 14, 8*second, lockTo(firstOffset)), l.scheduleRun("b", 7, 14, 0, lockTo(firstOffset)),
				l.scheduleRun("c", 15, 20, 9*second, lockTo(-28*second), usePublisher('a')), l.scheduleRun("d", 15, 26, second, lockTo(-28*second), usePublisher(publisherID)),
			)
			l.advanceTo(l.now + 10*second)
			var indexes []string
			for _, entry := range l.Channels["match"].Entries {
				indexes = append(indexes, l.labels[entry.Renditions[0].Digest][1:])
			}
			if actual := strings.Join(indexes, " "); actual != formatRun("", 1, 26) {
				t.Errorf("offset %s, publisher %c: expected each segment once, got %s", firstOffset, publisherID, actual)
			}
		}
	}
}

func TestLockedEncoderThatRestartsInAPauseKeepsTheOffsetOfItsInput(t *testing.T) {
	for _, pause := range []time.Duration{40 * second, 10 * time.Minute} {
		l := newTestLog(t)
		l.uploadRuns(
			l.scheduleRun("a", 1, 5, 0, lockTo(0)), l.scheduleRun("b", 2, 5, 300*millisecond, lockTo(0)),
			l.scheduleRun("a", 6, 14, pause, lockTo(0)), l.scheduleRun("c", 6, 10, pause-1200*millisecond, lockTo(0), usePublisher('b')),
		)
		l.requireExactTimeline(formatRun("a", 1, 5), "|", formatRun("c", 6, 10), "|", formatRun("a", 11, 14))
	}
}

func TestJumpOfSharedTimestampsKeepsLockedEncodersAligned(t *testing.T) {
	for _, delay := range []time.Duration{-10 * second, 10 * second, 26 * second} {
		for _, jump := range []time.Duration{-50 * second, -8 * second, 12 * second, 24 * second, 30 * second, 36 * second, 56 * second, time.Hour} {
			t.Run(fmt.Sprint(delay, " ", jump), func(t *testing.T) {
				t.Parallel()
				l, before, after := newTestLog(t), lockTo(time.Minute), lockTo(time.Minute+jump)
				l.uploadRuns(
					l.scheduleRun("a", 1, 20, 0, before), l.scheduleRun("a", 21, 26, 0, after),
					l.scheduleRun("b", 7, 20, delay, before), l.scheduleRun("b", 21, 30, delay, after),
				)
				l.requireExactTimeline(formatRun("a", 1, 26), "|", formatRun("b", 27, 30))
			})
		}
	}
}

func TestMisalignedLockedStandbyAdoptsTheOffsetOfTheTimeline(t *testing.T) {
	l := newTestLog(t)
	// c restarts with 14 s more delay, which looks like a new input on its publisher.
	l.uploadRuns(
		l.scheduleRun("a", 1, 40, 0, lockTo(0)), l.scheduleRun("b", 2, 9, 0, lockTo(0)),
		l.scheduleRun("c", 4, 50, 14*second, lockTo(0), usePublisher('b')),
	)
	l.advanceTo(l.now + 10*second)
	l.requireLabels("match", formatRun("a", 1, 40)+" | "+formatRun("c", 41, 50))
}

func TestBacklogOfAStandbyDelaysALiveEncoderBySeconds(t *testing.T) {
	l := newTestLog(t)
	backlog := l.scheduleRun("b", 3, 20, 0)
	for index := range backlog {
		next := &backlog[index]
		age := 80*second + time.Duration(index)*second - next.time
		withAge(age)(&next.entry)
		next.time, next.entry.Candidate.SpoolDelay = next.time+age, age
	}
	l.uploadRuns(l.scheduleRun("a", 1, 42, 0), l.scheduleRun("b", 1, 2, 300*millisecond), l.scheduleRun("c", 44, 48, 0, usePublisher('a')), backlog)
	l.requireLabels("match", formatRun("a", 1, 42)+" | "+formatRun("c", 44, 48))
}

func TestHoldOfAnEarlyUploadEndsWithinTheLease(t *testing.T) {
	l := newTestLog(t)
	l.uploadAt(2*second, l.newCandidate("a1"))
	if holdDuration := l.LimitHold("match", 5*second); holdDuration != 5*second {
		t.Errorf("expected the whole hold without a standby, got %s", holdDuration)
	}
	l.uploadAt(4*second, l.newCandidate("b1"))
	l.uploadAt(4*second+l.LimitHold("match", 5*second), l.newCandidate("a2"))
	l.requireLabels("match", "a1 a2")
}

func TestRestoredLogNumbersNoHeldCandidateBeforeAnUpload(t *testing.T) {
	for _, outage := range []time.Duration{10 * second, 5 * time.Minute} {
		l := newTestLog(t)
		l.uploadRuns(l.scheduleRun("a", 1, 3, 0), l.scheduleRun("b", 3, 3, 400*millisecond))
		known := l.GetChannelStatus("match")
		known.LastSequence, known.End = 5, 10*second
		l.applyCommand(Command{ID: 1, Version: CommandVersion, HasNoWitness: true})
		l.uploadAt(l.now+outage, l.newCandidate("c1", func(entry *upload.Entry) { entry.Known = known }))
		l.requireLabels("match", "a1 a2 a3 gap gap | c1")
		if decision := l.GetDecision("match", upload.CandidateKey{Session: 'b', Index: 3}); decision.State != upload.StateMissed {
			t.Errorf("outage %s: expected b3 among the missed media, got %v", outage, decision)
		}
	}
}

func TestOverloadedEncoderYieldsToALiveOne(t *testing.T) {
	l := newTestLog(t)
	l.uploadRuns(addLag(l.scheduleRun("a", 1, 14, 0), 700*millisecond, 14), l.scheduleRun("b", 1, 20, millisecond))
	l.requireLabels("match", formatRun("a", 1, 5)+" | "+formatRun("b", 5, 20))
}

func TestShortLastSegmentWaitsForAnUnknownLockedStandby(t *testing.T) {
	l := newTestLog(t)
	primary := l.scheduleRun("a", 1, 4, 0, lockTo(0))
	primary[3].time, primary[3].entry.Duration, primary[3].entry.Candidate.HasEndList = 6800*millisecond, 800*millisecond, true
	l.uploadRuns(primary, l.scheduleRun("b", 4, 6, 2*second, lockTo(0)))
	l.requireLabels("match", "a1 a2 a3 | b4 b5 b6")
	l.requireLabels(missedName, "")
}

// scheduleShortEnding returns a locked run whose second segment is short, and ends at 2.8 s.
func (l *testLog) scheduleShortEnding() []scheduledUpload {
	primary := l.scheduleRun("a", 1, 2, 0, lockTo(0))
	primary[1].time, primary[1].entry.Duration, primary[1].entry.Candidate.HasEndList = 2800*millisecond, 800*millisecond, true
	return append(primary, scheduledUpload{5800 * millisecond, l.newCandidate("a2", makeIdle)})
}

func TestUnknownLockedStandbyWithALongDelayReplacesAShortSegment(t *testing.T) {
	for _, delay := range []time.Duration{5 * second, 8 * second, 10 * second, 20 * second, 29 * second} {
		l := newTestLog(t)
		end := scheduledUpload{4*second + delay + 500*millisecond, l.newCandidate("a3", makeEnd, withAge(delay+1700*millisecond))}
		l.uploadRuns(l.scheduleShortEnding(), []scheduledUpload{end}, l.scheduleRun("b", 2, 4, delay, lockTo(0)))
		l.requireExactTimeline("a1 | b2 b3 b4")
	}
}

func TestShortLastSegmentWaitsOnlyForTheEnd(t *testing.T) {
	for label, change := range map[string]func(*upload.Entry){"a3": makeEnd, "o1": makeOperatorEnd} {
		l := newTestLog(t)
		l.uploadRuns(l.scheduleShortEnding(), []scheduledUpload{{14800 * millisecond, l.newCandidate(label, change, usePublisher('a')(0))}})
		l.requireLabels("match", "a1 a2 end")
	}
	// The publisher has failed before the end.
	l := newTestLog(t)
	l.uploadRuns(l.scheduleShortEnding())
	l.advanceTo(36 * second)
	l.requireLabels("match", "a1 a2")
}

func TestBacklogFollowsItsSpoolsEarlierUploadsAfterAStepOfTheClock(t *testing.T) {
	const clockStep = 45 * second
	l := newTestLog(t)
	backlog := l.scheduleRun("b", 28, 36, 0, usePublisher('a'))
	for index := range backlog {
		next := &backlog[index]
		age := 74*second - next.time + clockStep
		withAge(age)(&next.entry)
		next.time, next.entry.Candidate.SpoolDelay, next.entry.Candidate.HasRestoredAges = 74*second, age, true
	}
	l.uploadRuns(l.scheduleRun("a", 1, 20, 0), []scheduledUpload{{52 * second, l.newCandidate("a21", makeEnd)}}, backlog, l.scheduleRun("b", 37, 40, 0, usePublisher('a')))
	l.requireExactTimeline(formatRun("a", 1, 20), "end |", formatRun("b", 28, 40))
}

func TestLateMediaOfACoveredGapNeedsAProof(t *testing.T) {
	for expected, isLocked := range map[string]bool{"b19": false, "": true} {
		l := newTestLog(t)
		getChange := func(index int) func(*upload.Entry) {
			return func(entry *upload.Entry) {
				if isLocked {
					lockTo(0)(index)(entry)
				}
			}
		}
		// The standby begins after 30 s, so that its punctual segments get a proof.
		standby := l.scheduleRun("b", 17, 21, millisecond, getChange)
		makeFiller(&standby[2].entry)
		l.uploadRuns(l.scheduleRun("a", 1, 22, 0, getChange), standby)
		l.uploadAt(l.now, l.newCandidate("b19", makeLate, withAge(6*second), getChange(19)))
		l.uploadRuns(l.scheduleRun("a", 23, 40, 0, getChange))
		l.requireCopies(expected)
	}
}

func TestLateMediaOfAnEarlierInputHasNoProofByTheTimestampsOfTheNext(t *testing.T) {
	l := newTestLog(t)
	resetTimestamps := func(index int) func(*upload.Entry) { return lockTo(0)((index-1)%3 + 1) }
	primary, standby := l.scheduleRun("a", 1, 6, 0, resetTimestamps), l.scheduleRun("b", 1, 6, millisecond, resetTimestamps)
	makeFiller(&standby[1].entry)
	l.uploadRuns(primary, standby)
	l.uploadAt(l.now, l.newCandidate("b2", makeLate, withAge(8*second), resetTimestamps(2)))
	if !l.hasCopy("match", upload.CandidateKey{Session: 'b', Index: 2}) {
		t.Error("expected a copy of b2")
	}
}

// addLag delays each upload of run by step more than the one before, up to the index lastIndex of run.
func addLag(run []scheduledUpload, step time.Duration, lastIndex int) []scheduledUpload {
	for index := range run {
		lag := time.Duration(min(index, lastIndex)) * step
		withAge(lag)(&run[index].entry)
		run[index].time, run[index].entry.Candidate.Lag = run[index].time+lag, lag
	}
	return run
}

func TestNewStandbyDoesNotReplaceAnEncoderOnASlowSource(t *testing.T) {
	const step = 500 * millisecond
	l := newTestLog(t)
	l.uploadRuns(addLag(l.scheduleRun("a", 1, 20, 0), step, 20), addLag(l.scheduleRun("b", 11, 20, 10*step+millisecond), step, 20))
	l.requireLabels("match", formatRun("a", 1, 20))
}

func TestSegmentsThatAnInheritedLagLeavesOutAreMarked(t *testing.T) {
	l := newTestLog(t)
	// a is 6 s behind the source, which b cannot tell from stalls of that source.
	stalling := addLag(l.scheduleRun("a", 1, 15, 0), 1500*millisecond, 4)
	for index, previous := range stalling[:4] {
		stalling = append(stalling, scheduledUpload{previous.time + 3*second, l.newCandidate(fmt.Sprint("a", index+1), makeIdle)})
	}
	l.uploadRuns(stalling, l.scheduleRun("b", 14, 24, 300*millisecond))
	l.requireLabels("match", formatRun("a", 1, 15)+" | "+formatRun("b", 18, 24))
	l.requireLabels(missedName, "b15 b16 b17")
	if !slices.ContainsFunc(l.Channels["match"].Entries[14:16], func(entry *media.Entry) bool { return strings.Contains(entry.Tags, media.MissedTag) }) {
		t.Error("expected a tag at the takeover")
	}
}

func TestNewStandbyInheritsNoLagOfAGradualOverload(t *testing.T) {
	l := newTestLog(t)
	l.uploadRuns(addLag(l.scheduleRun("a", 1, 15, 0), 900*millisecond, 8), l.scheduleRun("b", 15, 24, 300*millisecond))
	l.requireLabels("match", formatRun("a", 1, 15)+" | "+formatRun("b", 15, 24))
}

func TestHeldEndOutlastsARestartOfAllNodes(t *testing.T) {
	l := newTestLog(t)
	l.uploadRuns(l.scheduleRun("a", 1, 3, 0), l.scheduleRun("b", 1, 1, millisecond))
	l.uploadAt(18*second, l.newCandidate("a4", makeEnd))
	l.applyCommand(Command{ID: 1, Version: CommandVersion, HasNoWitness: true})
	l.advanceTo(65 * second)
	l.requireLabels("match", "a1 a2 a3 end")
}

func TestLockedEncoderThatRestartsAtAJumpKeepsItsInput(t *testing.T) {
	l, before, after := newTestLog(t), lockTo(0), lockTo(80*second)
	ending := l.scheduleRun("a", 11, 12, 0, after)
	ending[1].entry.Candidate.HasEndList = true
	l.uploadRuns(
		l.scheduleRun("a", 1, 10, 0, before), ending,
		l.scheduleRun("b", 2, 9, 6*second, before), l.scheduleRun("c", 11, 16, 6*second, after, usePublisher('b')),
	)
	l.advanceTo(l.now + 10*second)
	l.requireLabels("match", formatRun("a", 1, 12)+" | "+formatRun("c", 13, 16))
}

func TestDelayedLockedStandbyRepeatsNoLostEntryAfterARestore(t *testing.T) {
	for name, testCase := range map[string]struct {
		backupCount int
		isShield    bool
	}{"shield": {5, true}, "spool": {5, false}, "backup precedes the stream": {0, true}} {
		t.Run(name, func(t *testing.T) {
			const standbyDelay = 13 * second
			l := newTestLog(t)
			l.applyCommand(NewCommand(1, nil, time.Hour))
			l.uploadRuns(l.scheduleRun("a", 1, testCase.backupCount, 0, lockTo(0)))
			restored := &testLog{T: t, State: l.Clone(), now: 46 * second, retention: l.retention, references: maps.Clone(l.references), labels: l.labels}
			l.uploadRuns(l.scheduleRun("a", testCase.backupCount+1, 20, 0, lockTo(0)))
			known := restored.reportLoss(l, testCase.isShield)
			// The origin was down from 40 s to 46 s, and the standby reconnects first.
			restored.uploadSpooledRuns(slices.Concat(l.scheduleRun("b", 14, 25, standbyDelay, lockTo(0)), l.scheduleRun("a", 21, 30, 0, lockTo(0))), known)
			if entry := restored.Channels["match"].findEntry(21); entry.SavedAt.After(restored.getWallTime().Add(51*second - restored.now)) {
				t.Errorf("expected a21 by 51s, before the standby has reached it, got it %v before %v", restored.getWallTime().Sub(entry.SavedAt), restored.now)
			}
			for index := 14; index <= 20; index++ {
				testutil.RequireSuccess(t, restored.checkState(fmt.Sprint("b", index), upload.StateMissed))
			}
			for index := 21; index <= 30; index++ {
				testutil.RequireSuccess(t, restored.checkState(fmt.Sprint("a", index), upload.StateAppended))
			}
		})
	}
}

func TestLockedEncoderWithTheLeastDelayContinuesAChannelWithoutAnActiveOne(t *testing.T) {
	l := newTestLog(t)
	for _, backlog := range []struct {
		label string
		age   time.Duration
	}{{"b1", 20 * second}, {"a1", 33 * second}} {
		l.uploadAt(time.Minute, l.newCandidate(backlog.label, withTimestamp(0), withAge(backlog.age), func(entry *upload.Entry) { entry.Candidate.SpoolDelay = backlog.age }))
	}
	l.advanceTo(l.now + 10*second)
	l.requireLabels("match", "a1")
}

// restartPrimaryEarly stops the primary after 3 segments, beside a standby that is 12 s behind, and continues it at restartIndex.
func (l *testLog) restartPrimaryEarly(restartIndex int) {
	primary := l.scheduleRun("a", 1, 3, 0, lockTo(0))
	primary[2].entry.Candidate.HasEndList = true
	primary = append(primary, scheduledUpload{9 * second, l.newCandidate("a3", makeIdle)})
	if restartIndex > 9 {
		primary = append(primary, scheduledUpload{18 * second, l.newCandidate("a4", makeEnd)})
	}
	l.uploadRuns(primary, l.scheduleRun("b", 1, 15, 12*second, lockTo(0)), l.scheduleRun("c", restartIndex, 30, 0, lockTo(0), usePublisher('a')))
	l.advanceTo(l.now + 10*second)
}

func TestEarlyRestartOfThePrimaryKeepsItAlignedWithADelayedStandby(t *testing.T) {
	for _, restartIndex := range []int{8, 14} {
		l := newTestLog(t)
		l.restartPrimaryEarly(restartIndex)
		for index := 4; index <= 30; index++ {
			testutil.RequireSuccess(t, l.checkState(fmt.Sprint(map[bool]string{true: "b", false: "c"}[index <= 15], index), upload.StateAppended))
			if index >= restartIndex && index <= 15 {
				testutil.RequireSuccess(t, l.checkState(fmt.Sprint("c", index), upload.StateCovered))
			}
		}
		// TestDelayedStandbyRepeatsNoSegmentAtAnEarlyRestartOfThePrimary judges the standby's first three segments.
		firstIndex := 4
		if l.checkState("b1", upload.StateAppended) == nil {
			firstIndex = 1
		}
		l.requireLabels("match", "a1 a2 a3 | "+formatRun("b", firstIndex, 15)+" | "+formatRun("c", 16, 30))
		l.requireLabels(missedName, "")
	}
}

func TestDelayedStandbyRepeatsNoSegmentAtAnEarlyRestartOfThePrimary(t *testing.T) {
	l := newTestLog(t)
	l.restartPrimaryEarly(8)
	testutil.ExpectFailure(t, "early-restart-repeats-first-segments", "^b1 is appended", func() error { return l.checkState("b1", upload.StateCovered) })
}

func TestRestartedLockedEncoderGoesOnAirAfterARestore(t *testing.T) {
	// The lost entries end at 26 s, and the origin returns at 36 s.
	for _, restartDelay := range []time.Duration{32 * second, 42 * second} {
		for _, testCase := range []struct {
			backupCount int
			isShield    bool
		}{{0, false}, {4, false}, {0, true}, {4, true}} {
			l, backupCount := newTestLog(t), testCase.backupCount
			l.applyCommand(NewCommand(1, nil, time.Hour))
			l.uploadRuns(l.scheduleRun("a", 1, backupCount, 0, lockTo(0)))
			restored := &testLog{T: t, State: l.Clone(), now: 36 * second, retention: l.retention, references: maps.Clone(l.references), labels: l.labels}
			l.uploadRuns(l.scheduleRun("a", backupCount+1, 13, 0, lockTo(0)))
			restored.uploadSpooledRuns(l.scheduleRun("b", 1, 15, restartDelay, lockTo(0), usePublisher('a')), restored.reportLoss(l, testCase.isShield))
			for index := 1; index <= 15; index++ {
				testutil.RequireSuccess(t, restored.checkState(fmt.Sprint("b", index), upload.StateAppended))
			}
		}
	}
}

// reportLoss returns the end of lost that a spool knows. With isShield, a shield reports it to l instead.
func (l *testLog) reportLoss(lost *testLog, isShield bool) upload.ChannelStatus {
	if !isShield {
		return lost.GetChannelStatus("match")
	}
	entries, epoch := lost.Channels["match"].Entries, NewCommand(1, nil, time.Hour)
	status := upload.NewChannelStatus(lost.ID, entries, 0)
	status.Outline = upload.NewOutline(entries[len(entries)-1], nil)
	epoch.ShieldEnds = l.ListShieldEnds(map[string]upload.ChannelStatus{"match": status})
	l.applyCommand(epoch)
	return upload.ChannelStatus{}
}

// uploadSpooledRuns is uploadRuns for publishers that know the status known, and have spooled what was due before l.now.
func (l *testLog) uploadSpooledRuns(runs []scheduledUpload, known upload.ChannelStatus) {
	for index := range runs {
		next := &runs[index]
		delay := max(0, l.now-next.time)
		withAge(delay)(&next.entry)
		next.time, next.entry.Candidate.SpoolDelay, next.entry.Known = next.time+delay, delay, known
	}
	l.uploadRuns(runs)
}
