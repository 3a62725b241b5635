package ingest

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestUpgradeKeepsSeparateAudio(t *testing.T) {
	const declared = `{"version":2,"ladders":{"master.m3u8":{"variants":[{"track":"v/index.m3u8","audio_track":"a/index.m3u8","bitrate":100000}]}}}`
	for name, testCase := range map[string]struct {
		state      string
		firstIndex int
	}{"running": {declared, 2}, "running without a multivariant playlist": {`{"version":2}`, 2}, "next stream": {declared, 0}} {
		runScheduled(t, name, func(t *testing.T, source *encoder) {
			testutil.RequireSuccess(t, os.WriteFile(source.channel.getStatePath(), []byte(testCase.state), 0o600))
			source.restartPublisher(true)
			segments := cutPeriod("p", 0, 160)
			source.pushUploads(testTrack{name: "a"}.scheduleUploads(t, segments)[2*testCase.firstIndex:], testTrack{name: "v"}.scheduleUploads(t, segments)[2*testCase.firstIndex:])
			// A running stream has its audio in the rendition, and a new one in a track.
			frameCount, segmentIndex := 0, map[bool]int{true: 1}[testCase.firstIndex == 0]
			for _, entry := range source.sink.listSubmissions() {
				frameCount += bytes.Count(entry.Segments[segmentIndex], []byte{1, 2, 3})
			}
			if expected := 160 - testCase.firstIndex*segmentTicks; frameCount != expected || source.getStatus().ErrorCount > 0 {
				t.Errorf("segment %d has %d audio frames with the error %q, expected %d", segmentIndex, frameCount, source.getStatus().LastError, expected)
			}
			source.pushUploads(scheduleBroadcast(t, cutPeriod("q", 0, 16), testTrack{name: "v"}, testTrack{name: "a"}))
			if entries := source.sink.listSubmissions(); bytes.Count(entries[len(entries)-1].Segments[segmentIndex], []byte{1, 2, 3}) != segmentTicks {
				t.Errorf("segment %d lacks the audio of the restarted encoder", segmentIndex)
			}
		})
	}
}

// The state has fMP4 of two encoders, and the primary's audio p5 waits for its video.
func TestStateWithoutSessionsContinuesBothEncoders(t *testing.T) {
	const upgradeOffset = 98 * tick
	for name, directory := range map[string]string{"equal_paths": "", "backup_directory": "backup/"} {
		runScheduled(t, name, func(t *testing.T, source *encoder) {
			uploads := append(scheduleBroadcast(t, cutPeriod("p", 0, 160), testTrack{name: "a"}, testTrack{name: "v", width: 160, delay: 4 * tick}),
				scheduleBroadcast(t, cutPeriod("q", 800, 160), testTrack{name: "a", directory: directory, delay: 40 * tick}, testTrack{name: "v", width: 320, directory: directory, delay: 44 * tick})...)
			testutil.RequireSuccess(t, os.CopyFS(source.channel.options.StateDirectory, os.DirFS("testdata/9d3e4b67/"+name)))
			source.pushUploads(slices.DeleteFunc(uploads, func(next timedUpload) bool { return next.offset <= upgradeOffset }), []timedUpload{{offset: upgradeOffset, path: "crash"}})
			source.checkLabels("|p5 p6 p7 p8 p9 |q7 q8 q9", "v", "a")
			source.checkWidths(map[byte]int{'p': 160, 'q': 320})
			if first := source.sink.listSubmissions()[0]; first.Session != 0 || !first.ResumesSource || source.getStatus().ErrorCount > 0 {
				t.Errorf("the first entry has Session %d and ResumesSource %t, with the error %q; expected 0 and true", first.Session, first.ResumesSource, source.getStatus().LastError)
			}
		})
	}
}
