package origin

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// startOutageWithSpooledSegment saves "a", kills the replicas, and submits "b".
func startOutageWithSpooledSegment(t *testing.T) (*testCluster, *testPublisher) {
	c := startCluster(t)
	p := c.startPublisher(t.TempDir(), c.members[0])
	c.submitSegments(p, "a")
	c.flushSpool(p)
	c.killReplicas()
	c.submitSegments(p, "b")
	return c, p
}

// requireTimeline compares each entry, written as "DISCONTINUITY:SEGMENT,SEGMENT", on every replica.
func (c *testCluster) requireTimeline(expected ...string) {
	c.Helper()
	for _, m := range c.members {
		var actual []string
		for _, entry := range m.listEntries("match", len(expected)) {
			segments := make([]string, len(entry.Renditions))
			for index, rendition := range entry.Renditions {
				if !rendition.IsGap() {
					segments[index] = string(m.fetchSegment(entry, index))
				}
			}
			actual = append(actual, fmt.Sprintf("%d:%s", entry.Discontinuity, strings.Join(segments, ",")))
		}
		if !slices.Equal(actual, expected) {
			c.Errorf("%s: expected the timeline %q, got %q", m.name, expected, actual)
		}
	}
}

func TestSpoolSurvivesOutageAndPublisherRestart(t *testing.T) {
	t.Parallel()
	c, p := startOutageWithSpooledSegment(t)
	c.submitSegments(p, "c")
	p = c.restartPublisher(p)
	c.submitSegments(p, "d")
	c.startReplicas()
	c.flushSpool(p)
	// A source that starts over with the bytes of sequence 1 is not a repeated upload.
	c.submitSegments(c.restartPublisher(p), "a")
	c.requireTimeline("0:a", "0:b", "0:c", "1:d", "2:a")
}

func TestEarlyEntryIsHeldWithoutTheRestOfItsUpload(t *testing.T) {
	t.Parallel()
	const shortDuration, longDuration = 100 * time.Millisecond, time.Second
	c := startCluster(t)
	p := c.startPublisher(t.TempDir(), c.members[0])
	submitSegment := func(segment string, duration time.Duration) {
		submission := newSubmission("match", segment)
		// With this target duration any two saves show a cadence, however slow the machine is.
		submission.Duration, submission.TargetDuration = duration, upload.MaxDuration
		_, err := p.Submit(t.Context(), submission)
		testutil.RequireSuccess(t, err)
	}
	submitSegment("a", shortDuration)
	c.requireTimeline("0:a")
	time.Sleep(shortDuration)
	submitSegment("b", shortDuration)
	c.requireTimeline("0:a", "0:b")
	// While "c" is held, "d" and "e" become one upload.
	submitSegment("c", longDuration)
	submitSegment("d", shortDuration)
	submitSegment("e", longDuration)
	c.requireTimeline("0:a", "0:b", "0:c", "0:d", "0:e")
	p.waitForAcknowledgements(t, 5)
	entries := c.members[0].listEntries("match", 5)
	if elapsed, minimum := entries[4].SavedAt.Sub(entries[0].SavedAt), 2*longDuration-feed.EarlyTolerance; elapsed < minimum {
		t.Errorf("the last entry was saved %v after the first, expected at least %v", elapsed, minimum)
	}
	if hold := entries[3].HoldDuration; hold > 0 && hold == entries[4].HoldDuration {
		t.Errorf("the last two entries were held together for %v", hold)
	}
}

func TestUnacknowledgedRecordIsNotSavedTwice(t *testing.T) {
	t.Parallel()
	c, p := startOutageWithSpooledSegment(t)
	beforeUpload := filepath.Join(t.TempDir(), "spool")
	testutil.RequireSuccess(c, os.CopyFS(beforeUpload, os.DirFS(p.spoolDirectory)))
	c.startReplicas()
	c.flushSpool(p)
	p.stop()
	c.submitSegments(c.startPublisher(beforeUpload, c.members[1]), "c")
	c.requireTimeline("0:a", "0:b", "1:c")
}

func TestEncoderContinuesAfterWipeOfAllReplicas(t *testing.T) {
	t.Parallel()
	c, p := startOutageWithSpooledSegment(t)
	c.wipeReplicas()
	c.submitSegments(p, "c")
	c.flushSpool(p)
	c.waitUntilComplete()
	// After an outage, the origin holds acknowledged candidates for the backlogs of other publishers.
	var entries []*media.Entry
	testutil.WaitUntil(t, "the origin has appended both candidates", func() bool {
		entries, _ = c.members[0].feed.ListEntries(t.Context(), "match", 1, 3)
		return len(entries) >= 2
	})
	if len(entries) != 2 || entries[0].Sequence != 2 || string(c.members[0].fetchSegment(entries[0], 0)) != "b" {
		t.Errorf(`expected "b" and "c" at sequences 2 and 3, got %+v`, entries)
	}
}

