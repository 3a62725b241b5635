package ingest

import (
	"bytes"
	"os"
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
			source.pushUploads(testTrack{name: "v"}.scheduleUploads(t, segments)[2*testCase.firstIndex:], testTrack{name: "a"}.scheduleUploads(t, segments)[2*testCase.firstIndex:])
			// A running stream has its audio in the rendition, and a new one in a track.
			frameCount, segmentIndex := 0, map[bool]int{true: 1}[testCase.firstIndex == 0]
			for _, entry := range source.sink.listSubmissions() {
				frameCount += bytes.Count(entry.Segments[segmentIndex], []byte{1, 2, 3})
			}
			if expected := 160 - testCase.firstIndex*segmentTicks; frameCount != expected || source.getStatus().ErrorCount > 0 {
				t.Errorf("segment %d has %d audio frames with the error %q, expected %d", segmentIndex, frameCount, source.getStatus().LastError, expected)
			}
		})
	}
}
