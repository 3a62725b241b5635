package publisher

// The tests that need replicas are in package origin.

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestSpoolLimitHoldsAcrossRestart(t *testing.T) {
	t.Parallel()
	options := Options{SpoolDirectory: t.TempDir(), MaxSpoolSize: 100_000, Logger: slog.New(slog.DiscardHandler)}
	var lastIndex uint64
	for restartCount, expected := range []error{nil, nil, ErrSpoolFull} {
		p, err := Open(options)
		if err != nil {
			t.Fatal(err)
		}
		index, err := p.Submit(t.Context(), newSubmission(strings.Repeat("four", 10_000)))
		if !errors.Is(err, expected) || err == nil && index <= lastIndex {
			t.Errorf("start %d: expected the error %v, got index %d and %v", restartCount, expected, index, err)
		}
		lastIndex = index
		p.Close()
	}
}

// Package origin describes the fixture, and uploads its records.
func TestReleasedSpoolKeepsItsPublisherID(t *testing.T) {
	t.Parallel()
	options := Options{SpoolDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	testutil.RequireSuccess(t, os.CopyFS(options.SpoolDirectory, os.DirFS("../origin/testdata/382ad1a/spool")))
	p := testutil.RequireValue(Open(options))
	defer p.Close()
	if expected := p.channels["match"].records[0].Entry.PublisherID; p.publisherID != expected || p.recordCount != 3 {
		t.Errorf("expected publisher ID %d and 3 records, got %d and %d", expected, p.publisherID, p.recordCount)
	}
}

func TestSyntheticSourceOutlastsDiskError(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p, err := Open(Options{SpoolDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		defer p.Close()
		// Every write fails while the directory of temporary files is missing.
		temporaryPath := p.spool.GetPath("tmp")
		if err := os.Remove(temporaryPath); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(time.Minute, func() { _ = os.Mkdir(temporaryPath, 0o700) })
		stream := &synthetic.Stream{Channel: "match", Bitrates: []int64{8000}, SegmentDuration: time.Second, MinSizeFactor: 1, MaxSizeFactor: 1}
		if err := (planRun{p, semaphore.NewWeighted(1)}).submitSequence(t.Context(), &synthetic.Schedule{Stream: *stream}, 1, time.Now()); err != nil || p.recordCount != 1 {
			t.Errorf("expected 1 spooled record, got %d and %v", p.recordCount, err)
		}
	})
}

func TestContinuedChannelIsNeverAheadOfItsCadence(t *testing.T) {
	t.Parallel()
	schedule := &synthetic.Schedule{Stream: synthetic.Stream{SegmentDuration: 2 * time.Second}, Phase: 300 * time.Millisecond}
	for next, expected := range map[uint64]time.Duration{1: 300 * time.Millisecond, 2: 2300 * time.Millisecond, 705: 2300 * time.Millisecond} {
		if actual := computeStartOffset(schedule, next, 0) + schedule.GetDueOffset(next); actual != expected {
			t.Errorf("segment %d is due after %v, expected %v", next, actual, expected)
		}
	}
	for waitedDuration, expected := range map[time.Duration]time.Duration{time.Second: 1300 * time.Millisecond, time.Minute: schedule.Phase} {
		if actual := computeStartOffset(schedule, 705, waitedDuration) + schedule.GetDueOffset(705); actual != expected {
			t.Errorf("after waiting %v for the origin, the segment is due after %v, expected %v", waitedDuration, actual, expected)
		}
	}
}

func TestInvalidSubmissionIsRefused(t *testing.T) {
	t.Parallel()
	submission := &Submission{Channel: "../match", Renditions: []media.Rendition{{Bitrate: 1}}}
	for _, expected := range []string{"one segment per rendition", `"../match"`} {
		if _, err := submission.newRecord(1); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, got %v", expected, err)
		}
		submission.Segments = [][]byte{nil}
	}
}

