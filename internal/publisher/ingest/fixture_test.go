package ingest

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher"
)

const testToken = "0123456789abcdef"

// TestMain puts the tests' directories into memory where it can, because they sync a file for each simulated upload.
func TestMain(m *testing.M) {
	if directory, err := os.MkdirTemp("/dev/shm", "ingest-test"); err == nil && os.Setenv("TMPDIR", directory) == nil {
		defer os.RemoveAll(directory)
	}
	if flag.Parse(); testing.Short() {
		*broadcastCount = min(*broadcastCount, 20)
	}
	m.Run()
}

// recordingSink keeps every Submission, with late segments merged in.
type recordingSink struct {
	mutex       sync.Mutex
	submissions []*publisher.Submission
	lateCounts  map[uint64]int
	lastLate    *publisher.Submission
	err         error
	origin      *simulatedOrigin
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
	s.submissions = append(s.submissions, new(*submission))
	return uint64(len(s.submissions) - 1), errors.Join(s.err, s.origin.addSubmission(len(s.submissions)-1, submission))
}

func (s *recordingSink) SubmitLate(_ context.Context, index uint64, late *publisher.Submission) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastLate = late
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

func (s *recordingSink) GetLastSubmission(channel string, session uint64) (index uint64, sourceState json.RawMessage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for position, submission := range s.submissions {
		if index = uint64(position); submission.Channel == channel && submission.Session == session && submission.SourceState != nil {
			sourceState = submission.SourceState
		}
	}
	return index, sourceState
}

// listPositions returns the indexes of the submissions that the origin has selected, in the order of its timeline.
// It marks their discontinuities. A single session needs no selection, and nor do several channels.
func (s *recordingSink) listPositions() (positions []int) {
	s.mutex.Lock()
	submissions := slices.Clone(s.submissions)
	s.mutex.Unlock()
	if !slices.ContainsFunc(submissions, func(other *publisher.Submission) bool {
		return other.Session != submissions[0].Session && other.Channel == submissions[0].Channel
	}) {
		for position := range submissions {
			positions = append(positions, position)
		}
		return positions
	}
	entries := s.origin.listEntries(15 * time.Second)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, entry := range entries {
		position := int(parseDigits(numberPattern.FindString(entry.Tags)))
		positions = append(positions, position)
		s.submissions[position].BeginsEncoder = index > 0 && entry.BeginsEncoder
		s.submissions[position].Discontinuity = index == 0 || entry.Discontinuity != entries[index-1].Discontinuity
	}
	return positions
}

// listTimeline returns the submissions at listPositions.
func (s *recordingSink) listTimeline() (selected []*publisher.Submission) {
	positions := s.listPositions()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, position := range positions {
		selected = append(selected, s.submissions[position])
	}
	return selected
}

// listSubmissions omits the ends of streams, as formatTimeline does.
func (s *recordingSink) listSubmissions() []*publisher.Submission {
	return slices.DeleteFunc(s.listTimeline(), func(submission *publisher.Submission) bool { return submission.IsEnd })
}

func (s *recordingSink) countEnds() int {
	return len(slices.DeleteFunc(s.listTimeline(), func(submission *publisher.Submission) bool { return !submission.IsEnd }))
}

// formatTimeline writes one word per Submission: '|' for a discontinuity, the
// duration in seconds, 'x' or '-' for each segment or gap, and '+' for each late segment.
func (s *recordingSink) formatTimeline() string {
	positions := s.listPositions()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var words []string
	for _, index := range positions {
		submission := s.submissions[index]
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
	sink := &recordingSink{lateCounts: make(map[uint64]int), origin: startOrigin(t)}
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
	return "http://" + listener.Addr().String(), serveListener(t, listener, options)
}

func serveListener(t *testing.T, listener net.Listener, options Options) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		if err := Serve(ctx, listener, options); err != nil {
			t.Error(err)
		}
	})
	stop = func() { cancel(); group.Wait() }
	t.Cleanup(stop)
	return stop
}
