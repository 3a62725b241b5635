package continuity

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/system/disk"
)

// Spool receives submissions. publisher.Publisher and Sink implement it.
type Spool interface {
	Submit(ctx context.Context, submission *publisher.Submission) (index uint64, err error)
	SubmitLate(ctx context.Context, index uint64, submission *publisher.Submission) error
	GetLastSubmission(channel string, session uint64) (index uint64, sourceState json.RawMessage)
}

// Sink repairs submissions on their way to a Spool, and changes none that it is given. Its methods are safe for concurrent use.
type Sink struct {
	Spool
	// directory is nil if it could not be opened.
	directory *disk.Directory
	logger    *slog.Logger
	// saves counts the writes of state files in the background.
	saves sync.WaitGroup

	mutex sync.Mutex
	// channels is in the order of their last use.
	channels []*storedChannel
}

// Open returns a Sink that keeps its state in directoryPath. Without that state it works too, and logs the error.
func Open(spool Spool, directoryPath string, logger *slog.Logger) *Sink {
	s := &Sink{Spool: spool, logger: logger}
	if err := s.loadChannels(directoryPath); err != nil {
		logger.Warn("continuity state is unreadable, so restarted encoders return to their own timestamps", "error", err)
	}
	return s
}

// Close stores the state, after the last submission.
func (s *Sink) Close() {
	s.saves.Wait()
	for _, c := range s.channels {
		c.mutex.Lock()
		if c.isUnsaved {
			s.saveChannel(c)()
		}
		c.mutex.Unlock()
	}
	if s.directory != nil {
		_ = s.directory.Close() // It only releases a lock.
	}
}

// Submit implements Spool. At a restart, it first submits filler for the pause.
func (s *Sink) Submit(ctx context.Context, submission *publisher.Submission) (index uint64, err error) {
	c := s.getChannel(submission.Channel)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	outputs, repairErr := c.repairSubmission(time.Now(), submission)
	if s.reportError(c, repairErr); c.isOffsetChanged {
		s.saveChannel(c)()
	}
	for _, output := range outputs {
		// Filler that the spool has not taken leaves a step in the timestamps.
		output.Discontinuity = output.Discontinuity || err != nil && !errors.Is(err, publisher.ErrNotSynced)
		index, err = s.Spool.Submit(ctx, output)
	}
	if current := c.findSession(submission.Session); current != nil {
		current.LastIndex = max(current.LastIndex, index)
	}
	s.scheduleSave(c)
	return index, err
}

// repairSubmission is addSubmission. After a panic, the session starts again from the encoder's bytes.
func (c *storedChannel) repairSubmission(now time.Time, submission *publisher.Submission) (outputs []*publisher.Submission, err error) {
	defer func() {
		if outputs != nil {
			return
		}
		unchanged, current := *submission, c.findSession(submission.Session)
		unchanged.ContinuedSession, unchanged.Discontinuity = 0, unchanged.Discontinuity || current != nil && current.Continuation != nil
		c.Sessions, c.isOffsetChanged = slices.DeleteFunc(c.Sessions, func(other *encoderSession) bool { return other == current }), true
		outputs = append(outputs, &unchanged)
	}()
	defer recoverError(&err)
	return c.addSubmission(now, submission)
}

// SubmitLate implements Spool.
func (s *Sink) SubmitLate(ctx context.Context, index uint64, submission *publisher.Submission) error {
	c := s.getChannel(submission.Channel)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.reportError(c, func() (err error) {
		defer recoverError(&err)
		submission, err = c.addLateSubmission(index, submission)
		return err
	}())
	return s.Spool.SubmitLate(ctx, index, submission)
}

// reportError logs err unless it is nil or repeats the channel's last.
func (s *Sink) reportError(c *storedChannel, err error) {
	if err != nil && err.Error() != c.lastError {
		c.lastError = err.Error()
		s.logger.Warn("players get a gap or a discontinuity", "channel", c.name, "reason", err)
	}
}
