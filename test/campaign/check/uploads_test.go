package check_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/check"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

// saveGap makes sequence number 5 a gap, which the viewer skips.
func saveGap(run *record.Record) {
	skipSegment(run, record.SkipGap)
	run.Uploads[5].Renditions[0].Length = 0
}

func killPublisher(run *record.Record) {
	run.Faults = append(run.Faults, record.Fault{Interval: record.Interval{Start: 7 * time.Second, End: 10 * time.Second}, Kind: record.FaultKill, Role: record.RolePublisher})
}

// shiftTimestamps gives the segments consecutive timestamps, plus step from sequence number 5 on.
func shiftTimestamps(step time.Duration) func(*record.Record) {
	return func(run *record.Record) {
		run.StartTimestamps = map[string]time.Duration{}
		for _, upload := range run.Uploads {
			run.StartTimestamps[upload.Renditions[0].Digest] = getSavedTime(upload.Sequence) + step*time.Duration(min(upload.Sequence/5, 1))
		}
	}
}

func TestIngest(t *testing.T) {
	addLateRendition := func(timestamp time.Duration) func(*record.Record) {
		return applyAll(shiftTimestamps(0), func(run *record.Record) {
			late := run.Uploads[3]
			run.Uploads[3].Renditions = append(run.Uploads[3].Renditions, record.Rendition{Bitrate: 2 * bitrate})
			late.Renditions = []record.Rendition{{Bitrate: bitrate}, {Bitrate: 2 * bitrate, Length: 1, Digest: "late"}}
			run.Uploads, run.StartTimestamps["late"] = append(run.Uploads, late), timestamp
		})
	}
	violation := []string{check.Ingest}
	runRecordCases(t, []recordCase{
		{"continuous", shiftTimestamps(0), nil},
		{"restarted encoder", shiftTimestamps(-5 * segmentDuration), nil},
		{"loss without a gap", applyAll(shiftTimestamps(segmentDuration), killPublisher), violation},
		{"segment saved twice", shiftTimestamps(-segmentDuration), violation},
		{"gap without a fault", saveGap, violation},
		{"late rendition", addLateRendition(getSavedTime(3)), nil},
		{"rendition of the next segment", addLateRendition(getSavedTime(4)), violation},
	})
}

func TestRepeatedUploadShowsALostEntry(t *testing.T) {
	repeatUpload := func(run *record.Record) {
		upload := run.Uploads[3]
		upload.Time, upload.IsAcknowledged = 11*time.Second, false
		run.Uploads = append(run.Uploads, upload)
	}
	runRecordCases(t, []recordCase{
		{"running publisher", repeatUpload, []string{check.Durability}},
		{"restarted publisher", applyAll(repeatUpload, killPublisher), nil},
	})
}

func TestReplacedUploadHidesNoWrongSamples(t *testing.T) {
	runRecordCases(t, []recordCase{{"other samples", func(run *record.Record) {
		run.Sessions[0].MultiplexesAudio, run.SampleDigests = true, map[string]string{"digest3": "samples"}
		run.Uploads = append(run.Uploads, record.Upload{Channel: "a", Sequence: 3, Renditions: []record.Rendition{{Bitrate: bitrate, Length: 1, Digest: "replaced"}}})
	}, []string{check.Integrity}}})
}

