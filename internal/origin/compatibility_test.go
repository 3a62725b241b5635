package origin

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/disk"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// copyFixture copies a directory that the code of commit 382ad1a wrote. Never regenerate these files; add a fixture per format instead.
//
// The snapshot in origin/log holds sequences 1 and 2 of "match", with a late segment and a discontinuity. The records after it hold
// sequence 3, which has a gap, and sequence 1 of "synthetic". The spool holds the segment for that gap and the next entry of both channels.
func copyFixture(t *testing.T, name string) (path string) {
	path = filepath.Join(t.TempDir(), name)
	testutil.RequireSuccess(t, os.CopyFS(path, os.DirFS(filepath.Join("testdata", "382ad1a", name))))
	return path
}

func TestOlderDataDirectoriesAreMigrated(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"088b3df", "4d16799", "69f8337"} {
		t.Run(commit, func(t *testing.T) { checkMigration(t, commit) })
	}
}

func startClusterFromFixture(t *testing.T, commit string) *testCluster {
	c := startCluster(t)
	c.killReplicas()
	// All three disks were written by that commit, so each replica derives the log's identity by itself.
	for _, m := range c.members {
		path := filepath.Join(t.TempDir(), "origin")
		testutil.RequireSuccess(t, os.CopyFS(path, os.DirFS(filepath.Join("testdata", commit, "origin"))))
		m.restartWithDisk(path)
	}
	return c
}

// These commits wrote the versions 6, 7 and 8, each with one channel in its snapshot and one in the log after it.
// A channel has the entries a1 and a2, the missed b0 and the held b2. The spool has its a3.
func TestDataDirectoriesAndSpoolsWithCandidatesOpenWhole(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"293b9ee2", "182b8b98", "a8242942"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			c, spoolDirectory := startClusterFromFixture(t, commit), t.TempDir()
			testutil.RequireSuccess(t, os.CopyFS(spoolDirectory, os.DirFS(filepath.Join("testdata", commit, "spool"))))
			m := c.members[0]
			c.flushSpool(c.startPublisher(spoolDirectory, m))
			for _, channel := range []string{"snapshot", "log"} {
				listLabels := func(name string) (labels []string) {
					entries, _ := m.feed.ListEntries(t.Context(), name, 1, 4)
					for _, entry := range entries {
						if !entry.IsEnd {
							labels = append(labels, string(m.fetchSegment(entry, 0)))
						}
					}
					return labels
				}
				// The time until the upload of a3 decides whether b2 goes on air.
				testutil.WaitUntil(t, channel+" or its missed media has every segment once", func() bool {
					labels, missed := listLabels(channel), listLabels(channel+media.MissedSuffix)
					return slices.Equal(slices.Sorted(slices.Values(slices.Concat(labels, missed))), []string{"a1", "a2", "a3", "b0", "b2"}) &&
						slices.Index(labels, "a2") == 1 && slices.Index(missed, "b0") == 0
				})
			}
		})
	}
}

// Commit 69f8337 saved uploads that are now invalid, in its snapshot and in the log after it: a gap with a file of 20 MB,
// the highest bitrate with a target duration of 1 ns, a known end that overflows the media time, and times in the zone -00:01.
func TestDataDirectoryWithInvalidEntriesServes(t *testing.T) {
	t.Parallel()
	c := startClusterFromFixture(t, "69f8337")
	// These entries cause a snapshot.
	p, submission := c.startPublisher(t.TempDir(), c.members[0]), newSubmission("match", "a")
	submission.Tags = "#" + strings.Repeat("<", media.MaxTagsLength-2) + "\n"
	for range 30 {
		testutil.RequireValue(p.Submit(t.Context(), submission))
	}
	c.flushSpool(p)
	for range 2 {
		for channel, count := range map[string]int{
			"snapshot-file": 1, "snapshot-rates": 1, "snapshot-end": 4, "log-file": 1, "log-rates": 1, "log-end": 4, "log-zone": 3,
		} {
			newest := c.members[0].listEntries(channel, count)[count-1]
			if string(c.members[0].fetchSegment(newest, 0)) != "bytes" || newest.TargetDuration < upload.MinTargetDuration || newest.Renditions[0].Bitrate > upload.MaxBitrate {
				t.Errorf("expected the saved segment in a valid entry, got %+v", newest)
			}
		}
		c.killReplicas()
		c.startReplicas()
	}
}

func checkMigration(t *testing.T, commit string) {
	t.Parallel()
	stream := synthetic.Stream{
		Seed: 1, Channel: "synthetic", Bitrates: []int64{800, 1600}, SegmentDuration: time.Second, MinSizeFactor: 1, MaxSizeFactor: 1,
	}
	c := startClusterFromFixture(t, commit)
	c.requireStreamEverywhere(stream, 5)
	c.saveSequences(c.startPublisher(t.TempDir(), c.members[0]), stream, 6)
	c.killReplicas()
	c.startReplicas()
	c.requireStreamEverywhere(stream, 6)
	format, _, _ := disk.CutFrame(testutil.RequireValue(os.ReadFile(filepath.Join(c.members[0].dataDirectory, "log"))))
	if expected := "spillway origin log, version 9"; string(format) != expected {
		t.Errorf("expected the format %q, got %q", expected, format)
	}
}

func TestReleasedDataDirectoryAndSpoolOpenWhole(t *testing.T) {
	t.Parallel()
	stream := synthetic.Stream{Seed: 1, Channel: "synthetic", Bitrates: []int64{800}, SegmentDuration: time.Second, MinSizeFactor: 1, MaxSizeFactor: 1}
	c := startCluster(t)
	// The peers are empty, so everything comes from the fixture.
	c.killReplicas()
	c.members[0].restartWithDisk(copyFixture(t, "origin"))
	c.members[1].restartWithDisk("")
	c.members[2].restartWithDisk("")
	c.requireTimeline("0:a,A", "1:b,B", "1:c,")
	c.requireStreamEverywhere(stream, 1)

	// Only the spool's numbering leads the late segment to its gap.
	c.flushSpool(c.startPublisher(copyFixture(t, "spool"), c.members[0]))
	c.requireTimeline("0:a,A", "1:b,B", "1:c,C", "1:d,D")
	c.requireStreamEverywhere(stream, 2)

	const duration = 100 * time.Millisecond
	for index, entry := range c.members[0].listEntries("match", 4) {
		low, isLate := entry.Renditions[0], index%2 == 0
		if entry.Start != time.Duration(index)*duration || entry.Duration != duration || entry.TargetDuration != duration || entry.SavedAt.IsZero() ||
			entry.Container != media.ContainerFMP4 || (entry.Revision == 1) != isLate || entry.Renditions[1].Late != isLate ||
			low.Bitrate != 1 || low.Codecs != "avc1.64001f" || low.Width != 1280 || low.Height != 720 || low.InitLength != 1 {
			t.Errorf("sequence %d has lost a field: %+v", entry.Sequence, entry)
		}
	}

	c.killReplicas()
	c.deployment.UpdateConfig(func(deployment *config.Config) { deployment.Origin.Retention = time.Second })
	c.startReplicas()
	testutil.WaitUntil(t, "every entry expires by its stored save time", func() bool {
		status := c.members[0].getStatus()
		return status.ChannelCount == 2 && status.EntryCount == 0
	})
}
