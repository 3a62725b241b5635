package watch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/bolero-sports/spillway/client"
)

// flushTimeout lets the last segment reach a file, without waiting for a paused player.
const flushTimeout = time.Second

// ErrNoSegment is the result of Run if the deadline of its context passes before the first segment.
var ErrNoSegment = errors.New("no segment arrived before the end of the duration")

// Settings says what to do with a stream.
type Settings struct {
	// Events receives one line per event: text, or a JSON object if IsJSON is set.
	Events io.Writer
	IsJSON bool
	// Media receives the segments, if it is not nil: as one MPEG-TS stream, as one MP4 file
	// if their codecs need that, or unchanged if IsRaw is set. Subtitles receives the selected subtitles.
	Media, Subtitles io.Writer
	IsRaw            bool
	// IgnoresEnd waits for the next stream when one ends.
	IgnoresEnd bool
	// SegmentCount ends playback after that many segments; 0 means no limit.
	SegmentCount int
	// ReplayDuration is the media duration after which a replay returns to live; 0 means never.
	ReplayDuration time.Duration
	// EndTime, unless zero, ends playback before the first segment from that time on. ClipDuration, unless 0, ends
	// it that much media after the position ClipOffset before the live point, at which the stream was asked to start.
	EndTime                  time.Time
	ClipDuration, ClipOffset time.Duration
	// RequestedTracks holds the names or languages that the stream has asked for.
	RequestedTracks map[client.TrackKind]string

	describer describer
}

// Stream is the part of client.Stream that Run uses.
type Stream interface {
	ReadEvent(ctx context.Context) (client.Event, error)
	ReturnToLive()
}

// Run plays stream until ctx is done, which is not an error except for ErrNoSegment, the stream ends, or settings.SegmentCount is reached.
// It abandons a write that is still blocked flushTimeout after ctx is done.
func Run(ctx context.Context, stream Stream, settings Settings) error {
	result := make(chan error, 1)
	go func() { result <- copyEvents(ctx, stream, settings) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(flushTimeout):
		return nil
	}
}

func copyEvents(ctx context.Context, stream Stream, settings Settings) error {
	startTime, recorder := time.Now(), newRecorder(&settings)
	var playedDuration time.Duration
	var progress clipProgress
	for segmentCount := 0; settings.SegmentCount == 0 || segmentCount < settings.SegmentCount; {
		if settings.endsClip(progress) {
			return checkClip(segmentCount)
		}
		event, err := stream.ReadEvent(ctx)
		if err != nil {
			return convertReadError(ctx, err, segmentCount)
		}
		// The clip can end in a gap, or between two streams.
		if segment, isSegment := event.(client.Segment); isSegment && settings.endsClip(clipProgress{endTime: segment.ProgramTime}) {
			return checkClip(segmentCount)
		}
		if err := settings.PrintEvent(time.Since(startTime), event); err != nil {
			return fmt.Errorf("print event: %w", err)
		}
		switch event := event.(type) {
		case client.Part:
			err = recorder.writePart(&event)
		case client.Segment:
			err = recorder.writeSegment(&event)
			segmentCount++
			progress.addSegment(&event, settings.ClipOffset)
			if playedDuration += event.Duration; settings.ReplayDuration > 0 && playedDuration >= settings.ReplayDuration {
				stream.ReturnToLive()
			}
		case client.Skip:
			progress.addMedia(event.Duration, event.Last-event.First+1)
			err = recorder.writeRemainder(event.Remainder)
		case client.End:
			if settings.stopsAt(event) {
				return settings.checkEnd(segmentCount)
			}
		}
		if err != nil {
			return fmt.Errorf("write media: %w", err)
		}
	}
	return nil
}

// convertReadError returns the result of a playback whose stream has failed with err after segmentCount segments.
func convertReadError(ctx context.Context, err error, segmentCount int) error {
	if errors.Is(err, context.DeadlineExceeded) && segmentCount == 0 {
		return ErrNoSegment
	}
	if errors.Is(err, ctx.Err()) {
		return nil
	}
	return err
}

// stopsAt reports whether end ends the playback. A clip, and a replay that is to return to live, pass the end of an earlier stream.
func (s *Settings) stopsAt(end client.End) bool {
	return !s.IgnoresEnd && (s.ReplayDuration == 0 && s.ClipDuration == 0 && s.EndTime.IsZero() || !end.HasRestarted)
}

// checkEnd returns the result of a playback that the end of its stream has stopped after segmentCount segments.
func (s *Settings) checkEnd(segmentCount int) error {
	if s.ClipDuration == 0 && s.EndTime.IsZero() {
		return nil
	}
	return checkClip(segmentCount)
}

// PrintEvent writes the lines of an event to s.Events.
func (s *Settings) PrintEvent(elapsed time.Duration, event client.Event) (err error) {
	lines := s.describer.describeEvent(event)
	if segment, ok := event.(client.Segment); ok {
		lines = append(s.describer.describeMissingTracks(segment.Tracks, s.RequestedTracks), lines...)
	}
	for _, line := range lines {
		err = errors.Join(err, s.printLine(elapsed, line))
	}
	return err
}

func (s *Settings) printLine(elapsed time.Duration, line description) error {
	if s.IsJSON {
		line.fields["event"], line.fields["time_ms"] = line.name, elapsed.Milliseconds()
		return json.NewEncoder(s.Events).Encode(line.fields)
	}
	_, err := fmt.Fprintf(s.Events, "%8.3f  %-16s %s\n", elapsed.Seconds(), line.name, line.text)
	return err
}
