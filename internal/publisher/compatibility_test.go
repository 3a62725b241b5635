package publisher

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// Each commit wrote its backlog while the origin was down: an entry, its late rendition, an entry with a tag in Windows-1251, and an end. Never regenerate them.
func TestSpoolsOfVersions2And3AreUploadedWhole(t *testing.T) {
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