func TestCandidatesWithoutASequenceNumber(t *testing.T) {
	addEvents := func(isNewMedia bool, states ...string) func(*record.Record) {
		return func(run *record.Record) {
			candidate := record.Upload{Time: 11 * time.Second, Channel: "a", Sequence: 3, Candidate: "1/1", Renditions: run.Uploads[3].Renditions}
			if isNewMedia {
				candidate.Renditions = []record.Rendition{{Bitrate: bitrate, Length: 1, Digest: "new"}}
			}
			for _, candidate.State = range states {
				run.AddUpload(candidate)
			}
		}
	}
	refuseFillerWithTrack := func(track record.Rendition) func(*record.Record) {
		return applyAll(addEvents(true, "upload", "refused"), func(run *record.Record) {
			run.UnnumberedUploads[0].Renditions[0].IsFiller, run.UnnumberedUploads[0].Tracks = true, []record.Track{{Rendition: track}}
		})
	}
	runRecordCases(t, []recordCase{
		{"covered repeat", addEvents(false, "upload", "refused"), nil},
		{"covered media of the only encoder", addEvents(true, "upload", "held", "refused"), []string{check.Ingest}},
		{"covered filler of a publisher with an old disk", applyAll(addEvents(true, "upload", "refused"), func(run *record.Record) {
			run.UnnumberedUploads[0].Renditions[0].IsFiller = true
		}), nil},
		{"covered filler with filler audio", refuseFillerWithTrack(record.Rendition{Length: 1000, Digest: "silence", IsFiller: true}), nil},
		{"covered filler with empty subtitles", refuseFillerWithTrack(record.Rendition{Length: 8, Digest: "empty"}), nil},
		{"covered filler with the encoder's audio", refuseFillerWithTrack(record.Rendition{Length: 1000, Digest: "audio"}), []string{check.Ingest}},
		{"covered filler with a rendition of the encoder", applyAll(addEvents(true, "upload", "refused"), func(run *record.Record) {
			refused := &run.UnnumberedUploads[0]
			refused.Renditions = slices.Insert(refused.Renditions, 0, record.Rendition{Bitrate: 1, Length: 1, Digest: "filler", IsFiller: true})
		}), []string{check.Ingest}},
		{"missed media of the only encoder", addEvents(true, "upload", "missed"), []string{check.Ingest}},
	})
}

func TestFillerAtASessionStartNeedsAFaultAndAPause(t *testing.T) {
	// The second encoder begins with the filler of the entries 5 to 9, which is uploaded together with entry 10.
	restartEncoder := func(fillerDuration time.Duration) func(*record.Record) {
		return func(run *record.Record) {
			run.Sessions = nil
			for index := range run.Uploads {
				upload := &run.Uploads[index]
				if upload.Candidate = fmt.Sprintf("%d/%d", min(index/5, 1), index); index/5 == 1 {
					upload.Time, upload.Duration, upload.Renditions[0].IsFiller = getSavedTime(10), fillerDuration, true
				}
			}
		}
	}
	violations := []string{check.Ingest}
	runRecordCases(t, []recordCase{
		{"after a fault", applyAll(restartEncoder(segmentDuration), killPublisher), nil},
		{"without a fault", restartEncoder(segmentDuration), violations},
		{"longer than the pause", applyAll(restartEncoder(3*segmentDuration), killPublisher), violations},
	})
}

func TestReplayGetsTheMediaThatHasReplacedFiller(t *testing.T) {
	replaceFiller := func(sessionStart time.Duration, isSkipped bool) func(*record.Record) {
		return func(run *record.Record) {
			late := run.Uploads[5]
			late.Time, late.Renditions = late.Time+time.Second, []record.Rendition{{Bitrate: bitrate, Length: 1, Digest: "late"}}
			run.Uploads[5].Renditions[0].IsFiller = true
			run.Uploads = append(run.Uploads, late)
			event := record.Event{Time: sessionStart, Type: record.EventSegment, Edge: "edge-1", Sequence: 5, Bitrate: bitrate, Digest: "digest5"}
			session := &record.Session{Interval: record.Interval{Start: sessionStart, End: sessionStart}, Channel: "a", Host: record.HostWatch, ReplayOffset: time.Minute}
			if isSkipped {
				event = record.Event{Time: sessionStart, Type: record.EventSkip, Sequence: 5, LastSequence: 5, Detail: record.SkipGap}
			}
			session.Events, run.Sessions = []record.Event{event}, []*record.Session{session}
		}
	}
	runRecordCases(t, []recordCase{
		{"filler before the save", replaceFiller(getSavedTime(5), false), nil},
		{"skip before the save", replaceFiller(getSavedTime(5), true), nil},
		{"filler after the save", replaceFiller(getSavedTime(10), false), []string{check.Absence}},
		{"skip after the save", replaceFiller(getSavedTime(10), true), []string{check.Absence}},
	})
}
