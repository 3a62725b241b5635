package ingest

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// observedSink calls handleSubmission with each index before the channel gets it.
type observedSink struct {
	*recordingSink
	handleSubmission func(index uint64)
}

func (s observedSink) Submit(ctx context.Context, submission *publisher.Submission) (uint64, error) {
	index, err := s.recordingSink.Submit(ctx, submission)
	s.handleSubmission(index)
	return index, err
}

func TestCrashDirectlyAfterASubmissionRepeatsNoSegment(t *testing.T) {
	for _, crashIndex := range []int{0, 3} {
		runScheduled(t, crashIndex, func(t *testing.T, source *encoder) {
			options, snapshotDirectory := source.channel.options, t.TempDir()
			options.Sink = observedSink{source.sink, func(index uint64) {
				if index == uint64(crashIndex) {
					testutil.RequireSuccess(t, os.CopyFS(snapshotDirectory, os.DirFS(options.StateDirectory)))
				}
			}}
			segments := cutPeriod("p", 0, 96)
			uploads := scheduleBroadcast(t, segments, testTrack{name: "a"}, testTrack{name: "s"}, testTrack{name: "v"})
			crashOffset := time.Duration(crashIndex+1)*roundDuration + roundDuration/2
			first := source.channel
			time.AfterFunc(crashOffset-tick, func() {
				first.mutex.Lock()
				defer first.mutex.Unlock()
				options.StateDirectory = snapshotDirectory
			})
			source.pushUploads(uploads, []timedUpload{{offset: crashOffset, path: "crash"}})
			for _, track := range []string{"v", "a", "s"} {
				if labels := source.formatLabels(track); "|"+strings.ReplaceAll(labels, "|", "") != joinNames(segments) {
					t.Errorf("track %s is %q, expected the files of %q", track, labels, joinNames(segments))
				}
			}
		})
	}
}
