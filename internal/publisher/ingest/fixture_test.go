package ingest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher"
)

const testToken = "0123456789abcdef"

// recordingSink keeps every Submission, with late segments merged in.
type recordingSink struct {
	mutex       sync.Mutex
	submissions []*publisher.Submission
	lateCounts  map[uint64]int
	err         error
}

func (s *recordingSink) setError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = err
}

func (s *recordingSink) Submit(_ context.Context, submission *publisher.Submission) (uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil && !errors.Is(s.err, publisher.ErrNotSynced) {
		return 0, s.err
	}
	s.submissions = append(s.submissions, submission)
	return uint64(len(s.submissions) - 1), s.err
}

func (s *recordingSink) SubmitLate(_ context.Context, index uint64, late *publisher.Submission) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for renditionIndex, segment := range late.Segments {
		if trackIndex := renditionIndex - len(late.Renditions); segment != nil && trackIndex >= 0 {
			if saved := s.submissions[index]; saved.Segments[renditionIndex] != nil || saved.Tracks[trackIndex].CountFiles() != late.Tracks[trackIndex].CountFiles() {
				return fmt.Errorf("late track %d does not match the gaps of entry %d", trackIndex, index)
			}
			s.submissions[index].Segments[renditionIndex], s.submissions[index].Tracks[trackIndex] = segment, late.Tracks[trackIndex]
		} else if segment != nil {
			s.submissions[index].Segments[renditionIndex] = segment
			s.submissions[index].Renditions[renditionIndex] = late.Renditions[renditionIndex]
			s.lateCounts[index]++
		}
	}
	return nil
}

func (s *recordingSink) GetLastSubmission(channel string, _ uint64) (index uint64, sourceState json.RawMessage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for position, submission := range s.submissions {
		if index = uint64(position); submission.Channel == channel && submission.SourceState != nil {
			sourceState = submission.SourceState
		}
	}
	return index, sourceState
}

// listSubmissions omits the ends of streams, as formatTimeline does.
func (s *recordingSink) listSubmissions() []*publisher.Submission {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.submissions), func(submission *publisher.Submission) bool { return submission.IsEnd })
}

func (s *recordingSink) countEnds() int {
	mediaCount := len(s.listSubmissions())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.submissions) - mediaCount
}

// formatTimeline writes one word per Submission: '|' for a discontinuity, the
// duration in seconds, 'x' or '-' for each segment or gap, and '+' for each late segment.
func (s *recordingSink) formatTimeline() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var words []string
	for index, submission := range s.submissions {
		if submission.IsEnd {
			continue
		}
		word := fmt.Sprint(submission.Duration.Round(100 * time.Millisecond).Seconds())
		if submission.Discontinuity {
			word = "|" + word
		}
		for _, segment := range submission.Segments[:len(submission.Renditions)] {
			word += map[bool]string{true: "x", false: "-"}[segment != nil]
		}
		words = append(words, word+strings.Repeat("+", s.lateCounts[uint64(index)]))
	}
	return strings.Join(words, " ")
}

func newTestOptions(t *testing.T) (Options, *recordingSink) {
	sink := &recordingSink{lateCounts: make(map[uint64]int)}
	return Options{
		Sink: sink, Token: testToken, StateDirectory: t.TempDir(), SegmentDuration: 2 * time.Second,
		RenditionDeadline: DefaultRenditionDeadline, EndDelay: DefaultEndDelay, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}, sink
}

// startServer returns the server's URL, and a function that stops it and waits for its last submissions.
func startServer(t *testing.T, options Options) (url string, stop func()) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		if err := Serve(ctx, listener, options); err != nil {
			t.Error(err)
		}
	})
	stop = func() { cancel(); group.Wait() }
	t.Cleanup(stop)
	return "http://" + listener.Addr().String(), stop
}