func TestSpoolOfAnotherTimelineLeavesARunningChannelIntact(t *testing.T) {
	t.Parallel()
	rehearsal, spoolDirectory := startCluster(t), t.TempDir()
	standby := rehearsal.startPublisher(spoolDirectory, rehearsal.members[0])
	for _, segment := range []string{"x", "y", "z"} {
		rehearsal.submitSegments(standby, segment)
	}
	rehearsal.flushSpool(standby)
	standby.stop()

	c := startCluster(t)
	c.submitSegments(c.startPublisher(t.TempDir(), c.members[0]), "a")
	c.requireTimeline("0:a")
	c.submitSegments(c.startPublisher(spoolDirectory, c.members[0]), "b")
	c.requireTimeline("0:a", "1:b")
}

func TestRestoreOfAllDisksReusesNoSequenceNumber(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	p := c.startPublisher(t.TempDir(), c.members[0])
	c.submitSegments(p, "a")
	c.requireTimeline("0:a")
	var backups []string
	for _, m := range c.members {
		backups = append(backups, m.backUpDisk())
	}
	c.submitSegments(p, "b")
	c.submitSegments(p, "c")
	p.waitForAcknowledgements(t, 3) // A flush would also end at segments that the origin holds without a number.
	c.killReplicas()
	for index, m := range c.members {
		m.restartWithDisk(backups[index])
	}
	c.submitSegments(c.restartPublisher(p), "d")
	c.requireTimeline("0:a", "0:", "0:", "1:d")
}

func TestSyntheticSourceContinuesAfterWipeOfAllReplicas(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t), newTestStream()
	p := c.startPublisher(t.TempDir(), c.members[0])
	c.startPlan(p, &synthetic.Plan{Schedules: []synthetic.Schedule{{Stream: stream}}})
	p.waitForAcknowledgements(t, 3)
	c.wipeReplicas()
	p.waitForAcknowledgements(t, len(p.listEvents(publisher.EventAcknowledged))+5)
	for index, event := range p.listEvents(publisher.EventAcknowledged) {
		if event.Sequence != uint64(index)+1 {
			t.Fatalf("expected acknowledgement %d to have that sequence number, got %d", index+1, event.Sequence)
		}
	}
}

func TestSyntheticBacklogHasConsecutiveProgramTimes(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t), newTestStream()
	c.saveSequences(c.startPublisher(t.TempDir(), c.members[0]), stream, 5)
	entries := c.members[0].listEntries(stream.Channel, 5)
	for _, entry := range entries {
		if elapsed := entry.GetProgramTime().Sub(entries[0].GetProgramTime()); elapsed != entry.Start {
			t.Errorf("entry %d has a program time %v after the first, expected %v", entry.Sequence, elapsed, entry.Start)
		}
	}
}

func TestCorruptSpooledSegmentBecomesGap(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	p := c.startPublisher(t.TempDir(), c.members[0])
	c.members[0].process.Kill()
	c.members[1].process.Kill()
	c.submitSegments(p, "damaged", "intact")
	p.stop()
	paths, err := filepath.Glob(filepath.Join(p.spoolDirectory, "channels", "match", "0*"))
	testutil.RequireSuccess(c, err)
	data, err := os.ReadFile(paths[0])
	testutil.RequireSuccess(c, err)
	testutil.RequireSuccess(c, os.WriteFile(paths[0], bytes.Replace(data, []byte("damaged"), []byte("DAMAGED"), 1), 0o600))
	c.members[0].startProcess()
	c.members[1].startProcess()
	c.restartPublisher(p)
	c.requireTimeline("0:,intact")
}

func TestLateSegmentFillsGap(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	p := c.startPublisher(t.TempDir(), c.members[0])
	index := c.submitSegments(p, "low", "")
	c.submitSegments(p, "next", "")
	testutil.RequireSuccess(c, p.SubmitLate(t.Context(), index, newSubmission("match", "", "late")))
	c.flushSpool(p)
	c.requireTimeline("0:low,late", "0:next,")
	if entry := c.members[0].listEntries("match", 1)[0]; entry.Revision != 1 || !entry.Renditions[1].Late {
		t.Errorf("expected revision 1 with a late rendition, got %+v", entry)
	}
}