// fakeReplica answers uploads after uploadDelay, and health probes after probeDelay.
type fakeReplica struct {
	uploadDelay, probeDelay time.Duration
	uploadErr, probeErr     error
}

type fakeReplicas map[string]fakeReplica

func (f fakeReplicas) RoundTrip(request *http.Request) (*http.Response, error) {
	replica := f[request.URL.Host]
	if err := cmp.Or(wait.Sleep(request.Context(), replica.probeDelay), replica.probeErr); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

func TestFailover(t *testing.T) {
	t.Parallel()
	fast, paused := fakeReplica{}, fakeReplica{uploadDelay: time.Hour, probeDelay: time.Hour}
	dead := fakeReplica{probeErr: errors.New("connection refused")}
	for name, testCase := range map[string]struct {
		replicas         fakeReplicas
		expectedAttempts []string
		expectedAnswer   string
		expectedDuration time.Duration
	}{
		"slow upload is not repeated": {fakeReplicas{"a": {uploadDelay: time.Minute}}, []string{"a"}, "a", time.Minute},
		"dead replica":                {fakeReplicas{"a": dead, "b": fast}, []string{"b"}, "b", 0},
		"failed upload":               {fakeReplicas{"a": {uploadErr: errors.New("status 503")}, "b": fast}, []string{"a", "b"}, "b", 0},
		"paused replica":              {fakeReplicas{"a": paused, "b": fast}, []string{"a", "b"}, "b", minSuspicionDelay},
		"suspected replica answers": {
			fakeReplicas{"a": {uploadDelay: 2 * time.Second, probeDelay: time.Hour}, "b": dead, "c": dead}, []string{"a"}, "a", 2 * time.Second,
		},
		"distant replicas": {
			fakeReplicas{"a": {uploadDelay: time.Minute, probeDelay: time.Second}, "b": dead, "c": dead}, []string{"a"}, "a", time.Minute,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := newOriginClient(Options{
				OriginAddresses: []string{"a", "b", "c"}, HTTPClient: &http.Client{Transport: testCase.replicas}, Logger: slog.New(slog.DiscardHandler),
			})
			var mutex sync.Mutex
			var attempts []string
			startTime := time.Now()
			go client.monitorHealth(t.Context())
			synctest.Wait()
			answer, err := callReplicas(t.Context(), client, func(ctx context.Context, address string) (string, error) {
				mutex.Lock()
				attempts = append(attempts, address)
				mutex.Unlock()
				replica := testCase.replicas[address]
				return address, cmp.Or(wait.Sleep(ctx, replica.uploadDelay), replica.uploadErr)
			})
			duration := time.Since(startTime)
			if err != nil || answer != testCase.expectedAnswer || duration != testCase.expectedDuration || !slices.Equal(attempts, testCase.expectedAttempts) {
				t.Errorf("%s: expected %+v, got answer %s after %s, attempts %v and %v", name, testCase, answer, duration, attempts, err)
			}
			if preferred := client.addresses[client.preferredIndex.Load()]; preferred != answer {
				t.Errorf("%s: expected the next call to start at %s, got %s", name, answer, preferred)
			}
		})
	}
}

// A power loss leaves the connection of an upload open.
func TestUploadIsRepeatedWhenReplicaReturns(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		client := newOriginClient(Options{OriginAddresses: []string{"a"}, Logger: slog.New(slog.DiscardHandler)})
		time.AfterFunc(time.Second, func() { client.reportHealth(0, failed, nil) })
		time.AfterFunc(2*time.Second, func() { client.reportHealth(0, healthy, nil) })
		attemptCount := 0
		answer, err := callReplicas(t.Context(), client, func(ctx context.Context, _ string) (int, error) {
			if attemptCount++; attemptCount == 1 {
				return attemptCount, wait.Sleep(ctx, time.Hour)
			}
			return attemptCount, nil
		})
		if answer != 2 || err != nil {
			t.Errorf("expected the answer of attempt 2, got %d and %v", answer, err)
		}
	})
}
