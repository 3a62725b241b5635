package workload

import (
	"context"
	"fmt"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

// SharedStream is one client.Stream that plays successive sessions, by a seek or a change of channel
// or tracks. Those sessions must not differ otherwise. The zero value is ready, and must be closed.
type SharedStream struct {
	stream *client.Stream
	viewer Viewer
	// nextSequence is the number with which the stream must continue, or 0.
	nextSequence uint64
}

// selectViewer makes the stream play what viewer describes.
func (s *SharedStream) selectViewer(ctx context.Context, w *Workload, viewer Viewer) (err error) {
	previous := s.viewer
	keepsPosition := viewer.Channel == previous.Channel && viewer.ReplayOffset == previous.ReplayOffset && viewer.ReplayOffset > 0
	if s.viewer = viewer; !keepsPosition {
		s.nextSequence = 0
	}
	switch {
	case s.stream == nil:
		s.stream, err = client.OpenStream(ctx, w.newStreamOptions(viewer))
		return err
	case viewer.Channel != previous.Channel:
		err = s.stream.SwitchChannel(viewer.Channel)
	case viewer.ReplayOffset != previous.ReplayOffset:
		err = s.stream.Seek(viewer.ReplayOffset)
	}
	if err != nil {
		return err
	}
	return s.stream.SelectTracks(viewer.Audio, viewer.Subtitles)
}

// checkPosition requires that a replay continues across a change of tracks, which the checks of one session cannot see.
func (s *SharedStream) checkPosition(event record.Event) error {
	if event.Type != record.EventSegment && event.Type != record.EventSkip {
		return nil
	}
	if s.nextSequence != 0 && event.Sequence != s.nextSequence {
		return fmt.Errorf("the stream continued with sequence number %d, expected %d", event.Sequence, s.nextSequence)
	}
	s.nextSequence = max(event.Sequence, event.LastSequence) + 1
	return nil
}

// Close does not wait for the stream's goroutines, which must not extend a session. The next session opens another stream.
func (s *SharedStream) Close() {
	if s.stream != nil {
		go s.stream.Close()
	}
	*s = SharedStream{}
}