func TestRestartWithOnlyALateSegmentInTheSpoolReusesNoSequence(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	p := c.startPublisher(t.TempDir(), c.members[0])
	index := c.submitSegments(p, "a", "")
	c.submitSegments(p, "", "")
	c.flushSpool(p)
	c.killReplicas()
	testutil.RequireSuccess(c, p.SubmitLate(t.Context(), index, newSubmission("match", "", "late")))
	p = c.restartPublisher(p)
	c.submitSegments(p, "b", "c")
	c.startReplicas()
	c.flushSpool(p)
	if entry := c.members[0].listEntries("match", 2)[1]; !entry.Renditions[0].IsGap() {
		t.Fatalf("expected sequence 2 to stay a gap, got %+v", entry)
	}
	c.requireTimeline("0:a,late", "0:,", "1:b,c")
}

func TestStandbyPublisherTakesOverWithDiscontinuity(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	primary, standby := c.startPublisher(t.TempDir(), c.members[0]), c.startPublisher(t.TempDir(), c.members[1])
	var expected []string
	submitPrimary := func() {
		// The long target duration keeps the lease from expiring on a slow machine.
		submission := newSubmission("match", "primary")
		submission.TargetDuration = time.Minute
		_, err := primary.Submit(t.Context(), submission)
		testutil.RequireSuccess(c, errors.Join(err, primary.Flush(t.Context())))
		expected = append(expected, "0:primary")
	}
	submitPrimary()
	c.submitSegments(standby, "refused")
	testutil.WaitUntil(t, "the standby discards its entry", func() bool {
		submitPrimary()
		return len(standby.listEvents(publisher.EventRefused)) == 1
	})
	c.submitSegments(primary, "last")
	c.flushSpool(primary)
	c.submitSegments(standby, "standby")
	c.requireTimeline(append(expected, "0:last", "1:standby")...)
}

func TestReceiptIsConfirmedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	client := c.deployment.NewClient(pki.RolePublisher)
	entry := upload.Entry{Channel: "match", Sequence: 1, Duration: time.Second, TargetDuration: time.Second, Renditions: []media.Rendition{{Bitrate: 1}}}
	manifest := string(testutil.RequireValue(upload.EncodeManifest([]upload.Entry{entry})))
	for value, expectedCode := range map[string]int{"": 0, "1": http.StatusProcessing} {
		interimCode := 0
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(code int, _ textproto.MIMEHeader) error {
			interimCode = code
			return nil
		}})
		testutil.WaitUntil(t, "the entry is saved", func() bool {
			request := testutil.RequireValue(http.NewRequestWithContext(ctx, http.MethodPost, "https://"+c.members[0].address+upload.EntriesPath, strings.NewReader(manifest)))
			request.Header.Set(upload.ReceiptHeader, value)
			response, err := client.Do(request)
			testutil.RequireSuccess(t, err)
			defer response.Body.Close()
			return response.StatusCode == http.StatusOK
		})
		if interimCode != expectedCode {
			t.Errorf("with %s %q, got the interim status %d, expected %d", upload.ReceiptHeader, value, interimCode, expectedCode)
		}
	}
}

func TestInvalidUploadsAreRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	entry := upload.Entry{
		Channel: "match", Sequence: 1, Duration: time.Second, TargetDuration: time.Second,
		Renditions: []media.Rendition{{Bitrate: 1, Length: 5, Digest: media.ComputeDigest([]byte("bytes"))}},
	}
	manifest, err := upload.EncodeManifest([]upload.Entry{entry})
	testutil.RequireSuccess(c, err)
	for _, testCase := range []struct {
		role           pki.Role
		body, expected string
		statusCode     int
	}{
		{pki.RolePublisher, "GET / HTTP/1.1", "manifest must have at most", http.StatusBadRequest},
		{pki.RolePublisher, string(manifest) + "other", "does not match its digest", http.StatusBadRequest},
		{pki.RolePublisher, string(manifest) + "by", "unexpected EOF", http.StatusBadRequest},
		{pki.RoleShield, string(manifest) + "bytes", "", http.StatusForbidden},
	} {
		client := c.deployment.NewClient(testCase.role)
		var statusCode int
		var message []byte
		testutil.WaitUntil(t, "the replica is available", func() bool {
			response, err := client.Post("https://"+c.members[0].address+upload.EntriesPath, "", strings.NewReader(testCase.body))
			testutil.RequireSuccess(c, err)
			defer response.Body.Close()
			statusCode = response.StatusCode
			message, _ = io.ReadAll(response.Body)
			return statusCode != http.StatusServiceUnavailable
		})
		if statusCode != testCase.statusCode || !strings.Contains(string(message), testCase.expected) {
			t.Errorf("expected status %d and %q, got %d and %q", testCase.statusCode, testCase.expected, statusCode, message)
		}
	}
	if status := c.members[0].getStatus(); status.EntryCount != 0 {
		t.Errorf("expected no saved entry, got %d", status.EntryCount)
	}
}
