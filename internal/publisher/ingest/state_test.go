package ingest

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestEncodersPlaylistReplacesLadderOfVersion1State(t *testing.T) {
	options, _ := newTestOptions(t)
	state := []byte(`{"version":1,"ladder":[{"track":"low/index.m3u8","bitrate":1}]}`)
	testutil.RequireSuccess(t, os.WriteFile(filepath.Join(options.StateDirectory, "final.json"), state, 0o600))
	openChannel := func() *channel {
		return newChannel("final", &options, newReporter(&options, prometheus.NewRegistry()), &memoryBudget{freeLength: maxHeldMemory})
	}
	testutil.RequireSuccess(t, openChannel().addUpload(upload{path: "master.m3u8", body: []byte(twoVariants), arrivalTime: time.Now()}))
	if paths := slices.Sorted(maps.Keys(openChannel().sessions[0].catalog.multivariants)); !slices.Equal(paths, []string{"master.m3u8"}) {
		t.Errorf("after a restart the multivariant playlists are %q, expected only the encoder's", paths)
	}
}

func TestStateIsSavedAfterADiskFailure(t *testing.T) {
	runScheduled(t, "new initialization section", func(t *testing.T, source *encoder) {
		source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 32), testTrack{name: "v", width: 160}),
			testTrack{name: "v", width: 320, delay: 3 * roundDuration}.scheduleUploads(t, cutPeriod("q", 0, 64)),
			[]timedUpload{{offset: 3 * roundDuration, path: "disk failure"}, {offset: 72 * tick, path: "disk repair"}, {offset: 88 * tick, path: "crash"}})
		source.checkLabels("|p0 p1 |q0 q1 |q2 q3", "v")
		if !bytes.HasPrefix(source.sink.listSubmissions()[5].Segments[0], encodeInitSection(t, 320)) {
			t.Error("the last segment lacks the initialization section of its encoder")
		}
	})
	runScheduled(t, "waiting audio", func(t *testing.T, source *encoder) {
		source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 64), testTrack{name: "a"}, testTrack{name: "s", delay: 4 * tick}, testTrack{name: "v", delay: 8 * tick}),
			[]timedUpload{{offset: 31 * tick, path: "disk failure"}, {offset: 33 * tick, path: "disk repair"}, {offset: 38 * tick, path: "crash"}})
		source.checkLabels("|p0 |p1 p2 p3", "v")
		if labels := source.formatLabels("a"); !strings.Contains(labels, "p1") {
			t.Errorf("the audio is %q, expected p1 in it", labels)
		}
	})
}

func TestStateFileIsOverwrittenIfNoFileCanBeCreated(t *testing.T) {
	// The name of the temporary file exceeds the limit of 255 bytes.
	directory := t.TempDir()
	shortPath, longPath := filepath.Join(directory, "short"), filepath.Join(directory, strings.Repeat("n", 255))
	testutil.RequireSuccess(t, errors.Join(writeStateFile(shortPath, []byte("1")), os.Rename(shortPath, longPath)))
	for _, expected := range []string{"12345", "6"} {
		testutil.RequireSuccess(t, writeStateFile(longPath, []byte(expected)))
		if data := testutil.RequireValue(os.ReadFile(longPath)); string(bytes.TrimSpace(data)) != expected || len(data) != 1+statePaddingLength {
			t.Errorf("the file has %q in %d bytes, expected %q and its earlier length", bytes.TrimSpace(data), len(data), expected)
		}
	}
}
