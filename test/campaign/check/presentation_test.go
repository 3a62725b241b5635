package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/check"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

func playDASH(run *record.Record) *record.Session {
	session := run.Sessions[0]
	session.Host, session.Transport = record.HostDASH, record.TransportHLS
	for index := range session.Events {
		session.Events[index].Sequence = 0
	}
	return session
}

// listWindow gives the viewer a playlist for a dvr of 10 segments, from firstSequence to 15.
func listWindow(run *record.Record, firstSequence uint64) {
	session := run.Sessions[0]
	session.Transport, session.RewindDuration = record.TransportHLS, 10*segmentDuration
	session.Events = append(session.Events, record.Event{Time: session.End, Type: record.EventWindow, Sequence: firstSequence, LastSequence: 15})
}

func saveFiller(run *record.Record) {
	addFault(run, record.RolePublisher, "publisher-1")
	run.Uploads[5].Renditions[0].IsFiller = true
}

// fillSegment makes segment 5 filler whose timestamp is wrong by timestampError, and reports it as a skip.
func fillSegment(run *record.Record, timestampError time.Duration) {
	saveFiller(run)
	run.StartTimestamps = map[string]time.Duration{"digest4": getSavedTime(4), "digest5": getSavedTime(5) + timestampError}
	run.Sessions[0].Events[5] = record.Event{Time: getSavedTime(5), Type: record.EventSkip, Sequence: 5, LastSequence: 5, Detail: record.SkipGap}
}

func TestChecksOfPresentations(t *testing.T) {
	omitDASHSegment := func(run *record.Record) { playDASH(run).Events = slices.Delete(run.Sessions[0].Events, 5, 6) }
	runRecordCases(t, []recordCase{
		{"DASH in order", func(run *record.Record) { playDASH(run) }, nil},
		{"DASH with other bytes", func(run *record.Record) { playDASH(run).Events[5].Digest = "other" }, []string{check.DASH}},
		{"DASH repeats a segment", func(run *record.Record) { playDASH(run).Events[segmentCount-1].Digest = "digest18" }, []string{check.DASH}},
		{"DASH omits a segment", omitDASHSegment, []string{check.DASH}},
		{"DASH omits a gap", func(run *record.Record) {
			omitDASHSegment(run)
			run.Uploads[5].Renditions[0].Length = 0
			addFault(run, record.RolePublisher, "publisher-1")
		}, nil},
		{"whole dvr window", func(run *record.Record) { listWindow(run, 6) }, nil},
		{"short dvr window", func(run *record.Record) { listWindow(run, 8) }, []string{check.Rewind}},
		{"dvr skips a backlog", func(run *record.Record) {
			listWindow(run, 6)
			run.Sessions[0].Events[5] = record.Event{Time: getSavedTime(5), Type: record.EventSkip, Sequence: 5, LastSequence: 5, Detail: "late"}
		}, []string{check.Rewind}},
		{"filler continues the timestamps", func(run *record.Record) { fillSegment(run, 0) }, nil},
		{"filler overlaps its predecessor", func(run *record.Record) { fillSegment(run, -100*time.Millisecond) }, []string{check.Filler}},
		{"filler delivered as media", saveFiller, []string{check.Filler}},
	})
}
