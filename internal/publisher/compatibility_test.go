package publisher

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/timeline"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// Each commit wrote its backlog while the origin was down: an entry, its late rendition, an entry with a tag in Windows-1251, and an end. Never regenerate them.
func TestSpoolsOfVersions2And3AreUploadedWhole(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"4d16799", "69f8337"} {
		synctest.Test(t, func(t *testing.T) {
			origin, directory := newSimulatedOrigin(t), t.TempDir()
			testutil.RequireSuccess(t, os.CopyFS(directory, os.DirFS(filepath.Join("testdata", commit, "backlog"))))
			p := origin.startPublisher(directory, 0)
			// The first entry has two revisions.
			origin.requireLabels("low0 low0 low1 end")
			p.stop()
			var actual []string
			for _, entry := range origin.state.Channels["match"].Entries {
				for _, segment := range upload.AppendSegments(nil, entry.Renditions, entry.Tracks...) {
					actual = append(actual, origin.contents[segment.Digest])
				}
				actual = append(actual, entry.ProgramTime.Format("04:05 ")+entry.Tracks[0].Language+entry.Tags)
			}
			expected := []string{
				"high0", "low0", "en0", "00:00 en#EXT-X-CUE-OUT:30\n", "high1", "low1", "en1", "00:02 en#EXT-X-TEXT:" + strings.Repeat("?", 3000) + "\n", "00:04 en",
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("%s: expected %.40q, got %.40q", commit, expected, actual)
			}
		})
	}
}

// Commit 9d3e4b67 wrote the spool in the first 10 s of simulated time. It had saved a0 and a gap, and held a2 to a4 under the numbers 3 to 5. Never regenerate it.
func TestNumberedRecordsOfAReleasedSpoolAreSavedOnce(t *testing.T) {
	t.Parallel()
	const whole = "a0 gap a2 a3 a4 a1 a5"
	for name, testCase := range map[string]struct {
		// saved has the entries of the earlier release. Those of a second publisher begin with 'b'.
		saved                      []string
		losesNumbering, hasExpired bool
		expected                   string
	}{
		"backlog":              {saved: []string{"a0", ""}, expected: whole},
		"lost acknowledgement": {saved: []string{"a0", "", "a2", "a3"}, expected: whole},
		"lost numbering":       {saved: []string{"a0", "", "a2", "a3"}, losesNumbering: true, expected: whole},
		"expired entries":      {saved: []string{"a0", "", "a2", "a3"}, hasExpired: true, expected: "a0 gap a2 a3 a4 a5"},
		"takeover":             {saved: []string{"a0", "", "b2", "b3"}, expected: "a0 gap b2 b3 a4 a1 a5"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				origin, directory := newSimulatedOrigin(t), t.TempDir()
				var released identity
				testutil.RequireSuccess(t, errors.Join(os.CopyFS(directory, os.DirFS("testdata/9d3e4b67/backlog")), readHeader(filepath.Join(directory, identityName), &released)))
				origin.saveNumbered(released.PublisherID, testCase.saved)
				if time.Sleep(time.Until(origin.startTime.Add(5 * segmentDuration))); testCase.hasExpired {
					origin.retention = 10 * time.Second
					time.Sleep(time.Minute)
				}
				if testCase.losesNumbering {
					testutil.RequireSuccess(t, os.Remove(filepath.Join(directory, channelsName, "match", numberingName)))
				}
				p := origin.startPublisher(directory, 0).restartAfter(10 * time.Second)
				if index, state := p.GetLastSubmission("match", 0); index != 5 || string(state) != "4" {
					t.Errorf("expected the index 5 and the state 4, got %d and %s", index, state)
				}
				time.Sleep(10 * time.Second)
				testutil.RequireSuccess(t, p.SubmitLate(t.Context(), 2, newLiveSubmission("a1")))
				p.submitLabels("a5")
				origin.requireLabels(testCase.expected)
			})
		})
	}
}

// saveNumbered saves labels in real time, as the publishers of an earlier release did.
func (o *simulatedOrigin) saveNumbered(firstPublisherID uint64, labels []string) {
	publisherID := firstPublisherID
	for index, label := range labels {
		if strings.HasPrefix(label, "b") {
			publisherID = firstPublisherID + 1
		}
		entry := testutil.RequireValue(newLiveSubmission(label).newRecord(publisherID)).Entry
		entry.Sequence, entry.Source.UnixNanos, o.contents[entry.Renditions[0].Digest] = uint64(index+1), time.Now().UnixNano(), label
		command := timeline.NewCommand(1, []upload.Entry{entry}, o.retention)
		command.SavedAt = time.Now()
		o.runLocked(func() {
			o.applyCommand(command)
			o.state.Channels["match"].LeaseEnd = 0
		})
		time.Sleep(segmentDuration)
	}
}
