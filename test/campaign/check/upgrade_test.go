package check_test

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/check"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

// addUpgrade adds an upgrade from 9 s to 12 s, with sequence number 5 in the spool as the last upload, and one stock player.
func addUpgrade(run *record.Record) {
	stopTime := 9500 * time.Millisecond
	run.Faults = []record.Fault{{
		Interval: record.Interval{Start: 9 * time.Second, End: 12 * time.Second}, Applied: record.Interval{Start: stopTime, End: stopTime}, Kind: record.FaultUpgrade,
	}}
	run.Uploads = append(run.Uploads, record.Upload{Time: 9 * time.Second, Channel: "a", Sequence: 5, Renditions: run.Uploads[5].Renditions})
	for second := range 40 {
		run.PlayerSamples = append(run.PlayerSamples, record.PlayerSample{Time: time.Duration(second) * time.Second, Player: "hls.js", FrameCount: second})
	}
}

func TestUpgradeChecks(t *testing.T) {
	cases := []recordCase{{name: "nothing is lost", modify: addUpgrade}}
	for name, modify := range map[string]func(*record.Record){
		"saved segment is not read back": func(run *record.Record) { run.Readbacks = run.Readbacks[1:] },
		"spooled segment is replaced": func(run *record.Record) {
			run.Uploads[segmentCount].Renditions = []record.Rendition{{Bitrate: bitrate, Length: 1, Digest: "spooled"}}
		},
		"spool is empty": func(run *record.Record) { run.Uploads = run.Uploads[:segmentCount] },
		"session ends": func(run *record.Record) {
			run.Sessions[0].Events, run.Sessions[0].End = run.Sessions[0].Events[:5], 10*time.Second
		},
		"player gives up": func(run *record.Record) { run.PlayerSamples[10].Error = "levelLoadError" },
		"player freezes for 6 s": func(run *record.Record) {
			for index := range 7 {
				run.PlayerSamples[10+index].FrameCount = 10
			}
		},
		"player stays frozen": func(run *record.Record) {
			for index := range run.PlayerSamples {
				run.PlayerSamples[index].FrameCount = min(index, 10)
			}
		},
	} {
		cases = append(cases, recordCase{name: name, expected: []string{check.Upgrade}, modify: func(run *record.Record) {
			addUpgrade(run)
			modify(run)
		}})
	}
	runRecordCases(t, cases)
}
