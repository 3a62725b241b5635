package timeline

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// scheduleStoppedPrimary returns the segments first to last of session a, and its publisher's report that it is idle.
func (l *testLog) scheduleStoppedPrimary(first, last int, hasEndList bool) []scheduledUpload {
	uploads := l.scheduleRun("a", first, last, 0, lockTo(0))
	uploads[len(uploads)-1].entry.Candidate.HasEndList = hasEndList
	return append(uploads, scheduledUpload{time.Duration(last)*2*second + 3*second, l.newCandidate(fmt.Sprint("a", last), makeIdle)})
}

func TestStandbyThatStartsAfterThePrimaryRestartsOnItsPublisherIsAligned(t *testing.T) {
	for _, hasEndList := range []bool{false, true} {
		l := newTestLog(t)
		// The primary returns as c at 24 s. The standby b is 12 s behind, and starts at 26 s.
		l.uploadRuns(l.scheduleStoppedPrimary(1, 10, hasEndList), l.scheduleRun("c", 12, 21, 0, lockTo(0), usePublisher('a')),
			l.scheduleRun("b", 7, 25, 12*second, lockTo(0), usePublisher('a')))
		l.advanceTo(l.now + 10*second)
		l.requireLabels("match", formatRun("a", 1, 10)+" | "+formatRun("c", 12, 21)+" | "+formatRun("b", 22, 25))
		l.requireLabels(missedName, "b11 end")
	}
}

func TestPrimaryThatReturnsAfterTheStandbyStartsOnItsPublisherIsAligned(t *testing.T) {
	for _, hasEndList := range []bool{false, true} {
		l := newTestLog(t)
		// The standby b is 12 s behind, and starts at 14 s. The primary returns as c at 18 s.
		l.uploadRuns(l.scheduleStoppedPrimary(4, 4, hasEndList), l.scheduleRun("b", 1, 17, 12*second, lockTo(0), usePublisher('a')),
			l.scheduleRun("c", 9, 34, 0, lockTo(0), usePublisher('a')))
		l.advanceTo(l.now + 30*second)
		for index := 18; index <= 34; index++ {
			testutil.RequireSuccess(t, l.checkState(fmt.Sprint("c", index), upload.StateAppended))
		}
		l.requireLabels(missedName, "")
	}
}

func TestStandbyThatRestartsAfterThePrimaryStopsOnItsPublisherIsAligned(t *testing.T) {
	l := newTestLog(t)
	// The standby is 12 s behind, stops at 34 s, and returns as c at 42 s. The primary stops at 40 s.
	standby := append(l.scheduleRun("b", 1, 11, 12*second, lockTo(0), usePublisher('a')), scheduledUpload{37 * second, l.newCandidate("b11", makeIdle, usePublisher('a')(0))})
	l.uploadRuns(l.scheduleStoppedPrimary(1, 20, true), standby, l.scheduleRun("c", 15, 25, 12*second, lockTo(0), usePublisher('a')))
	l.advanceTo(l.now + 10*second)
	l.requireLabels("match", formatRun("a", 1, 20)+" | "+formatRun("c", 21, 25))
	l.requireLabels(missedName, "")
}

func TestEncodersThatRestartWithEarlierTimestampsOnOnePublisherHaveAnotherInput(t *testing.T) {
	l := newTestLog(t)
	// c has continued a. d and e then begin 20 s before the end of c.
	continued := append(l.scheduleRun("c", 12, 15, 0, lockTo(0), usePublisher('a')), scheduledUpload{33 * second, l.newCandidate("c15", makeIdle)})
	l.uploadRuns(l.scheduleStoppedPrimary(1, 10, true), continued, l.scheduleRun("d", 17, 22, 0, lockTo(-22*second), usePublisher('a')),
		l.scheduleRun("e", 17, 30, 4300*millisecond, lockTo(-22*second), usePublisher('a')))
	l.requireExactTimeline(formatRun("a", 1, 10), "|", formatRun("c", 12, 15), "|", formatRun("d", 17, 22), "|", formatRun("e", 23, 30))
}

func TestStandbyKeepsItsSegmentsWhenBothEncodersRestartAtAStepBack(t *testing.T) {
	const delay = 6040 * millisecond
	l := newTestLog(t)
	// The input's timestamps step back by 10 s at segment 18. The primary returns as c at 20, and the standby as d at 18.
	standby := l.scheduleRun("b", 1, 14, delay, lockTo(0), usePublisher('a'))
	standby[len(standby)-1].entry.Candidate.HasEndList = true
	standby = append(standby, scheduledUpload{31*second + delay, l.newCandidate("b14", makeIdle, usePublisher('a')(0))})
	l.uploadRuns(l.scheduleStoppedPrimary(3, 14, false), standby, l.scheduleRun("c", 20, 27, 0, lockTo(-10*second), usePublisher('a')),
		l.scheduleRun("d", 18, 27, delay, lockTo(-10*second), usePublisher('a')))
	l.advanceTo(l.now + 30*second)
	testutil.ExpectFailure(t, "step-back-discards-standby-segments", "d18 has no entry", func() error {
		for _, channel := range l.Channels {
			for _, entry := range channel.Entries {
				if l.labels[entry.Renditions[0].Digest] == "d18" {
					return nil
				}
			}
		}
		return errors.New("d18 has no entry, not even among the missed media and the copies")
	})
}
